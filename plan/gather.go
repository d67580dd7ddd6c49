package plan

import (
	"slices"

	"github.com/tidemark/tidemark/placement"
)

// gatherStep is how many ids gather writes between yields.
const gatherStep = 1 << 15

// gather turns spans into assignments. Loads are known by now, so ids go from
// the snapshot straight to their places.
func (w *workspace) gather(out *Plan, yield func()) {
	out.Matched, out.RuledOut, out.Strict = w.batch.Len(), w.batch.RuledOut(), w.strict
	w.ids = slices.Grow(w.ids[:0], out.Matched)[:out.Matched]
	packs := w.packs && out.Matched >= leastPacked
	// A plan of few, large spans leaves nearly all of them packed, and writes little.
	if !packs || len(w.spans)+len(w.subsets) > out.Matched/64 {
		warm(w.ids, yield)
	}
	// Which servers were chosen is a coin toss, so they are sifted with no branch.
	asked, n, servers := slices.Grow(out.Assignments, len(w.met))[:len(w.met)], 0, w.servers
	for _, id := range w.met {
		asked[n].Server = id
		n += int(uint32(-servers[id].load) >> 31)
	}
	out.Assignments = asked[:n]
	next := int32(0)
	for i := range out.Assignments {
		s := &servers[asked[i].Server]
		s.next, next = next, next+s.load
		asked[i].IDs = w.ids[s.next:next:next]
	}
	w.assigned = int(next)
	from, due, owners, subsets := int32(0), int32(gatherStep), w.owners, w.subsets
	for _, p := range w.spans {
		n := p.end - from
		switch {
		case p.to >= 0:
			s := &w.servers[p.to]
			if !packs || !w.leavePacked(p.to, from, n) {
				w.batch.CopyIDs(w.ids[s.next:][:n], int(from))
			}
			s.next += n
		case p.to == toSubsets:
			own := subsets[:1+subsets[0].more]
			subsets = subsets[len(own):]
			w.batch.CopyIDs(w.rows[own[0].first:][:n], int(from))
			w.loose = dealSubsets(w.ids, w.servers, &w.rows, own, w.loose[:0])
			w.deal(out, w.loose, owners[:len(w.loose)])
			owners = owners[len(w.loose):]
		default:
			w.loose = slices.Grow(w.loose[:0], int(n))[:n]
			w.batch.CopyIDs(w.loose, int(from))
			if p.to == toEach {
				w.deal(out, w.loose, owners[:n])
				owners = owners[n:]
			} else {
				out.miss(p.to, w.loose...)
			}
		}
		from = p.end
		if from >= due {
			due += gatherStep
			yield()
		}
	}
	if packs {
		w.sortStretches(out.Assignments)
	}
}

// warm brings the ids of a large plan into the cache, if they fit. Writes that hop
// between servers would each wait for their line's old content; clearing reads none.
func warm(ids []placement.SegmentID, yield func()) {
	if len(ids) < gatherStep || len(ids) > 32*gatherStep {
		return
	}
	for part := range slices.Chunk(ids, 4*gatherStep) {
		clear(part)
		yield()
	}
}

// deal gives each of ids to its owner.
func (w *workspace) deal(out *Plan, ids []placement.SegmentID, owners []int32) {
	servers, placed, failed := w.servers, w.ids, false
	ids = ids[:len(owners)]
	for i, to := range owners {
		if to < 0 {
			failed = true
			continue
		}
		s := &servers[to]
		placed[s.next] = ids[i]
		s.next++
	}
	for i := 0; failed && i < len(owners); i++ {
		if owners[i] < 0 {
			out.miss(owners[i], ids[i])
		}
	}
}

func (p *Plan) miss(why int32, ids ...placement.SegmentID) {
	for _, id := range ids {
		p.Missing = append(p.Missing, Missing{id, reasons[^why]})
	}
}
