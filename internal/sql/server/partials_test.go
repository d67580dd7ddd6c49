package server

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/dataserver"
	"github.com/tidemark/tidemark/internal/sql/order"
	"github.com/tidemark/tidemark/internal/sql/scan"
	"github.com/tidemark/tidemark/internal/testkit"
)

func partialsRig(t *testing.T) *rig {
	r := newRig(t)
	r.allowScans(1<<24, 1<<20)
	r.partials = newPartials(1 << 20)
	return r
}

// expectCount checks count(x) of the rows that pass a test, and how many partials it took from the cache.
func (r *rig) expectCount(o order.Order, where scan.Test, ids []uint64, count, hits int64) {
	r.t.Helper()
	before := r.partials.hits.Load()
	o.Scan = &scan.Plan{Where: where, Measures: []scan.Measure{{Function: scan.Count}}}
	read := make([]*replica, len(ids))
	for i, id := range ids {
		read[i] = r.replica(id)
	}
	got := testkit.Must(r.groupsOf(r.t.Context(), &o, &dataserver.Request{IDs: ids}, read)).Totals(0)[0].Count
	if int64(got) != count || r.partials.hits.Load()-before != hits {
		r.t.Errorf("got %d with %d hits, and want %d with %d", got, r.partials.hits.Load()-before, count, hits)
	}
}

func between(first, last int64) scan.Test {
	return scan.Test{Op: scan.In, Ranges: []scan.Range{{scan.OfInt(first), scan.OfInt(last)}}}
}

func TestASlidingWindowReadsOnlyItsEdges(t *testing.T) {
	r, o, ids := partialsRig(t), orderOf("", "TIMESTAMP"), []uint64{1, 2, 3}
	for i, id := range ids {
		testkit.Check(r.loadFile(id, 5000, r.parquet(fmt.Sprintf("SELECT make_timestamp(%d + range) AS x FROM range(5000)", 5000*i))))
	}
	r.expectCount(o, between(10, 14_000), ids, 13_991, 0)
	r.expectCount(o, between(20, 14_998), ids, 14_979, 1)
	r.expectCount(o, between(5000, 14_999), ids, 10_000, 1)
	r.expectCount(o, between(5001, 20_000), ids, 9999, 1)
	r.expectCount(o, scan.Test{}, ids, 15_000, 2)

	// A replay needs no column.
	r.allowScans(0, 1<<20)
	r.expectCount(o, between(0, 20_000), []uint64{2, 3}, 10_000, 2)
	r.allowScans(1<<24, 1<<20)

	// No window covers a row with no time.
	testkit.Check(r.loadFile(4, 5000, r.parquet("SELECT make_timestamp(nullif(range, 7)) AS x FROM range(5000)")))
	r.expectCount(o, scan.Test{}, []uint64{4}, 4999, 0)
	r.expectCount(o, between(0, 20_000), []uint64{4}, 4999, 0)
}

func TestAPartialGoesByContentAndNotByASegmentsID(t *testing.T) {
	r, o := partialsRig(t), orderOf("", "BIGINT")
	file := r.parquet("SELECT range % 10 AS x FROM range(5000)")
	testkit.Check(r.loadFile(1, 5000, file))
	r.expectCount(o, between(0, 0), []uint64{1}, 500, 0)
	testkit.Check(r.loadFile(2, 5000, file))
	r.expectCount(o, between(0, 0), []uint64{2}, 500, 1)
	testkit.Check(r.Unload([]uint64{1}))
	testkit.Check(r.loadFile(1, 5000, r.parquet("SELECT range % 5 AS x FROM range(5000)")))
	r.expectCount(o, between(0, 0), []uint64{1}, 1000, 0)
}

func TestATokenGetsNoPartialThatWasMadeUnderAnotherFilter(t *testing.T) {
	r, ids := partialsRig(t), []uint64{1}
	testkit.Check(r.loadFile(1, 5000, r.parquet("SELECT range % 10 AS x FROM range(5000)")))
	filtered := func(values ...string) order.Order {
		o := orderOf("", "BIGINT")
		o.Filter = order.Filter{"x": values}
		return o
	}
	r.expectCount(orderOf("", "BIGINT"), between(1, 1), ids, 500, 0)
	r.expectCount(filtered("1"), scan.Test{}, ids, 500, 0) // That is the same plan.
	r.expectCount(filtered("2", "3"), scan.Test{}, ids, 1000, 0)
	r.expectCount(filtered("1"), scan.Test{}, ids, 500, 1)
}

func TestAGrowingSegmentHasNoPartial(t *testing.T) {
	r, o := partialsRig(t), orderOf("count(*)", "BIGINT")
	now := r.append("s", header+strings.Repeat(one, 5000))
	testkit.Check(r.loadSegment(growing(1, "s#0")))
	r.expect(now, o, "5000")
	for range 2 {
		r.expectCount(o, scan.Test{}, []uint64{1}, 5000, 0)
	}
}

func TestPartialsKeepToTheirMemoryAndTheLatestUsedStay(t *testing.T) {
	c, key := newPartials(3*(partialBytes+100)), func(n int) partialKey { return partialKey{content: fmt.Sprint(n)} }
	for n := range 10 {
		c.keep(key(n), partial{Partial: make(scan.Partial, 100)})
		c.keep(key(n), partial{Partial: make(scan.Partial, 100)})
		c.get(key(0))
	}
	c.keep(key(10), partial{Partial: make(scan.Partial, c.limit)})
	if got, want := fmt.Sprint(c.kept.Keys()), fmt.Sprint([]partialKey{key(8), key(9), key(0)}); got != want || c.bytes.Load() != c.limit {
		t.Errorf("it has %d bytes of %d, in %s", c.bytes.Load(), c.limit, got)
	}
}
