package world

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/dataserver"
	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/internal/netx"
	"github.com/tidemark/tidemark/internal/netx/httpx"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/test/sim/model"
)

const consumeEvery = 200 * time.Millisecond

// Server is a data server: a real [client.Holder] on a volume of the model.
type Server struct {
	process
	// Stalled stops its growing copies from reading their streams, and FailsLoads fails each load.
	Stalled, FailsLoads atomic.Bool
	// Slow makes each load and unload take 3 s, and Hung an hour.
	Slow, Hung atomic.Bool
	// HoldsUnloads has each unload wait before it deletes. FailsUnloads has it hide the copy until a restart, and then fail.
	HoldsUnloads, FailsUnloads atomic.Bool
	// SlowReports makes its storage take 100 ms to tell the progress that it has read, and HoldsReports for as long as it is set.
	SlowReports, HoldsReports atomic.Bool

	holder  atomic.Pointer[client.Holder]
	mounted atomic.Pointer[volume]
	away    atomic.Pointer[volume]
}

// AddServer starts an empty server with the next name.
func (w *World) AddServer() *Server {
	w.mu.Lock()
	defer w.mu.Unlock()
	name := fmt.Sprintf("%c", 'a'+len(w.servers))
	if len(w.servers) >= 26 {
		name = fmt.Sprint("z", len(w.servers))
	}
	s := &Server{process: process{w: w, Name: name}}
	s.mounted.Store(s.newVolume())
	s.Start()
	w.servers = append(w.servers, s)
	return s
}

// Servers returns every server that there has been.
func (w *World) Servers() []*Server {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.Clone(w.servers)
}

// Server returns the one with a name, or nil.
func (w *World) Server(name string) *Server {
	for _, s := range w.Servers() {
		if s.Name == name {
			return s
		}
	}
	return nil
}

func (s *Server) newVolume() *volume {
	return &volume{server: s, dir: testkit.Must(os.MkdirTemp(s.w.dir, s.Name)), replicas: map[uint64]replica{}}
}

// Start runs the server on the volume that is mounted.
func (s *Server) Start() {
	s.start(func(life context.Context, network *netx.Network) func() {
		v, m, addr := s.mounted.Load(), s.w.Model, s.Name+":70000"
		v.mount(life)
		listener := testkit.Must(network.Listen(addr))
		holder := testkit.Must(client.NewHolder(client.HolderConfig{
			Name: s.Name, Address: addr, Identity: identity, Stores: s.w.urls(),
			Storage: v, Dir: v.dir, HTTP: network.HTTPClient(netx.Stores),
		}))
		s.holder.Store(holder)
		v.each(func(c *model.Copy) { m.Serve(c, true) })
		return func() {
			var parts sync.WaitGroup
			parts.Go(func() { holder.Run(life) })
			parts.Go(func() { _ = httpx.Serve(life, listener, s.handler(), 0) }) // It ends only by being killed.
			for backoff.Sleep(life, consumeEvery) {
				v.each(func(c *model.Copy) {
					if c.Data.Growing && !s.Stalled.Load() && !c.Data.Broken.Load() {
						m.Consume(c)
					}
				})
			}
			parts.Wait()
			v.each(func(c *model.Copy) { m.Serve(c, false) })
		}
	})
}

// handler serves what drains and restores ask of a server.
func (s *Server) handler() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/", s.Holder().Handler())
	mux.HandleFunc("GET /v1/status", func(w http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(w).Encode(dataserver.Status{Name: s.Name, Identity: identity, HolderStats: s.Holder().Stats()})
	})
	return mux
}

// Holder returns that of the latest start.
func (s *Server) Holder() *client.Holder { return s.holder.Load() }

// Holds returns the data on the mounted volume.
func (s *Server) Holds() (all []*model.Data) {
	s.mounted.Load().each(func(c *model.Copy) { all = append(all, c.Data) })
	return all
}

// Wipe kills the server, and destroys the mounted volume.
func (s *Server) Wipe() {
	s.Kill()
	s.w.Model.Notef("%s loses its volume for good", s.Name)
	s.mounted.Swap(s.newVolume()).each(s.w.Model.Destroy)
}

// Unmount kills the server, and puts an empty volume in place of its own until [Server.Remount].
func (s *Server) Unmount() {
	s.Kill()
	s.w.Model.Notef("%s has its volume taken away", s.Name)
	s.away.Store(s.mounted.Swap(s.newVolume()))
	s.away.Load().each(s.w.Model.Mislay)
}

// UnmountPart is like [Server.Unmount], for a server with two disks. The one that goes has only some data.
func (s *Server) UnmountPart(d *model.Data) {
	s.Unmount()
	stays, goes := s.mounted.Load(), s.away.Load()
	stays.dir = goes.dir
	for id, r := range goes.replicas {
		if r.copy.Data != d {
			stays.replicas[id] = r
			delete(goes.replicas, id)
		}
	}
}

// Remount kills the server, and gives it its own volume back. What it has loaded meanwhile is lost.
func (s *Server) Remount() {
	s.Kill()
	s.w.Model.Notef("%s gets its volume back", s.Name)
	s.mounted.Swap(s.away.Swap(nil)).each(s.w.Model.Destroy)
}

// Present reports whether it runs on its own volume, and takes the store's orders.
func (s *Server) Present() bool {
	stats := s.Holder().Stats()
	return s.Running() && s.away.Load() == nil && stats.Ready && stats.Store != ""
}

// Lose destroys a running server's copies of some data, and tells its holder.
func (s *Server) Lose(d *model.Data) {
	s.w.Model.Notef("%s loses %v", s.Name, d)
	v := s.mounted.Load()
	v.each(func(c *model.Copy) {
		if c.Data == d {
			v.remove(c.ID, s.w.Model.Destroy)
			s.Holder().Lost(c.ID)
		}
	})
}
