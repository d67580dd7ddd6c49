package store_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

const hour = 3_600_000

// dawn is a midnight ten days ago. The times of hybrid tables are in hours from then.
var dawn = time.Now().Truncate(24*time.Hour).AddDate(0, 0, -10).UnixMilli()

func hours(table string, from, to int64) client.Segment {
	s := segment(table, fmt.Sprint(from, "-", to), 1, "x")
	s.Start, s.End = new(dawn+from*hour), new(dawn+to*hour)
	return s
}

func joinAt(name, history, live string, boundary int64) client.Op {
	return settings(name, map[string]string{"history_table": history, "live_table": live, "handover": "time", "boundary": fmt.Sprint(boundary)})
}

func cover(name string, from, to int64) client.Op {
	return client.Cover(name, dawn+from*hour, dawn+to*hour)
}

func (f fleet) expectBoundary(name string, at int64) {
	f.t.Helper()
	f.same("the boundary of "+name, f.settingsOf(name)["boundary"], fmt.Sprint(dawn+at*hour))
}

func onServer(s client.Segment) client.Op {
	s.Replicas = []string{server(0)}
	return add(s)
}

func TestAHybridTableReadsALateRowOrClaimsNoProgressForIt(t *testing.T) {
	f := start(t, clustertest.Options{Stores: 1, Routers: 1, Servers: 1})
	f.apply(onServer(hours("old", 0, 48)), onServer(client.Segment{Table: "new", Name: "g", Growing: true}), joinAt("timed", "old", "new", dawn+48*hour),
		settings("whole", map[string]string{"history_table": "old", "live_table": "new", "handover": "segments"}))
	version := f.apply(onServer(hours("new", 1, 2)))
	ask := func(table string, start int64) client.Answer {
		a, err := f.Router(0).Query(f.ctx, client.Query{Table: table, Start: new(dawn + start*hour), MinVersion: version})
		f.must(err)
		return a
	}

	if a := ask("whole", 0); a.Segments != 3 || a.Boundary != nil || a.Progress == 0 {
		t.Errorf("by segments: %+v", a)
	}
	if a := ask("timed", 0); a.Segments != 2 || a.Boundary == nil || *a.Boundary != dawn+48*hour || a.Progress != 0 || a.Halves[0].Progress != 0 || a.Halves[1].Progress == 0 {
		t.Errorf("across a boundary: %+v", a)
	}
	if a := ask("timed", 48); a.Boundary == nil || a.Progress == 0 || a.Progress != a.Halves[0].Progress {
		t.Errorf("from the boundary on: %+v", a)
	}
}

func TestAnImportDeclaresWhatItsHistoryHas(t *testing.T) {
	f := start(t, clustertest.Options{Stores: 1})
	f.apply(declare("x"), add(hours("old", 0, 24)), add(hours("new", 24, 96)), joinAt("timed", "old", "new", dawn+24*hour),
		add(hours("built", 0, 24)), settings("whole", map[string]string{"history_table": "built", "live_table": "new", "handover": "segments"}))
	file := jsonLines([]client.Segment{hours("old", 24, 72)}).Bytes()
	if err := f.tryImport(file, client.ImportOptions{}); !strings.Contains(fmt.Sprint(err), "--history-whole-before") {
		t.Errorf("with no word on the boundary: %v", err)
	}
	// The second has nothing else to commit, and the third is no news.
	for _, c := range []struct{ whole, want int64 }{{48, 48}, {72, 72}, {48, 72}} {
		f.must(f.tryImport(file, client.ImportOptions{HistoryWholeBefore: new(dawn + c.whole*hour)}))
		f.expectBoundary("timed", c.want)
	}

	file = jsonLines([]client.Segment{hours("built", -24, 0)}).Bytes()
	if err := f.tryImport(file, client.ImportOptions{}); !strings.Contains(fmt.Sprint(err), "--backfill") {
		t.Errorf("with no word on a backfill: %v", err)
	}
	f.must(f.tryImport(file, client.ImportOptions{Backfill: true}))
}
