package world

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/tidemark/tidemark/internal/netx"
	"github.com/tidemark/tidemark/internal/store"
	"github.com/tidemark/tidemark/internal/store/consensus"
	"github.com/tidemark/tidemark/internal/testkit"
)

// Member is one member of the store. Its folder is real.
type Member struct {
	process
	addr, peerAddr string
}

func newMember(w *World, i int) *Member {
	// No socket has such a port. So a dial that misses the simulated network, as etcd's does once at its founding, reaches nothing.
	m := &Member{process{w: w, Name: fmt.Sprint("store-", i)}, fmt.Sprint("127.0.0.1:", 70000+i), fmt.Sprint("127.0.0.1:", 80000+i)}
	testkit.Check(consensus.Init(m.dir(), m.Name, identity))
	return m
}

// Start runs the member on what its folder holds.
func (m *Member) Start() {
	m.start(func(life context.Context, network *netx.Network) func() {
		cfg := store.Config{
			Member: consensus.Config{
				Name: m.Name, Dir: m.dir(), Identity: identity, Network: network,
				Members: map[string]string{}, Peers: map[string]string{},
			},
			LogKeep: m.w.Config.LogKeep, LogKeepBytes: store.DefaultLogKeepBytes,
			Grace: m.w.Config.Grace, Lease: m.w.Config.Lease, LeaseBytes: m.w.Config.LeaseBytes, ConfirmTimeout: store.DefaultConfirmTimeout,
		}
		for _, other := range m.w.Members {
			cfg.Member.Members[other.Name] = network.URL(other.addr)
			cfg.Member.Peers[other.Name] = network.URL(other.peerAddr)
		}
		listener := testkit.Must(network.Listen(m.addr))
		return func() {
			if err := store.Run(life, listener, cfg); life.Err() == nil {
				m.w.t.Errorf("%s stopped by itself: %v", m.Name, err)
			}
		}
	})
}

// Wipe kills the member, and empties its folder.
func (m *Member) Wipe() {
	m.Kill()
	m.w.Model.Notef("%s loses its disk", m.Name)
	testkit.Check(os.RemoveAll(m.dir()))
}

// Leader returns the member that leads, or nil if none is known to within 3 s.
func (w *World) Leader() *Member {
	ctx, cancel := context.WithTimeout(w.life, 3*time.Second)
	defer cancel()
	cluster, _ := w.Store.CurrentCluster(ctx) // After an error it names no leader.
	for _, m := range w.Members {
		if m.Name == cluster.Leader {
			return m
		}
	}
	return nil
}

// Elect restarts the leader, and waits for the next, which knows only what was logged.
func (w *World) Elect() {
	var leader *Member
	led := func() bool {
		leader = w.Leader()
		return leader != nil
	}
	w.Await("a member leads", led)
	leader.Kill()
	leader.Start()
	w.Await("a member leads again", led)
}
