package placement

import (
	"math/rand/v2"
	"slices"
)

// A fragment is a memo, on a branch over leaves, of one replica for each of its
// rows. Without replica groups every row is a group of its own, and choosing
// for each is most of the cost of a large plan. A fragment holds only an order
// of the rows, two bytes each, so it needs no budget beyond the table's size.
type fragment struct {
	leaves  []*leaf
	servers []ServerID // none if the rows are better left in their own groups
	ends    []int32    // servers[i] has the rows order[ends[i-1]:ends[i]]
	order   []uint16   // kid<<8 | row
	// shunned were passed over as not willing. If one comes back, the fragment
	// is made again, or that server would never get its share.
	shunned []ServerID
}

const (
	fragmentRadix = 1 << 8 // bounds the rows of a leaf
	// leastFragment rows are where a search for few servers has stopped paying.
	leastFragment = 1024
	// fragmentShare is how many rows a server gets before others are brought in.
	fragmentShare = 64
)

// fragmentOf returns a fragment of n, a branch over leaves, if the caller allows
// one and it is worth having.
func (s *scan) fragmentOf(n *branch) *fragment {
	if s.Willing == nil || s.byID {
		return nil
	}
	f := n.fragment.Load()
	if f == nil || slices.ContainsFunc(f.shunned, s.Willing) || slices.ContainsFunc(f.servers, func(id ServerID) bool { return !s.Willing(id) }) {
		f = newFragment(n, s.Willing)
		n.fragment.Store(f)
	}
	if len(f.servers) == 0 {
		return nil
	}
	return f
}

// newFragment gives each row to a willing replica: the least loaded of those
// already in use, or else, or if that has its share, a new one at random.
func newFragment(n *branch, willing func(ServerID) bool) *fragment {
	counters.fragments.Add(1)
	if !slices.ContainsFunc(n.leaves, func(kid *leaf) bool { return kid.layout().variety() >= varietyMixed }) {
		return &fragment{}
	}
	rows := 0
	for _, l := range n.leaves {
		if rows += int(l.n); l.n > fragmentRadix {
			return &fragment{}
		}
	}
	if rows < leastFragment {
		return &fragment{}
	}
	f, chosen, groups := &fragment{leaves: n.leaves}, make([]ServerID, 0, rows), 0
	var b Batch
	var loads []int32 // by server; -1 if it is not willing
	for _, l := range n.leaves {
		b.advance()
		b.addRuns(Group{To: l.n}, l, 0)
		for _, g := range b.Groups {
			for _, id := range b.Online(g) {
				if int(id) >= len(loads) {
					loads = append(loads, make([]int32, int(id)+1-len(loads))...)
				}
				if loads[id] == 0 && !willing(id) {
					loads[id], f.shunned = -1, append(f.shunned, id)
				}
			}
			id, ok := f.pick(b.Online(g), loads)
			if !ok {
				return &fragment{shunned: slices.Clone(b.Online(g))}
			}
			for loads[id] += g.To - g.From; g.From < g.To; g.From++ {
				chosen = append(chosen, id)
			}
		}
		groups += len(b.Groups)
	}
	if groups < rows/4 {
		return &fragment{}
	}
	f.ends, f.order = make([]int32, len(f.servers)), make([]uint16, rows)
	next := int32(0)
	for i, id := range f.servers {
		loads[id], next = next, next+loads[id]
		f.ends[i] = next
	}
	for kid, l := range n.leaves {
		for row, id := range chosen[:l.n] {
			f.order[loads[id]] = uint16(kid*fragmentRadix + row)
			loads[id]++
		}
		chosen = chosen[l.n:]
	}
	return f
}

func (f *fragment) pick(replicas []ServerID, loads []int32) (best ServerID, ok bool) {
	for _, id := range replicas {
		if loads[id] > 0 && (!ok || loads[id] < loads[best]) {
			best, ok = id, true
		}
	}
	if ok && loads[best] < fragmentShare || len(replicas) == 0 {
		return best, ok
	}
	for i, first := 0, rand.IntN(len(replicas)); i < len(replicas); i++ {
		if id := replicas[(first+i)%len(replicas)]; loads[id] == 0 {
			f.servers = append(f.servers, id)
			return id, true
		}
	}
	return best, ok
}

func (b *Batch) addFragment(f *fragment) {
	from := b.addRun(run{fragment: f}, len(f.order))
	start := from
	for i, end := range f.ends {
		b.Groups = append(b.Groups, Group{start, from + end, NoPartition, rangeOf(len(b.servers)+i, 1, 0)})
		start = from + end
	}
	b.servers, b.last = append(b.servers, f.servers...), nil
}

// copyFragment fills dst with the ids of f, from the given place in its order.
func (b *Batch) copyFragment(dst []SegmentID, f *fragment, from int) {
	if b.unpackedOf != f {
		b.unpacked, b.unpackedOf = resize(b.unpacked, len(f.leaves)*fragmentRadix), f
		for _, l := range f.leaves {
			l.touchIDs(0, int(l.n))
		}
		for i, l := range f.leaves {
			l.column(colID).unpack(b.unpacked[i*fragmentRadix:][:l.n], 0)
		}
	}
	unpacked := b.unpacked
	for i, at := range f.order[from:][:len(dst)] {
		dst[i] = unpacked[at]
	}
}
