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

// successor is a segment that a version brought, or one that has since taken such a segment's place.
type successor struct {
	Ref
	Growing bool `json:"growing,omitempty"`
	// Waived says that force has taken an external server's word for it.
	Waived bool `json:"waived,omitempty"`
}

func successorsKey(v placement.Version) string { return successorsPrefix + strconv.FormatUint(v, 10) }

func successorsOf(s *placement.Snapshot, v placement.Version) []successor {
	return decode[[]successor](s.Fact(successorsKey(v)))
}

// condensed returns a list in order, with each segment once, and with one range for a table that has over limit or has a range already.
func condensed(list []successor, limit int) (short []successor) {
	byTable := map[string]map[Ref]successor{}
	for _, s := range list {
		if byTable[s.Table] == nil {
			byTable[s.Table] = map[Ref]successor{}
		}
		s.Waived = s.Waived || byTable[s.Table][s.Ref].Waived
		byTable[s.Table][s.Ref] = s
	}
	for _, table := range slices.Sorted(maps.Keys(byTable)) {
		own := slices.SortedFunc(maps.Values(byTable[table]), func(a, b successor) int { return cmp.Compare(a.ID, b.ID) })
		if len(own) <= limit && !slices.ContainsFunc(own, successor.IsRange) {
			short = append(short, own...)
			continue
		}
		var all successor
		for _, s := range own {
			all = successor{Ref: all.spanning(s.Ref), Waived: all.Waived || s.Waived}
		}
		short = append(short, all)
	}
	return short
}
