package sql

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/sql/sqltest"
	"github.com/tidemark/tidemark/internal/testkit"
)

// Neither a commit that stops short nor a new name for the segment shows that a stream has no row of the period. Only its servers can.
func TestASwapAsksWhatEachStreamHasAndALaterRowMarksTheAnswers(t *testing.T) {
	f := newFeed(t)
	f.joinBySegments()
	f.build(during(0, 100, both(0, 160)))
	refused := func(why string) {
		t.Helper()
		if out, err := f.trySwap(0, 100, "--committed-since=1"); err == nil || !strings.Contains(out, why) {
			t.Fatalf("want a refusal with %q, got %v\n%s", why, err, out)
		}
	}
	f.produce(149)
	f.commit(0)
	f.commit(1)
	// Each commit writes a row first. So the first has left out row 150, whose time is 90 s.
	refused("has 1 rows from 1970-01-01T00:00:00Z")
	f.produce(20)
	f.commit(0)
	f.commit(1)
	f.cutEvery(100)
	f.swap(0, 100)

	// marked waits for the rows so far, and asks both engines.
	marked := func(sql string) bool {
		t.Helper()
		f.caughtUp(sql)
		var marks []bool
		for _, text := range []string{sql, sql + pastTheScan} {
			r := f.askOnce(sqltest.Query{SQL: text})
			marks = append(marks, strings.Contains(fmt.Sprint(r.Warnings), "may count twice"))
		}
		if marks[0] != marks[1] {
			t.Fatalf("only one engine marks %s", sql)
		}
		return marks[0]
	}
	const all, later = "SELECT count(*) FROM clicks", "SELECT count(*) FROM clicks WHERE ts >= '1970-01-01 00:01:40'"
	if marked(all) {
		t.Error("an answer is marked, though the live half has no row of the period")
	}
	f.add(0, fmt.Sprintf(`{"n":5,"tenant":0,"ts":%q}`+"\n", timeOfRow(5).Format(time.RFC3339)))
	f.produce(1)
	if !marked(all) || marked(later) {
		t.Errorf("with a row twice, the whole table's mark is %t, and that of a later time %t", marked(all), marked(later))
	}
	f.set("history", map[string]string{"x_swapped": ""})
	if marked(all) {
		t.Error("the mark outlasts the setting")
	}
}

func TestASealedLiveRowOfASwappedTimeMarksTheAnswers(t *testing.T) {
	f := newFeed(t)
	f.joinBySegments()
	f.build(during(1000, 1100, both(1000, 1100)))
	f.swap(1000, 1100)
	late := f.seal(0, 200, 201, "SELECT 1001 AS n, 0 AS tenant, epoch_ms(1001000) AS ts")
	late.Table, late.Start, late.End = "live", new(int64(1001000)), new(int64(1001001))
	clustertest.Must(t, f.addLate(late))
	if r := f.askOnce(sqltest.Query{SQL: "SELECT count(*) FROM clicks"}); !strings.Contains(fmt.Sprint(r.Warnings), "may count twice") {
		t.Errorf("got %+v", r)
	}

	t.Log("a swap that is not the last is reverted whole")
	var swapped []uint64
	for _, from := range []int{2000, 2100} {
		f.build(during(from, from+100, both(from, from+100)))
		f.swap(from, from+100)
		swapped = append(swapped, f.head())
	}
	testkit.Must(f.cluster.Store().Revert(t.Context(), client.Revert{From: swapped[0], To: swapped[0]}))
}
