package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/spf13/pflag"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/stub/timed"
	"github.com/tidemark/tidemark/internal/testkit"
)

// At the default, all the servers' results are just within the 64 MiB that an earlier release takes.
var rowsEach = pflag.Int64("rows", 50, "in each segment of the shapes named first")

// skipping returns shapes that ask 600 servers for the newest 1,000 rows. Each has a twin, NAME-all,
// which does not name its time column and so asks everyone. That is all that an earlier release can do.
func skipping() (shapes []shape) {
	for _, c := range []struct {
		name, table string
		oneIn       int64
	}{
		{"first", "hours", 1}, {"first-1in10", "hours", 10}, {"first-1in100", "hours", 100}, {"first-rare", "hours", 100_000},
		{"first-wide", "wide", 1}, {"first-shuffled", "shuffled", 1},
	} {
		asked := timed.Ask{Limit: 1000, OneIn: c.oneIn}
		q, check := asked.Query(c.table), checkTimed(c.table, asked)
		q.TimeColumn = ""
		for _, name := range []string{c.name + "-all", c.name} {
			body := strings.Replace(string(testkit.Must(json.Marshal(q))), `"payload":{`, `"timeout_ms":60000,"payload":{"n":#,`, 1)
			shapes = append(shapes, shape{name: name, servers: 600, body: body, check: check})
			q.TimeColumn = "time"
		}
	}
	return shapes
}

// inAnHour says how many of a table's segments cover each hour.
var inAnHour = map[string]int{"hours": 32, "wide": 600, "shuffled": 6000}

// addTimedTables gives the fleet those that some shapes need.
func (f *fleet) addTimedTables(shapes []shape) {
	for table := range inAnHour {
		if !slices.ContainsFunc(shapes, func(s shape) bool { return strings.Contains(s.body, `"table":"`+table+`"`) }) {
			continue
		}
		var change client.Change
		for _, s := range timedTable(table) {
			change.Ops = append(change.Ops, client.Op{Op: client.OpAdd, Segment: s})
		}
		testkit.Check(f.WaitVersion(context.Background(), testkit.Must(f.Store().Apply(context.Background(), change))))
	}
}

// timedTable has 6,000 segments with one replica each.
func timedTable(name string) (segments []client.Segment) {
	for i := range 6000 {
		hour := 1790000000000 - int64(i/inAnHour[name])*3_600_000
		segments = append(segments, client.Segment{
			Table: name, Name: fmt.Sprint(name, "__", *seed, "__", i), Start: &hour, End: new(hour + 3_600_000), Rows: *rowsEach, Replicas: []string{serverName(i % 600)},
		})
	}
	return segments
}

func checkTimed(table string, asked timed.Ask) *checker {
	return &checker{rows: func(a answer) error {
		var all []timed.Segment
		for _, s := range timedTable(table) {
			all = append(all, timed.Segment{Name: s.Name, Start: *s.Start, End: *s.End, Rows: s.Rows})
		}
		if !bytes.Equal(testkit.Must(json.Marshal(a.Result)), timed.JSON(asked.Rows(all, math.MinInt64, math.MaxInt64))) {
			return errors.New("not the newest rows")
		}
		return nil
	}}
}
