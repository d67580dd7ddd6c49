// Package world runs a whole cluster in simulated time: real members with their etcd, real
// feeds and coordinators, and real holders, whose disks are the model's.
package world

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/netx"
	"github.com/tidemark/tidemark/internal/store"
	"github.com/tidemark/tidemark/test/sim/check"
	"github.com/tidemark/tidemark/test/sim/memnet"
	"github.com/tidemark/tidemark/test/sim/model"
)

const identity = "simulated"

// Config sizes a world. The zero value is the default.
type Config struct {
	Members    int           // Default 3.
	Servers    int           // Default 4, named a, b, c and d.
	Routers    int           // Default 1.
	Grace      time.Duration // Default 12 s.
	Lease      time.Duration // Default: the product's.
	LeaseBytes int64         // Likewise.
	LogKeep    uint64        // Default: the product's.
	// Descriptors limits the files that the whole simulation may open. Default: the machine's limit.
	Descriptors uint64
}

// World is a cluster and its model. Its methods are safe for concurrent use.
type World struct {
	Config  Config
	Model   *model.Model
	Net     *memnet.Net
	Members []*Member
	Routers []*Router
	// Store is a client on the host "operator". The model knows nothing of what is written through it.
	Store *client.Store

	t    *testing.T
	dir  string
	life context.Context
	end  context.CancelFunc

	mu      sync.Mutex
	servers []*Server
	taken   []check.Violation

	epoch atomic.Uint64 // Of the last restore or recovery.
}

func newWorld(t *testing.T, cfg Config) *World {
	cfg.Members, cfg.Servers, cfg.Routers = cmp.Or(cfg.Members, 3), cmp.Or(cfg.Servers, 4), cmp.Or(cfg.Routers, 1)
	cfg.Grace, cfg.LogKeep = cmp.Or(cfg.Grace, 12*time.Second), cmp.Or(cfg.LogKeep, store.DefaultLogKeep)
	w := &World{Config: cfg, Model: model.New(), Net: new(memnet.Net), t: t, dir: t.TempDir()}
	w.life, w.end = context.WithCancel(context.Background())
	for i := range cfg.Members {
		w.Members = append(w.Members, newMember(w, i))
	}
	for i := range cfg.Routers {
		w.Routers = append(w.Routers, &Router{process: process{w: w, Name: fmt.Sprint("router-", i)}})
	}
	w.Store = w.Client("operator")
	return w
}

func (w *World) start() {
	for _, m := range w.Members {
		m.Start()
	}
	for _, r := range w.Routers {
		r.Start()
	}
	for range w.Config.Servers {
		w.AddServer()
	}
	w.Await("every server is up", func() bool {
		return !slices.ContainsFunc(w.Servers(), func(s *Server) bool { return !s.Holder().Stats().Ready })
	})
	w.Await("every router follows", func() bool {
		return !slices.ContainsFunc(w.Routers, func(r *Router) bool { return r.Version() == 0 })
	})
}

func (w *World) stop() {
	w.end()
	for _, s := range w.Servers() {
		s.Kill()
	}
	for _, r := range w.Routers {
		r.Kill()
	}
	for _, m := range w.Members {
		m.Kill()
	}
	time.Sleep(10 * time.Minute) // Whatever still waits after this is a leak, which the bubble reports.
}

// Network returns the network of a host that lives as long as the world.
func (w *World) Network(host string) *netx.Network { return netx.Over(w.Net.Host(w.life, host)) }

// Client returns a new client of the store, on such a host.
func (w *World) Client(host string) *client.Store {
	return &client.Store{URLs: w.urls(), Identity: identity, HTTP: w.Network(host).HTTPClient(netx.Stores), Writer: host}
}

func (w *World) urls() (urls []string) {
	for _, m := range w.Members {
		urls = append(urls, "http://"+m.addr)
	}
	return urls
}

// Await lets time pass until done, and fails the test after two simulated minutes. Only the scenario's own goroutine may call it.
func (w *World) Await(what string, done func() bool) {
	w.t.Helper()
	for end := time.Now().Add(2 * time.Minute); !done(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(end) {
			w.t.Fatalf("waited in vain until %s", what)
		}
	}
}

// Violations stops the routers, and returns the violations that no earlier call has. No write may be under way.
func (w *World) Violations() []check.Violation {
	time.Sleep(2 * queryEvery) // So that the last write is seen.
	for _, r := range w.Routers {
		r.Kill()
	}
	found := slices.DeleteFunc(check.All(w.Model.Record()), func(v check.Violation) bool { return slices.Contains(w.taken, v) })
	w.taken = append(w.taken, found...)
	return found
}
