package backup

import (
	"context"
	"testing"
)

func TestTheSearchForWhatWasUndoneEndsWithItsContext(t *testing.T) {
	backup := backedUp()
	head := backup.put("x", "bad").restoredTo(backup).put("y", "y1")
	all := (&trailed{span: span{backup.Version() + 1, head.Version()}}).with(head.steps[len(backup.steps):], head.Version())
	bare := head.WithoutOrigins()
	f := newOriginFinder(backup.Snapshot, bare, all, digests{})
	ctx, cancel := context.WithCancel(t.Context())
	if _, found := f.search(ctx, bare, "t", all); !found {
		t.Error("no reading adds up")
	}
	cancel()
	if _, found := f.search(ctx, bare, "t", all); found {
		t.Error("the search went on")
	}
}
