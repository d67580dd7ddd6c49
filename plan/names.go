package plan

import (
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/placement"
)

// AppendName appends to dst the name of the segment Assignments[a].IDs[i]. It
// allocates nothing once the Plan is warm. Neither Assignments nor their IDs
// may have been reordered, and calls must not be concurrent.
func (p *Plan) AppendName(dst []byte, a, i int) []byte {
	p, a = p.ownerOf(a)
	w := &p.work
	if len(w.origins) == 0 {
		w.trace()
	}
	s := &w.servers[p.Assignments[a].Server]
	return w.batch.AppendName(dst, int(w.origins[s.next-s.load : s.next][i]))
}

// AppendNames appends the names of all of Assignments[a].IDs, with the separator
// between them. It is much quicker than [Plan.AppendName] for each.
func (p *Plan) AppendNames(dst []byte, a int, separator string) []byte {
	return p.AppendSomeNames(dst, a, 0, len(p.Assignments[a].IDs), separator)
}

// AppendSomeNames is [Plan.AppendNames] for Assignments[a].IDs[from:to].
func (p *Plan) AppendSomeNames(dst []byte, a, from, to int, separator string) []byte {
	p, a = p.ownerOf(a)
	w := &p.work
	if len(w.origins) == 0 {
		w.batch.PrefetchNames()
		w.trace()
	}
	s := &w.servers[p.Assignments[a].Server]
	return w.batch.AppendNames(dst, w.origins[s.next-s.load : s.next][from:to], separator)
}

// AppendMissingName is like [Plan.AppendName] for the segment Missing[i].
func (p *Plan) AppendMissingName(dst []byte, i int) []byte {
	for _, half := range p.Halves {
		if i < len(half.Plan.Missing) {
			return half.Plan.AppendMissingName(dst, i)
		}
		i -= len(half.Plan.Missing)
	}
	w := &p.work
	if len(w.origins) == 0 {
		w.trace()
	}
	return w.batch.AppendName(dst, int(w.origins[len(w.origins)-len(p.Missing):][i]))
}

// ownerOf returns the plan that made Assignments[a], and the assignment's place in that.
func (p *Plan) ownerOf(a int) (*Plan, int) {
	for _, half := range p.Halves {
		if a < len(half.Plan.Assignments) {
			return half.Plan, a
		}
		a -= len(half.Plan.Assignments)
	}
	return p, a
}

// trace repeats gather for the places of the matches instead of their ids, with
// the missing ones last. Most plans are never asked for names, so it is apart.
func (w *workspace) trace() {
	w.origins = slices.Grow(w.origins, len(w.ids))[:len(w.ids)]
	missing := int32(0)
	for _, id := range w.met {
		s := &w.servers[id]
		s.next, missing = s.next-s.load, missing+s.load
	}
	w.follow(w.origins, w.servers, missing)
}

// Names returns the name of each of ids, which must match q.
func Names(s *placement.Snapshot, q Query, ids []placement.SegmentID) ([]string, error) {
	if _, err := q.resolve(s); err != nil || len(ids) == 0 {
		return nil, err
	}
	found := make(map[placement.SegmentID]string, len(ids))
	err := q.eachTable(s, func(table *placement.Table, filter placement.Filter) error {
		filter.IDs = ids
		table.Scan(filter, new(placement.Batch), func(b *placement.Batch) bool {
			for i, id := range b.IDs {
				found[id] = b.Name(i)
			}
			return len(found) < len(ids)
		})
		return nil
	})
	if err != nil {
		return nil, err
	}
	return inOrder(ids, found)
}

// IDs returns the id of each named segment, which must match q. It takes time
// in proportion to q's matches, and does not build the table's name index.
func IDs(s *placement.Snapshot, q Query, names []string) ([]placement.SegmentID, error) {
	table, err := q.resolve(s)
	if err != nil {
		return nil, err
	}
	if _, _, hybrid := HalvesOf(table.Settings()); hybrid {
		return nil, fmt.Errorf("%w: a name may be in both halves of hybrid table %q, so give one half's table and range", ErrBadQuery, q.Table)
	}
	filter, err := q.filter(table, new([]int32))
	if err != nil {
		return nil, err
	}
	wanted := make(map[string]bool, len(names))
	for _, name := range names {
		wanted[name] = true
	}
	found := make(map[string]placement.SegmentID, len(wanted))
	var name []byte
	table.Scan(filter, new(placement.Batch), func(b *placement.Batch) bool {
		for i, id := range b.IDs {
			if name = b.AppendName(name[:0], i); wanted[string(name)] {
				found[string(name)] = id
			}
		}
		return len(found) < len(wanted)
	})
	return inOrder(names, found)
}

func inOrder[K comparable, V any](keys []K, found map[K]V) ([]V, error) {
	values := make([]V, len(keys))
	for i, key := range keys {
		var ok bool
		if values[i], ok = found[key]; !ok {
			return nil, fmt.Errorf("%w: %v", ErrUnknownSegment, key)
		}
	}
	return values, nil
}
