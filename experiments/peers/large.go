package main

import (
	"bytes"
	"errors"
	"fmt"
	"runtime"
	"time"

	"github.com/zeebo/xxh3"
)

// compareLarge times one query at a time on each interface: a small answer, a million groups, and a million rows.
func compareLarge() {
	v := makeViews()
	panels, lake := v.panels(), v.lake()
	var ways []func(func(int) question) system
	var prepared []system
	if *clickHouse != "" {
		ways = append(ways, startClickHouse(v).system)
	}
	if *chDB != "" {
		ways = append(ways, startChDB(lake, 1).system)
	}
	for _, build := range *builds {
		t := startPinnedSQL(build, lake, "events=time")
		ways = append(ways, t.overPostgres, t.overHTTP)
		spread := startPinnedSQL(build, lake, "events=time")
		spread.balance()
		ways = append(ways, spread.overHTTP)
		prepared = append(prepared, t.overPostgres(func(n int) question { return panels(n).prepared() }))
	}
	groups, rows := v.largeQuestions()
	keepOffSystems()

	fmt.Printf("Ten groups, 50 a second, seed %d, at a load average of %.0f\n", *seed, loadAverage())
	var small []system
	for _, way := range ways {
		small = append(small, way(func(n int) question { return panels(n).question() }))
	}
	for _, s := range append(small, prepared...) {
		closedLoop(s, 4, time.Second)
		fmt.Printf("  %-36s %v\n", s.name, openLoop(s, 50, *span))
	}
	var s system
	for _, q := range []question{groups, rows} {
		fmt.Println(q.sql)
		for _, way := range ways {
			s = way(func(int) question { return q })
			closedLoop(s, 1, 0)
			for range *runs {
				runtime.GC() // The last check's garbage must not slow this reading.
				fmt.Printf("  %-36s %v\n", s.name, closedLoop(s, 1, 0))
			}
		}
	}
	for *hold {
		fmt.Println(s.roles, closedLoop(s, 1, 5*time.Second))
	}
}

// largeQuestions read the first half of the table.
func (v *views) largeQuestions() (groups, rows question) {
	const cut = epoch + viewDays/2*day
	var ofGroups, ofRows digest
	sums := map[int64]int32{}
	for _, shard := range v.shards {
		for _, row := range shard {
			if row.Time < cut {
				sums[row.Time] += row.MS
				ofRows.add(fmt.Appendf(nil, "%d %s %d", row.Time, row.Page, row.MS))
			}
		}
	}
	for at, sum := range sums {
		ofGroups.add(fmt.Appendf(nil, "%d %d", at, sum))
	}
	return question{sql: fmt.Sprintf("SELECT time AS t, sum(ms) AS total FROM events WHERE time < %d GROUP BY t", cut), check: ofGroups.check},
		question{sql: fmt.Sprintf("SELECT time, page, ms FROM events WHERE time < %d", cut), check: ofRows.check}
}

// A digest stands for rows in any order.
type digest struct{ rows, sum uint64 }

func (d *digest) add(row []byte) {
	d.rows++
	d.sum += xxh3.Hash(row)
}

func (d *digest) check(got rows) error {
	var theirs digest
	for _, row := range got {
		theirs.add(bytes.Join(row, []byte(" ")))
	}
	switch {
	case theirs.rows != d.rows:
		return fmt.Errorf("%d rows in place of %d", theirs.rows, d.rows)
	case theirs.sum != d.sum:
		return errors.New("some rows differ")
	}
	return nil
}
