package roster

import (
	"context"
	"maps"
	"sync"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/protocol/holdings"
)

// remote is a storage whose unloads run in another process.
type remote struct {
	client.Storage
	record func(context.Context, holdings.OpenUnloads, func() bool) (bool, error)
	own    holdings.OpenUnloads

	mu      sync.Mutex
	learned holdings.OpenUnloads
}

func (r *remote) RecordUnloadsWith(record func(context.Context, holdings.OpenUnloads, func() bool) (bool, error)) {
	r.record = record
}

func (r *remote) OpenUnloads() holdings.OpenUnloads { return r.own }

func (r *remote) LearnUnloads(unloads holdings.OpenUnloads) []uint64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.learned = maps.Clone(unloads)
	return nil
}

func (g *rig) startRemote(own holdings.OpenUnloads) (_ *remote, stop func()) {
	cfg := g.servers[0].config()
	r := &remote{Storage: cfg.Storage, own: own}
	cfg.Storage = r
	_, stop = g.runHolder(cfg)
	time.Sleep(5 * time.Second)
	return r, stop
}

func (g *rig) unloadFacts() int {
	return len(maps.Collect(g.head.Load().Facts(openUnloadsPrefix(g.servers[0].config().Name))))
}

func TestAnUnloadIsOnRecordFromBeforeItIsSentUntilItSucceeds(t *testing.T) {
	run(t, 1, func(t *testing.T, g *rig) {
		g.servers[0].kill()
		r, stop := g.startRemote(holdings.OpenUnloads{1: 2}) // The store lacks it, as after a restore.
		unload := func(id uint64, succeeds bool, during, after int, meanwhile func()) {
			t.Helper()
			closed, err := r.record(t.Context(), holdings.OpenUnloads{id: 0}, func() bool {
				if g.unloadFacts() != during {
					t.Errorf("as %d is sent the store has %d records, want %d", id, g.unloadFacts(), during)
				}
				meanwhile()
				return succeeds
			})
			if err != nil || closed != succeeds || g.unloadFacts() != after {
				t.Errorf("%d gave %v, %v, and left %d records, want %d", id, closed, err, g.unloadFacts(), after)
			}
		}
		unload(7, true, 2, 1, func() {
			g.elect(1)
			time.Sleep(time.Second)
		})
		unload(7, true, 2, 1, func() {}) // The new term's offer named the last one.
		unload(8, false, 2, 2, func() {})
		unload(8, false, 2, 2, func() {})
		unload(8, true, 2, 2, func() {}) // The earlier ones may still be at work.
		stop()

		if _, err := r.record(t.Context(), holdings.OpenUnloads{9: 0}, func() bool {
			t.Error("an unload was sent with the store out of reach")
			return true
		}); err == nil {
			t.Error("an unload that was not sent gave no error")
		}

		r, stop = g.startRemote(nil)
		defer stop()
		r.mu.Lock()
		defer r.mu.Unlock()
		if want := (holdings.OpenUnloads{1: 2, 8: 0}); !maps.Equal(r.learned, want) {
			t.Errorf("a sidecar with no folder learned %v, want %v", r.learned, want)
		}
	})
}
