package feed_test

import (
	"testing"

	"github.com/tidemark/tidemark/feed"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestAViewIsStaleIfItWasTakenWithNoLease(t *testing.T) {
	t.Parallel()
	store := newStore(t)
	f := follow(t, store, feed.Config{Dir: t.TempDir()})
	earlier := store.Put("clicks", "a")
	f.reach(store)
	store.Put("clicks", "b")
	f.reach(store)
	var leased, unleased *feed.View
	f.until("taken a lease", func(feed.Stats) bool {
		leased = f.View()
		return !leased.Stale() && leased.Snapshot != nil
	})
	store.Close()
	f.until("gone stale", func(feed.Stats) bool {
		unleased = f.View()
		return unleased.Stale() && unleased.Snapshot != nil
	})
	if age := unleased.Age(); age >= feed.StaleAfter {
		t.Errorf("it was marked only at an age of %v", age)
	}
	if leased.Stale() {
		t.Error("a query that began under the lease is marked")
	}
	if !testkit.Must(f.At(earlier)).Stale() {
		t.Error("a retry with no lease is not marked")
	}
}
