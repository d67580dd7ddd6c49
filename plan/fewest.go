package plan

import (
	"slices"

	"github.com/tidemark/tidemark/internal/query/cover"
	"github.com/tidemark/tidemark/placement"
)

// To open a server is to make it cheap, so that choose then spreads the segments
// over just the servers opened.

// openFewest opens few servers that between them have the batch's first groups.
func (w *workspace) openFewest(b *placement.Batch) {
	needs, mixed := 0, true
	for _, g := range b.Groups {
		if needs++; g.Mixed() {
			needs += int(g.To-g.From) - 1
		} else {
			mixed = false
		}
	}
	if needs < 2 || mixed && needs >= enoughSole && w.openSole(b) >= enoughSole {
		return
	}
	w.search.Begin(needs, w.snapshot.NextServerID())
	var previous []placement.ServerID
	for i, g := range b.Groups {
		var replicas []placement.ServerID
		var width int
		switch {
		case g.Mixed():
			replicas, width = b.EachOnline(g)
			previous = nil
		case g.Homed():
			// A partition's leaves have much the same homes, so one speaks for them all.
			if i > 0 && b.Groups[i-1].Partition == g.Partition && b.Groups[i-1].Homed() {
				continue
			}
			replicas = w.homesNeeded(b, g)
			previous, width = nil, len(replicas)
		case slices.Equal(b.Online(g), previous):
			continue
		default:
			replicas = b.Online(g)
			previous, width = replicas, len(replicas)
		}
		if !w.search.Add(replicas, width) {
			break
		}
	}
	w.openPicked()
}

// enoughSole servers that must be asked have most other segments between them.
// It is then less work to search among only the rest.
const enoughSole = 20

// openSole opens each server that has a segment's only replica, and counts them.
// It gives up if the first few dozen segments show none.
func (w *workspace) openSole(b *placement.Batch) (opened int) {
	for _, g := range b.Groups {
		if opened == 0 && g.From >= 32 {
			break
		}
		replicas, width := b.EachOnline(g)
		for at, second := 0, min(1, width-1); at < len(replicas); at += width {
			if id := replicas[at]; id == replicas[at+second] {
				if p := w.priceOf(id); p&inUse == 0 && w.send(p, 0) >= 0 {
					opened++
				}
			}
		}
	}
	return opened
}

func (w *workspace) openPicked() {
	if !w.search.Overlaps() {
		return
	}
	listed := w.search.Servers()
	w.terms = slices.Grow(w.terms[:0], len(listed))[:len(listed)]
	least, most := float32(Avoid), float32(0)
	for i, id := range listed {
		s := &w.servers[id]
		if s.price == 0 {
			w.meet(id)
		}
		if w.terms[i] = (cover.Terms{Rank: uint32(s.price.rank() - rankUp), Cost: s.cost}); s.price >= unusable {
			w.terms[i].Rank = cover.Unusable
		} else if s.price.rank() == rankUp {
			least, most = min(least, s.cost), max(most, s.cost)
		}
	}
	if most/dearServer > least && unevenlyCopied(&w.batch) {
		w.handicapDear(listed)
	}
	for _, id := range w.search.Pick(w.terms, uint64(w.random())) {
		w.servers[id].charge(0)
	}
}

// A server is dear if it costs over dearServer times the usual one. Another replica then takes
// its segments, at the price of one more request, if that is cheaper by cheaperBy.
const dearServer, cheaperBy = 4, 5

// unevenlyCopied reports whether some of a batch's segments have more replicas than others.
func unevenlyCopied(b *placement.Batch) bool {
	usual := 0
	for _, g := range b.Groups {
		width := usual
		if g.Mixed() {
			var replicas []placement.ServerID
			replicas, width = b.EachOnline(g)
			// A row with fewer is padded with its first.
			for at := 0; at < len(replicas) && width > 1; at += width {
				if replicas[at] == replicas[at+width-1] {
					return true
				}
			}
		} else if !g.Homed() {
			width = len(b.Online(g))
		}
		if usual != 0 && width != usual {
			return true
		}
		usual = width
	}
	return false
}

// handicapDear keeps dear servers from becoming cheap once they are open. One may have to be asked for a
// new segment that lacks its neighbours' extra replicas. It would then be given the neighbours too,
// by every query, and fill up beside idle servers. See journal/hot-servers.md.
func (w *workspace) handicapDear(ids []placement.ServerID) {
	// The harmonic mean is high in a busy fleet, which cannot afford more requests, and a few full servers barely move it.
	var count, inverses float32
	for _, id := range ids {
		if s := &w.servers[id]; s.price.rank() == rankUp {
			count++
			inverses += 1 / s.cost
		}
	}
	for _, id := range ids {
		if s := &w.servers[id]; s.cost*inverses > dearServer*count {
			s.handicap = int32(w.spill / cheaperBy)
		}
	}
}

// A stray is a segment of a mixed group whose best replicas are not yet open.
type stray struct {
	owner    int // its place in workspace.owners
	replicas []placement.ServerID
}

// placeStrays opens few more servers for the strays, and gives each its owner.
func (w *workspace) placeStrays() {
	if len(w.strays) > 1 {
		w.search.Begin(len(w.strays), w.snapshot.NextServerID())
		for _, s := range w.strays {
			w.search.Add(s.replicas, len(s.replicas))
		}
		w.openPicked()
	}
	for _, s := range w.strays {
		w.owners[s.owner] = w.send(w.cheapest(s.replicas), 1)
	}
	w.strays, w.strayReplicas = w.strays[:0], w.strayReplicas[:0]
}
