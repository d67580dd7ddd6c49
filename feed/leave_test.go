package feed_test

import (
	"slices"
	"testing"

	"github.com/tidemark/tidemark/feed"
	"github.com/tidemark/tidemark/internal/store/feedserver"
)

func TestAFollowerThatLeavesRefusesBeforeMembersCeaseToCountIt(t *testing.T) {
	t.Parallel()
	store := newStore(t)
	f := follow(t, store, feed.Config{})
	store.Put("clicks", "a")
	f.reach(store)
	counting := func() (members int) {
		for _, m := range store.Members {
			if slices.ContainsFunc(m.Feed.Followers(), func(f feedserver.Follower) bool { return f.Ready }) {
				members++
			}
		}
		return members
	}
	f.until("counted", func(feed.Stats) bool { return counting() == len(store.Members) })

	f.Leave()
	f.until("no longer counted", func(feed.Stats) bool { return counting() == 0 })
	store.Put("clicks", "b")
	if _, named := f.View().Version(); named {
		t.Errorf("it still answers: %+v", f.Stats())
	}
}
