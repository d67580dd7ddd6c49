package client_test

import (
	"context"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/protocol/holdings"
	"github.com/tidemark/tidemark/internal/testkit"
)

// lateLister gives the progress of a copy that has gone, until the next has been loaded.
type lateLister struct {
	client.Storage
	reported chan struct{}
}

func (l lateLister) Load(ctx context.Context, replicas []client.SegmentInfo) error {
	<-l.reported
	return l.Storage.Load(ctx, replicas)
}

func (l lateLister) Progress() map[uint64]int64 {
	if _, held := l.Lookup(1); held {
		return map[uint64]int64{1: 1}
	}
	return map[uint64]int64{1: 1000}
}

func TestANewCopyIsNotConfirmedWhileAnEarlierOnesProgressStands(t *testing.T) {
	t.Parallel()
	storage := lateLister{new(hooked), make(chan struct{})}
	s := startScript(t, storage)
	progressIn := func(m holdings.Message) int64 { return testkit.Must(holdings.ReadProgress(m, time.Now()))[1] }
	s.order(holdings.Segment{ID: 1, Name: "stream", Growing: true})
	last := progressIn(s.await(holdings.Progress))
	close(storage.reported)
	for m := s.await(holdings.Progress, holdings.Confirm); m.Kind != holdings.Confirm; m = s.await(holdings.Progress, holdings.Confirm) {
		last = progressIn(m)
	}
	if last > 1 {
		t.Errorf("the store would count a progress of %d for it", last)
	}
}

// looker last looked at its disk a minute ago.
type looker struct{ client.Storage }

func (looker) LookedAgo() time.Duration { return time.Minute }

func TestAServersWordIsAsOldAsItsStoragesLastLook(t *testing.T) {
	t.Parallel()
	s := startScript(t, looker{new(hooked)})
	now := s.link.Now().Add(time.Hour)
	s.link.Send(holdings.Message{Kind: holdings.Echo, Stamp: now})
	s.link.Send(holdings.Message{Kind: holdings.List})
	s.link.Send(holdings.Message{Kind: holdings.Verified}) // A beat answers it.
	for m, listed := (holdings.Message{}), false; ; m = testkit.Must(s.link.Receive()) {
		listed = listed || m.Kind == holdings.Listed
		if listed && m.Kind == holdings.Beat {
			if age := now.Sub(m.Stamp); age < 30*time.Second || age > time.Minute {
				t.Errorf("its word is %v old", age)
			}
			return
		}
	}
}
