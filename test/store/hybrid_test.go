package store_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

func TestTheLiveHalfIsReadOnlyFromWhereItIsWhole(t *testing.T) {
	const hour = 3_600_000
	f := start(t, clustertest.Options{Stores: 1, Routers: 1, Servers: 1})
	dawn := time.Now().Truncate(24*time.Hour).AddDate(0, 0, -10).UnixMilli()
	hours := func(table string, from, to int64) client.Segment {
		s := segment(table, fmt.Sprint(from, "-", to), 1, server(0))
		s.Start, s.End = new(dawn+from*hour), new(dawn+to*hour)
		return s
	}
	join := func(name string) client.Op {
		return client.Op{Op: client.OpTable, Segment: client.Segment{Table: name}, Settings: map[string]string{"history_table": name + "-old", "live_table": name + "-new"}}
	}
	expect := func(table string, version uint64, boundary int64) {
		t.Helper()
		a, err := f.Router(0).Query(f.ctx, client.Query{Table: table, MinVersion: version})
		f.must(err)
		f.same("the hour of the boundary of "+table, (*a.Halves[0].End-dawn)/hour, boundary)
	}

	// The stream began at hour 44, and then a commit seals one row of hour 1.
	expect("late", f.apply(add(hours("late-old", 0, 48)), add(hours("late-new", 44, 50)), join("late")), 44)
	expect("late", f.apply(add(hours("late-new", 1, 61))), 44)
	expect("late", f.apply(add(hours("late-old", 48, 72))), 48)

	// One partition's segments are dropped up to hour 72, while another's straddles that. The last day's push is then taken back.
	short, lastDay := hours("ragged-new", 48, 72), hours("ragged-old", 72, 96)
	expect("ragged", f.apply(add(hours("ragged-old", 0, 72)), add(lastDay), add(hours("ragged-new", 48, 110)), add(short), join("ragged")), 72)
	f.apply(dropOf(short))
	expect("ragged", f.apply(dropOf(lastDay)), 72)
}
