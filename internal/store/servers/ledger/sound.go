package ledger

import (
	"slices"

	"github.com/tidemark/tidemark/internal/store/servers/copies"
	"github.com/tidemark/tidemark/placement"
)

// longTrace is how many successors, beyond a table's segments, are traced before that table is tried as a whole.
var longTrace = 1 << 14

// isSound reports whether every chain in a table is known to end well, so that none need be traced.
// That is so if all its segments are sealed and confirmed, and its entries lead to no other table.
//
// To find out takes about a tenth as long as to trace them all. An answer to a server is void after half
// a grace period, so without this a backlog of millions could never be unloaded.
func (s *Scales) isSound(table string) bool {
	sound, known := s.sound[table]
	if !known && s.traced > longTrace+s.snapshot.Table(table).Len() {
		sound = s.isAllConfirmed(table) && s.leadsOnlyToItself(table)
		s.sound[table] = sound
	}
	return sound
}

func (s *Scales) isAllConfirmed(table string) bool {
	all := true
	scan(s.snapshot.Table(table), func(b *placement.Batch, g placement.Group, i int) bool {
		all = !b.Growing(i) && s.evidence(b.IDs[i], false, copies.OfGroup(b, g)) == Whole
		return all
	})
	return all
}

func (s *Scales) leadsOnlyToItself(table string) bool {
	elsewhere := func(of successor) bool { return of.Table != table }
	seen := map[placement.Version]bool{}
	for _, value := range s.snapshot.Facts(entryPrefix + field(table)) {
		for _, end := range decodeEntry(value).Ends {
			if !seen[end] && slices.ContainsFunc(successorsOf(s.snapshot, end), elsewhere) {
				return false
			}
			seen[end] = true
		}
	}
	return true
}
