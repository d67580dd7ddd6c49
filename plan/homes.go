package plan

import (
	"slices"

	"github.com/tidemark/tidemark/internal/query/cover"
	"github.com/tidemark/tidemark/internal/query/rowset"
	"github.com/tidemark/tidemark/placement"
)

// A homed group is rows of one leaf that a few servers, its homes, have most of, as
// in a replica group from which many segments have moved. The cheapest home takes all
// that it has, the next what it has of the rest, and so on. Only rows that are then
// left need their own replicas read.

// A subset is the rows of a homed group that go to one server, or each to its own owner.
type subset struct {
	rows rowset.Set
	to   int32
	// A group's first subset has how many more follow it, and the group's first row.
	more, first uint8
}

const (
	// A home is brought in only at up to dearHome times the cheapest one's cost. Otherwise
	// its rows are strays, for which a search weighs every replica.
	dearHome = 4
	// Once a plan has manyStrays, the servers opened for those may well have a row or two
	// more. A further home must then take leastShare rows.
	manyStrays, leastShare = 8, 3
)

func (w *workspace) chooseHomes(b *placement.Batch, g placement.Group) {
	servers, holds, first := b.Homes(g)
	left, before := rowset.Range(first, first+int(g.To-g.From)), len(w.subsets)
	// An offer is a home's price, with its place in servers instead of its id. Only a home
	// of the first rank makes one, since a row's other replicas could outrank any other.
	offers := [len(holds)]price{noReplica, noReplica, noReplica, noReplica}
	for i, id := range servers {
		if p := w.priceOf(id); p.rank() == rankUp {
			offers[i] = p&^placement.MaxServerID | price(i)
		}
	}
	for !left.Empty() {
		best := offers[0].orLower(offers[1]).orLower(offers[2].orLower(offers[3]))
		if best&inUse == 0 {
			best = bestOffer(offers[:len(servers)], holds[:], left)
		}
		if best == noReplica {
			break
		}
		i := best % price(len(holds))
		s, rows := &w.servers[servers[i]], left.And(holds[i])
		offers[i] = noReplica
		if rows.Empty() || best&inUse == 0 && !w.worthOpening(s, servers, rows, len(w.subsets) > before) {
			continue
		}
		s.charge(int32(rows.Len()))
		left = left.Without(rows)
		if left.Empty() && len(w.subsets) == before {
			w.spans = append(w.spans, span{g.To, int32(servers[i])})
			return
		}
		w.subsets = append(w.subsets, subset{rows: rows, to: int32(servers[i])})
	}
	if !left.Empty() {
		w.subsets = append(w.subsets, subset{rows: left, to: toEach})
		w.chooseStrays(b, g, left)
	}
	w.subsets[before].more, w.subsets[before].first = uint8(len(w.subsets)-before-1), uint8(first)
	w.spans = append(w.spans, span{g.To, toSubsets})
}

// bestOffer weighs the homes that are not yet in use by how many of the rows left they have.
func bestOffer(offers []price, holds []rowset.Set, left rowset.Set) price {
	best := noReplica
	for i, p := range offers {
		held := left.And(holds[i])
		if p == noReplica || held.Empty() {
			continue
		}
		// To open a home that lacks some rows will take at least one more request.
		if p&inUse == 0 && held != left {
			p = p.with(2 * p.amount() * float32(left.Len()) / float32(held.Len()))
		}
		best = best.orLower(p)
	}
	return best
}

func (w *workspace) worthOpening(home *server, homes []placement.ServerID, rows rowset.Set, further bool) bool {
	for _, id := range homes {
		if other := &w.servers[id]; other.price.rank() == rankUp && home.cost > dearHome*other.cost {
			return false
		}
	}
	return !further || len(w.owners) < manyStrays || rows.Len() >= leastShare
}

// chooseStrays gives each of rows an owner among its own replicas.
func (w *workspace) chooseStrays(b *placement.Batch, g placement.Group, rows rowset.Set) {
	for !rows.Empty() {
		var row int
		row, rows = rows.Pop()
		from := len(w.strayReplicas)
		w.strayReplicas = b.AppendOnline(w.strayReplicas, g, row)
		if p := w.cheapest(w.strayReplicas[from:]); p&inUse != 0 || p >= unusable {
			w.owners = append(w.owners, w.send(p, 1))
			w.strayReplicas = w.strayReplicas[:from]
			continue
		}
		w.strays = append(w.strays, stray{len(w.owners), w.strayReplicas[from:]})
		w.owners = append(w.owners, toNoReplica) // until it is placed
		if len(w.strays) == cover.MostNeeds {
			w.placeStrays()
		}
	}
}

// homesNeeded returns servers of which a homed group needs one: those that have all of
// it, or failing that, all of its homes.
func (w *workspace) homesNeeded(b *placement.Batch, g placement.Group) []placement.ServerID {
	servers, holds, first := b.Homes(g)
	rows := rowset.Range(first, first+int(g.To-g.From))
	w.common = w.common[:0]
	for i, id := range servers {
		if rows.Without(holds[i]).Empty() {
			w.common = append(w.common, id)
		}
	}
	if len(w.common) == 0 {
		return servers
	}
	return w.common
}

// dealSubsets moves a homed group's values, which are in rows by their row, to their servers'
// places. It returns those that go each to its own owner, in order, in the memory of strays, which is empty.
func dealSubsets[T any](placed []T, servers []server, rows *[rowset.Size]T, subsets []subset, strays []T) []T {
	// The first subset has nearly every row. So as many rows as it has are copied as a
	// block, and its later rows fill the holes that the other subsets leave in that.
	first, end := int(subsets[0].first), int(subsets[0].first)
	var block []T
	var later rowset.Set
	if main := &subsets[0]; main.to != toEach {
		s, n := &servers[main.to], main.rows.Len()
		block, end = placed[s.next:][:n], first+n
		s.next += int32(n)
		copy(block, rows[first:])
		later, subsets = main.rows.Without(rowset.Below(end)), subsets[1:]
	}
	var row, filler int
	for i := range subsets {
		left := subsets[i].rows
		var dst []T
		if n := left.Len(); subsets[i].to == toEach {
			strays = slices.Grow(strays, n)[:n]
			dst = strays
		} else {
			s := &servers[subsets[i].to]
			dst = placed[s.next:][:n]
			s.next += int32(n)
		}
		for at := range dst {
			row, left = left.Pop()
			dst[at] = rows[row]
			if row < end {
				filler, later = later.Pop()
				block[row-first] = rows[filler]
			}
		}
	}
	return strays
}
