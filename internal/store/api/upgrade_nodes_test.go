package api

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/build"
	"github.com/tidemark/tidemark/internal/store/feedserver"
	"github.com/tidemark/tidemark/internal/store/routers"
	"github.com/tidemark/tidemark/placement"
)

func TestASilentRouterOfAnEarlierReleaseHoldsUpTheFinishUntilItIsStale(t *testing.T) {
	date := time.Unix(1e9, 0) // The member's own.
	for silence, want := range map[time.Duration]int{4 * time.Second: 1, 11 * time.Second: 0} {
		old := feedserver.Follower{Name: "old", Format: build.PreviousFormat, LastSeen: date.Add(-silence)}
		reports := []report{{Followers: []routers.Sighting{{Follower: old}}, Reads: build.Format, Date: date, reached: true}}
		if unready := unreadyNodes(placement.Empty(1), reports, nil); len(unready) != want {
			t.Errorf("after %v of silence, the finish waits for %v", silence, unready)
		}
	}
}
