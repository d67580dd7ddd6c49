package plan

import (
	"github.com/tidemark/tidemark/internal/query/rowset"
)

// recipe is a plan's choices: where each match goes, in the order of the matches. It is
// far smaller than the ids that gather makes of it.
type recipe struct {
	spans   []span
	subsets []subset // of the toSubsets spans
	owners  []int32  // where each segment of the toEach spans and subsets goes
}

// A span sends the matches from the previous span's end up to its own to a
// server, or else says why they are missing.
type span struct{ end, to int32 }

const (
	toNoReplica = -1 - iota
	toNotAllowed
	toUnreachable
	toSplitPartition
	toEach // segment's own owner
	toSubsets
)

var reasons = [...]Reason{
	^toNoReplica: NoReplica, ^toNotAllowed: NotAllowed, ^toUnreachable: Unreachable,
	^toSplitPartition: SplitPartition,
}

// set makes r a copy of other.
func (r *recipe) set(other *recipe) {
	r.spans = append(r.spans[:0], other.spans...)
	r.subsets = append(r.subsets[:0], other.subsets...)
	r.owners = append(r.owners[:0], other.owners...)
}

// follow repeats gather for the places of the matches instead of their ids. Each server's
// go to origins from its next on, and those of the missing ones from missing on.
func (r *recipe) follow(origins []int32, servers []server, missing int32) {
	place := func(at, to int32) {
		next := &missing
		if to >= 0 {
			next = &servers[to].next
		}
		origins[*next] = at
		*next++
	}
	var rows, strays [rowset.Size]int32
	from, owners, subsets := int32(0), r.owners, r.subsets
	for _, p := range r.spans {
		n := p.end - from
		switch {
		case p.to >= 0:
			s := &servers[p.to]
			count(origins[s.next:][:n], from)
			s.next += n
		case p.to == toEach:
			for i, to := range owners[:n] {
				place(from+int32(i), to)
			}
			owners = owners[n:]
		case p.to == toSubsets:
			own := subsets[:1+subsets[0].more]
			subsets = subsets[len(own):]
			count(rows[own[0].first:][:n], from)
			for _, at := range dealSubsets(origins, servers, &rows, own, strays[:0]) {
				place(at, owners[0])
				owners = owners[1:]
			}
		default:
			count(origins[missing:][:n], from)
			missing += n
		}
		from = p.end
	}
}

func count(dst []int32, from int32) {
	for i := range dst {
		dst[i] = from + int32(i)
	}
}
