// Package timed gives a stub's segments rows with times and values, which follow from each segment's name,
// range and count of rows. So a checker can work out a query's answer from the placement alone.
package timed

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/zeebo/xxh3"
)

// Column is the one that stubs measure.
const Column = "value"

// Segment describes one. It has rows only if its range is closed.
type Segment struct {
	Name             string
	Start, End, Rows int64
}

// A segment's values are within valueSpread of each other, and start below MostValue.
const (
	MostValue   = 10_000
	valueSpread = 100
)

// Values returns bounds of the segment's values.
func (s Segment) Values() (least, most int64) {
	least = int64(xxh3.HashString(s.Name) % MostValue)
	return least, least + valueSpread - 1
}

// Row is about 200 bytes of JSON, like a line of a log. Two segments can share an ID, and a merge then orders by Value.
type Row struct{ Time, ID, Value int64 }

// Ask is a payload's field "timed". It asks for the newest or oldest rows that pass its filters.
type Ask struct {
	Limit  int  `json:"limit"`
	Oldest bool `json:"oldest,omitempty"`
	// Values, if set, has the least and the greatest value to take.
	Values *[2]int64 `json:"values,omitempty"`
	// OneIn, if set, takes about one row in so many.
	OneIn int64 `json:"one_in,omitempty"`
}

// Order returns that of the merge which puts rows as [Ask.Rows] does.
func (a Ask) Order() []string {
	if a.Oldest {
		return []string{"time", "id"}
	}
	return []string{"-time", "id"}
}

// rank is lower for a time that comes sooner.
func (a Ask) rank(time int64) int64 {
	if a.Oldest {
		return time
	}
	return ^time
}

// Rows answers for the rows of some segments from start to end. It reorders the segments.
func (a Ask) Rows(segments []Segment, start, end int64) (rows []Row) {
	soonest := func(s Segment) int64 { return min(a.rank(s.Start), a.rank(s.End-1)) }
	slices.SortFunc(segments, func(x, y Segment) int { return cmp.Compare(soonest(x), soonest(y)) })
	latest := int64(math.MaxInt64) // the rank of the last row, once there are enough
	for _, s := range segments {
		if a.Limit <= 0 || s.Start == math.MinInt64 || s.End == math.MaxInt64 || soonest(s) > latest {
			continue
		}
		rows = a.appendRows(rows, s, start, end, latest)
		slices.SortFunc(rows, func(x, y Row) int {
			return cmp.Or(cmp.Compare(a.rank(x.Time), a.rank(y.Time)), cmp.Compare(x.ID, y.ID), cmp.Compare(x.Value, y.Value))
		})
		if len(rows) >= a.Limit {
			rows = rows[:a.Limit]
			latest = a.rank(rows[a.Limit-1].Time)
		}
	}
	return rows
}

// appendRows takes a segment's rows in order, up to a rank.
func (a Ask) appendRows(rows []Row, s Segment, start, end, latest int64) []Row {
	least, _ := s.Values()
	before := len(rows)
	for n := range s.Rows {
		i := s.Rows - 1 - n
		if a.Oldest {
			i = n
		}
		id := int64(xxh3.HashStringSeed(s.Name, uint64(i)+1) >> 11)
		row := Row{Time: s.Start + (i*(s.End-s.Start)+id%(s.End-s.Start))/s.Rows, ID: id, Value: least + id>>20%valueSpread}
		if a.rank(row.Time) > latest {
			break
		}
		if row.Time < start || row.Time >= end || !a.passes(row) {
			continue
		}
		if rows = append(rows, row); len(rows)-before == a.Limit {
			latest = a.rank(row.Time)
		}
	}
	return rows
}

func (a Ask) passes(r Row) bool {
	return r.ID>>27%max(a.OneIn, 1) == 0 && (a.Values == nil || a.Values[0] <= r.Value && r.Value <= a.Values[1])
}

const filler = `"level":"info","host":"web-017","status":200,"message":"GET /products/item-104729 served from the cache of region eu-west to client 10.0.0.1"`

// JSON returns rows as a server's result.
func JSON(rows []Row) []byte {
	result := []byte{'['}
	for _, r := range rows {
		result = fmt.Appendf(result, `{"time":%d,"id":%d,"value":%d,%s},`, r.Time, r.ID, r.Value, filler)
	}
	return append(result[:max(len(result)-1, 1)], ']')
}
