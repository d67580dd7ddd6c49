package changelog_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/store/consensus/membertest"
	"github.com/tidemark/tidemark/internal/store/log/changelog"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

func TestTwoStoresDoNotIssueTheSameIDs(t *testing.T) {
	t.Parallel()
	member := membertest.Start(t, membertest.Configs(t, 1)[0])
	membertest.WaitReady(t, member)
	fresh, earlier := changelog.Open(member.Client(), "fresh"), changelog.Open(member.Client(), "earlier")
	testkit.Check(fresh.Create(t.Context()))
	// An earlier release has counted this one's ids from 1.
	testkit.Check(earlier.Restore(t.Context(), 1, 70_000, strings.NewReader("a placement")))
	a, b := testkit.Must(fresh.ReserveIDs(t.Context(), 1000)), testkit.Must(earlier.ReserveIDs(t.Context(), 1000))
	if min(a, b) < placement.FirstUniqueID || max(a, b)-min(a, b) < 1000 {
		t.Errorf("the stores' ids begin at %d and %d", a, b)
	}
	if next := testkit.Must(earlier.ReserveIDs(t.Context(), 1)); next != b+1000 {
		t.Errorf("%d follows 1,000 ids from %d", next, b)
	}
}

// A process can outlive the rewind: a member that was cut off, or any member of an external etcd.
func TestACountThatGoesBackRepeatsNoID(t *testing.T) {
	t.Parallel()
	etcd := membertest.Single(t).Client()
	open := func() *changelog.Log { return changelog.Open(etcd, membertest.Identity) }
	writer, other := open(), open()
	count := testkit.Must(writer.ReserveIDs(t.Context(), 1)) + 1
	issued := map[uint64]bool{}
	for i, log := range []*changelog.Log{other, writer, writer, other, open()} {
		id := testkit.Must(log.ReserveIDs(t.Context(), 1))
		if id < count || issued[id] {
			t.Fatalf("history %d gives id %d, after %v from a count of %d", i, id, issued, count)
		}
		issued[id] = true
		for _, key := range []string{"ids", "ids-copy"} {
			testkit.Must(etcd.Put(t.Context(), "/tidemark/"+membertest.Identity+"/"+key, fmt.Sprint(count)))
		}
	}
}
