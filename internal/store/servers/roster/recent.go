package roster

import "github.com/tidemark/tidemark/placement"

// leastRecent is how many segments a [recent] remembers at the least.
const leastRecent = 1 << 16

// recent remembers the ids of the latest segments that it was given, by their data.
type recent struct {
	newer, older map[dataKey]placement.SegmentID
}

func (r *recent) put(key dataKey, id placement.SegmentID) {
	if r.newer == nil || len(r.newer) >= leastRecent {
		// Forgetting a whole generation at once needs no record of age.
		r.older = r.newer
		r.newer = map[dataKey]placement.SegmentID{}
	}
	r.newer[key] = id
}

func (r *recent) get(key dataKey) (id placement.SegmentID, found bool) {
	if id, found = r.newer[key]; !found {
		id, found = r.older[key]
	}
	return id, found
}
