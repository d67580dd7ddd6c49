package sidecar

import (
	"sync"
	"testing"

	"github.com/tidemark/tidemark/placement"
)

// The store lists a confirmed replica online by the last report. If the next lacked it, it would go offline again.
func TestAHandoverLeavesNoGapInAReplicasProgress(t *testing.T) {
	const id = placement.FirstUniqueID
	f := loseFolder(t, id)
	f.reachSpare(t)
	f.e.BeforeReply(nil)
	f.e.Stall(f.own, 2000)
	want := func(when string) {
		t.Helper()
		if got := f.Progress(); got[id] != 2000 {
			t.Errorf("%s, progress is %v", when, got)
		}
	}
	f.check(t)
	want("before the handover")

	// One of the watcher's listings spans the end of the handover.
	asked, held := make(chan struct{}), make(chan struct{})
	first := make(chan struct{}, 1)
	first <- struct{}{}
	f.e.BeforeReply(func(string) {
		select {
		case <-first:
			close(asked)
			<-held
		default:
		}
	})
	var listing sync.WaitGroup
	listing.Go(func() { f.check(t) })
	<-asked
	err := f.reload(t)
	want("as it ends")
	close(held)
	listing.Wait()
	must(t, err)
	want("after a listing from before its end")
}
