package ledger

import (
	"cmp"
	"maps"
	"slices"
	"strconv"

	"github.com/tidemark/tidemark/placement"
)

const successorsPrefix = Prefix + "successors/"

// maxNamed is how many segments of one table a version's entries name, and its successors. More
// become one range, which may have other segments too: those can delay an unload, and never allow one.
var maxNamed = 512

// namedTables is how many tables can each have their full limit of names, in one version or one list.
const namedTables = 4

// fairLimit lowers a limit on each table's names, until the tables that keep theirs have few enough in all.
// counts has each table's segments. One alone keeps its name, since a range would be no shorter.
func fairLimit(counts []int, limit int) int {
	room := namedTables * limit
	for _, n := range slices.Sorted(slices.Values(counts)) {
		if room -= n; room < 0 {
			return max(1, min(limit, n-1))
		}
	}
	return limit
}

// successor is a segment that a version brought, or one that has since taken such a segment's place.
type successor struct {
	Ref
	Growing bool `json:"growing,omitempty"`
	// Waived says that force has taken an external server's word for it.
	Waived bool `json:"waived,omitempty"`
	// ReadTo is the progress that it needs, if it is growing and has taken a sealed segment's place: the time of that
	// version, by which all those rows had entered the stream. Whatever grows in its own place needs as much.
	ReadTo Reach `json:"read_to,omitempty"`
}

// owing returns s as the successor of one that needed some progress.
func (s successor) owing(readTo Reach) successor {
	if s.Growing || s.IsRange() {
		s.ReadTo = max(s.ReadTo, readTo)
	}
	return s
}

func successorsKey(v placement.Version) string { return successorsPrefix + strconv.FormatUint(v, 10) }

func successorsOf(s *placement.Snapshot, v placement.Version) []successor {
	return decodeSuccessors(s.Fact(successorsKey(v)))
}

// condensed returns a list in order, with each segment once, and with one range for a table that is over the [fairLimit] or has a range already.
func condensed(list []successor, limit int) (short []successor) {
	// At the end of a long lease most lists are one range, and each takes in hundreds of others.
	if slices.ContainsFunc(list, successor.IsRange) && !slices.ContainsFunc(list, func(s successor) bool { return s.Table != list[0].Table }) {
		return []successor{rangeOf(list)}
	}
	byTable := map[string]map[Ref]successor{}
	for _, s := range list {
		if byTable[s.Table] == nil {
			byTable[s.Table] = map[Ref]successor{}
		}
		s.Waived = s.Waived || byTable[s.Table][s.Ref].Waived
		s.ReadTo = max(s.ReadTo, byTable[s.Table][s.Ref].ReadTo)
		byTable[s.Table][s.Ref] = s
	}
	var counts []int
	for _, own := range byTable {
		counts = append(counts, len(own))
	}
	limit = fairLimit(counts, limit)
	for _, table := range slices.Sorted(maps.Keys(byTable)) {
		own := slices.SortedFunc(maps.Values(byTable[table]), func(a, b successor) int { return cmp.Compare(a.ID, b.ID) })
		if len(own) <= limit && !slices.ContainsFunc(own, successor.IsRange) {
			short = append(short, own...)
			continue
		}
		short = append(short, rangeOf(own))
	}
	return short
}

// rangeOf returns the one successor that stands for some of one table.
func rangeOf(some []successor) (all successor) {
	for _, s := range some {
		all = successor{Ref: all.spanning(s.Ref), Waived: all.Waived || s.Waived, ReadTo: max(all.ReadTo, s.ReadTo)}
	}
	return all
}
