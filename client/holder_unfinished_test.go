package client_test

import (
	"errors"
	"sync/atomic"
	"testing"

	"github.com/tidemark/tidemark/internal/protocol/holdings"
)

// timingOut is a storage whose unloads give up waiting, until it is mended.
type timingOut struct {
	hooked
	hides  bool // A replica whose unload has begun.
	mended atomic.Bool
}

func (s *timingOut) Unload(ids []uint64) error {
	if s.mended.Load() {
		return s.hooked.Unload(ids)
	}
	if s.hides {
		s.segments.Delete(ids[0])
	}
	return errors.New("timed out")
}

func TestAReplicaWhoseUnloadFailedIsNotConfirmedUntilOneSucceeds(t *testing.T) {
	for name, hides := range map[string]bool{"still listed": false, "hidden": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			storage, dir := &timingOut{hides: hides}, t.TempDir()
			seg := holdings.Segment{ID: 1, Table: "t", Name: "s", URI: "first"}
			t.Run("before a restart", func(t *testing.T) {
				s := startScriptIn(t, storage, dir)
				s.load(seg, holdings.Confirm)
				s.link.SendIDs(holdings.Release, []uint64{1})
				s.await(holdings.Ask)
				s.link.SendIDs(holdings.Unload, []uint64{1})
				s.order(seg)
				s.wantNoConfirmation()
			})

			s := startScriptIn(t, storage, dir)
			seg.URI = "second"
			s.order(seg)
			s.wantNoConfirmation()
			storage.mended.Store(true)
			s.await(holdings.Ask) // It may have become the last copy, so it takes the store's word again.
			s.link.SendIDs(holdings.Unload, []uint64{1})
			s.await(holdings.Confirm)
			if held, _ := storage.Lookup(1); held.URI != "second" {
				t.Errorf("confirmed %+v, which was not loaded afresh", held)
			}
		})
	}
}

func (s *script) wantNoConfirmation() {
	s.t.Helper()
	if m := s.await(holdings.Confirm, holdings.Refuse, holdings.Failed); m.Kind == holdings.Confirm {
		s.t.Fatal("the replica was confirmed, while the storage may be deleting it")
	}
}
