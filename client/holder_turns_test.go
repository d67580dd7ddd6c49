package client

import (
	"context"
	"iter"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/internal/protocol/holdings"
	"github.com/tidemark/tidemark/internal/testkit"
)

// mount is a storage whose loads take the time that their URI gives. Those from "dead" ignore their context.
type mount struct {
	held sync.Map
	end  chan struct{}
}

func (*mount) IDs() iter.Seq[uint64] { return func(func(uint64) bool) {} }
func (*mount) Unload([]uint64) error { return nil }

func (m *mount) Lookup(id uint64) (SegmentInfo, bool) {
	_, ok := m.held.Load(id)
	return SegmentInfo{ID: id}, ok
}

func (m *mount) Load(ctx context.Context, replicas []SegmentInfo) error {
	if replicas[0].URI == "dead" {
		<-m.end
		return context.Canceled
	}
	select {
	case <-time.After(testkit.Must(time.ParseDuration(replicas[0].URI))):
		m.held.Store(replicas[0].ID, true)
	case <-ctx.Done():
	}
	return ctx.Err()
}

// mounted is a holder with two loaders, whose orders come from the test.
type mounted struct {
	*Holder
	t *testing.T
}

func withMount(t *testing.T, test func(h mounted)) {
	synctest.Test(t, func(t *testing.T) {
		storage := &mount{end: make(chan struct{})}
		h := testkit.Must(NewHolder(HolderConfig{
			Name: "a", Address: "127.0.0.1:1", Identity: "test", Stores: []string{"http://127.0.0.1:1"}, Storage: storage, Dir: t.TempDir(),
			Parallel: 2, Logger: slog.New(slog.DiscardHandler),
		}))
		t.Cleanup(func() { close(storage.end); h.tasks.Wait() })
		test(mounted{h, t})
	})
}

func (h mounted) send(m holdings.Message) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.session = &holderLink{} // Only to take the order: nobody listens for the outcome.
	h.obey(h.t.Context(), m)
	h.startLoaders(h.t.Context()) // As the link's reader does.
	h.session = nil
}

func (h mounted) order(id uint64, uri string) {
	h.send(holdings.Message{Kind: holdings.Load, Segments: []holdings.Segment{{ID: id, URI: uri}}})
}

func (h mounted) release(ids ...uint64) { h.send(holdings.Message{Kind: holdings.Release, IDs: ids}) }

func (h mounted) holdsAfter(seconds int, id uint64) bool {
	for range seconds {
		time.Sleep(time.Second)
		h.reviewTurns(h.t.Context())
	}
	_, held := h.cfg.Storage.Lookup(id)
	return held
}

func TestHungLoadsThatNobodyWantsHoldUpNoOther(t *testing.T) {
	withMount(t, func(h mounted) {
		h.order(1, "dead")
		h.order(2, "dead")
		h.release(1, 2)
		h.order(3, "1ms")
		if !h.holdsAfter(15, 3) {
			h.t.Error("the sound segment was never loaded")
		}
	})
}

func TestASlowLoadGoesOnUnwantedWhileItIsInNobodysWay(t *testing.T) {
	withMount(t, func(h mounted) {
		h.order(1, "100s")
		h.order(2, "100s")
		h.release(1, 2) // Their change has timed out, and its writer will try again.
		if !h.holdsAfter(101, 1) || !h.holdsAfter(0, 2) {
			h.t.Error("a load was given up")
		}
	})
}

func TestAMendedURIDoesNotWaitForTheLoadFromTheOldOne(t *testing.T) {
	withMount(t, func(h mounted) {
		h.order(1, "1000h")
		h.order(1, "1ms")
		if !h.holdsAfter(15, 1) {
			h.t.Error("the mended URI was never tried")
		}
	})
}

func TestASlowLoadEndsThoughEachOrderHasANewURI(t *testing.T) {
	withMount(t, func(h mounted) {
		for i := range 100 {
			h.order(1, (time.Minute + time.Duration(i)).String())
			if h.holdsAfter(5, 1) {
				return
			}
		}
		h.t.Error("every load was cut short")
	})
}

func TestHungLoadsThatAreWantedHoldUpNoOtherForGood(t *testing.T) {
	for _, uri := range []string{"dead", "1000h"} {
		withMount(t, func(h mounted) {
			h.order(1, uri)
			h.order(2, uri)
			for id := uint64(3); id < 8; id++ {
				h.order(id, "1ms")
				if !h.holdsAfter(75, id) {
					h.t.Errorf("beside loads from %q, segment %d was never loaded", uri, id)
				}
			}
		})
	}
}

func TestSlowLoadsThatTakeEveryTurnAllEnd(t *testing.T) {
	withMount(t, func(h mounted) {
		for id := range uint64(9) {
			h.order(id, "300s")
		}
		h.holdsAfter(5*300+75, 0)
		for id := range uint64(9) {
			if !h.holdsAfter(0, id) {
				h.t.Errorf("segment %d is not loaded", id)
			}
		}
	})
}
