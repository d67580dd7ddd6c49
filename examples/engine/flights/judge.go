package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"sort"
)

type totals struct{ Flights, Minutes, IDs int64 }

func (t totals) plus(u totals) totals {
	return totals{t.Flights + u.Flights, t.Minutes + u.Minutes, t.IDs + u.IDs}
}

// A history is one group's flights in one partition, each with the totals up to it.
type history []struct {
	id int64
	totals
}

// below returns the totals of the flights with lower ids.
func (h history) below(id int64) totals {
	if n := sort.Search(len(h), func(i int) bool { return h[i].id >= id }); n > 0 {
		return h[n-1].totals
	}
	return totals{}
}

// groups judges a grouped panel. A right answer reads each partition up to some row, so
// a group's totals are fixed by the last id that it has from each.
type groups struct {
	histories map[string]*[partitions]history
	limit     int
	largest   int64 // A flight of the group with the most.
}

func newGroups(flights []flight, group func(flight) (name string, counts bool), limit int) *groups {
	g := &groups{histories: map[string]*[partitions]history{}, limit: limit}
	sizes, most := map[string]int{}, 0
	for _, f := range flights {
		name, counts := group(f)
		if !counts {
			continue
		}
		if g.histories[name] == nil {
			g.histories[name] = new([partitions]history)
		}
		h := &g.histories[name][f.Part]
		sum := totals{1, f.Delay, f.ID}
		if len(*h) > 0 {
			sum = sum.plus((*h)[len(*h)-1].totals)
		}
		*h = append(*h, history{{f.ID, sum}}...)
		if sizes[name]++; sizes[name] > most {
			most, g.largest = sizes[name], f.ID
		}
	}
	return g
}

func (g *groups) sample() int64 { return g.largest }

func (g *groups) check(result json.RawMessage, due int64) error {
	var rows []struct {
		Name string
		totals
		Last0, Last1, Last2, Last3 int64
	}
	if err := json.Unmarshal(result, &rows); err != nil {
		return err
	}
	shown := map[string]bool{}
	for i, row := range rows {
		histories := g.histories[row.Name]
		if histories == nil || shown[row.Name] || g.limit > 0 && (i >= g.limit || i > 0 && row.Flights > rows[i-1].Flights) {
			return fmt.Errorf("group %q is out of place", row.Name)
		}
		shown[row.Name] = true
		var want totals
		for part, last := range [partitions]int64{row.Last0, row.Last1, row.Last2, row.Last3} {
			if row.Flights == 0 {
				last = -1 // It is null.
			}
			want = want.plus(histories[part].below(max(last+1, due)))
		}
		if row.totals != want {
			return fmt.Errorf("group %q has %+v, and should have %+v", row.Name, row.totals, want)
		}
	}

	// A group may be left out if none of it is due, or if it is too small for a full top.
	var most int64
	if g.limit > 0 && len(rows) == g.limit {
		most = rows[g.limit-1].Flights
	}
	for name, histories := range g.histories {
		var want totals
		for _, h := range histories {
			want = want.plus(h.below(due))
		}
		if !shown[name] && want.Flights > most {
			return fmt.Errorf("group %q is left out, and has %d flights", name, want.Flights)
		}
	}
	return nil
}

// A ranking judges the panel of raw rows. It is all the flights, the worst delay first.
type ranking []flight

func newRanking(flights []flight) ranking {
	r := slices.Clone(flights)
	slices.SortFunc(r, func(a, b flight) int { return cmp.Or(cmp.Compare(b.Delay, a.Delay), cmp.Compare(a.ID, b.ID)) })
	return r
}

func (r ranking) sample() int64 { return r[0].ID }

func (r ranking) check(result json.RawMessage, due int64) error {
	var rows []flight
	if err := json.Unmarshal(result, &rows); err != nil {
		return err
	}
	matched := 0
	for _, f := range r {
		if matched == topRows {
			break
		}
		if matched < len(rows) && rows[matched] == f {
			matched++
		} else if f.ID < due {
			return fmt.Errorf("%+v should be row %d", f, matched+1)
		}
	}
	if matched < len(rows) {
		return fmt.Errorf("%+v is out of place", rows[matched])
	}
	return nil
}
