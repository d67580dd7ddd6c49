package scan

import (
	"encoding/binary"
	"fmt"

	"github.com/tidemark/tidemark/internal/protocol/varint"
)

// Join pairs the groups of a plan with those of a small table's, where the last key of each is equal. Grouping has come first,
// so a million rows of fifty pages cost fifty look-ups.
type Join struct {
	// Small counts the rows of each group, and has no other measure.
	Large, Small *Plan
	// Outer keeps a group that has no partner, with NULL for the small table's keys.
	Outer bool
}

// partner is a group of the small table: its keys but for the last, and its rows.
type partner struct {
	keys []byte
	rows uint64
}

// cutLast parts some keys before the last of them.
func cutLast(keys []byte, count int) (others, last []byte) {
	last = keys
	for range count - 1 {
		_, last, _ = cutKey(last)
	}
	return keys[:len(keys)-len(last)], last
}

// Pair returns results as if of a plan with the other keys of the large table, then those of the small, and the large one's measures.
// It declines to write over limit bytes. types are the large table's.
func (j Join) Pair(types []Type, large, small [][]byte, limit int) ([][]byte, error) {
	partners := map[string][]partner{}
	for _, result := range small {
		in := varint.NewCursor(result)
		for range in.Count() {
			keys, on := cutLast(in.Bytes(), len(j.Small.Keys))
			if rows := in.Uint(); len(on) > 0 && on[0] != 0 { // NULL equals nothing.
				partners[string(on)] = append(partners[string(on)], partner{keys, rows})
			}
		}
		if in.Err() != nil || in.Len() > 0 {
			return nil, ErrDamaged
		}
	}
	var alone []partner
	if j.Outer {
		alone = []partner{{make([]byte, len(j.Small.Keys)-1), 1}}
	}
	g, paired := NewGroups(j.Large, types, 0), make([][]byte, len(large))
	for i, result := range large {
		in := varint.NewCursor(result)
		count, records, start := in.Count(), 0, in.Rest()
		g.readWords(&in, func([]byte) {})
		body := append([]byte(nil), start[:len(start)-in.Len()]...)
		for range count {
			keys, on := cutLast(in.Bytes(), len(j.Large.Keys))
			totals, found := g.skipTotals(&in), partners[string(on)]
			if found == nil {
				found = alone
			}
			for _, p := range found {
				for range p.rows {
					body = binary.AppendUvarint(body, uint64(len(keys)+len(p.keys)))
					body = append(append(append(body, keys...), p.keys...), totals...)
					if records++; len(body) > limit {
						return nil, fmt.Errorf("%w: a join has too many pairs", ErrDeclined)
					}
				}
			}
		}
		if in.Err() != nil || in.Len() > 0 {
			return nil, ErrDamaged
		}
		paired[i], limit = append(binary.AppendUvarint(nil, uint64(records)), body...), limit-len(body)
	}
	return paired, nil
}
