package plan

import (
	"slices"

	"github.com/tidemark/tidemark/internal/query/cover"
	"github.com/tidemark/tidemark/placement"
)

// choose picks a server for each match of the batch.
func (w *workspace) choose(b *placement.Batch) {
	if w.strict {
		w.chooseStrictly(b)
		return
	}
	if w.stable {
		w.chooseStably(b)
		return
	}
	if !w.balanced && len(w.spans) == 0 {
		w.openFewest(b)
	}
	for _, g := range b.Groups {
		switch {
		case g.Mixed():
			w.chooseEach(b, g)
		case g.Homed():
			w.chooseHomes(b, g)
		case w.balanced:
			w.spread(b.Online(g), g)
		default:
			w.spans = append(w.spans, span{g.To, w.send(w.cheapest(b.Online(g)), g.To-g.From)})
		}
	}
	w.placeStrays()
}

// chooseEach picks an owner for each segment of a mixed group.
//
// Charging a server for each segment would make every choice wait for the last
// one's result. So a hand of segments is chosen at fixed prices and then charged.
func (w *workspace) chooseEach(b *placement.Batch, g placement.Group) {
	replicas, width := b.EachOnline(g)
	at, end := len(w.owners), len(w.owners)+int(g.To-g.From)
	w.spans, w.owners = append(w.spans, span{g.To, toEach}), slices.Grow(w.owners, end-at)[:end]
	for servers := w.servers; at < end; {
		if !w.balanced {
			hand := w.owners[at:min(at+32, end)]
			n := chooseOpen(hand, replicas, width, servers)
			for _, to := range hand[:n] {
				servers[to].charge(1)
			}
			if at, replicas = at+n, replicas[n*width:]; n == len(hand) {
				continue
			}
		}
		if p := w.cheapest(replicas[:width]); p&inUse != 0 || p >= unusable || w.balanced {
			w.owners[at] = w.send(p, 1)
		} else if w.strays = append(w.strays, stray{at, replicas[:width]}); len(w.strays) == cover.MostNeeds {
			w.placeStrays()
		}
		at, replicas = at+1, replicas[width:]
	}
}

// chooseOpen sets owners until a segment's cheapest replica is not yet in use,
// and returns how many it set. It calls nothing, so all stays in registers.
func chooseOpen(owners []int32, replicas []placement.ServerID, width int, servers []server) int {
	if width == 3 {
		for i := range owners {
			ids := replicas[3*i : 3*i+3 : 3*i+3]
			best := min(servers[ids[0]].price, servers[ids[1]].price, servers[ids[2]].price)
			if owners[i] = int32(best.server()); best&inUse == 0 {
				return i
			}
		}
		return len(owners)
	}
	for i := range owners {
		best, ids := noReplica, replicas[i*width:(i+1)*width]
		if width < 4 {
			best = min(servers[ids[0]].price, servers[ids[width-1]].price)
		}
		for at := width - 4; width >= 4; at = max(0, at-4) { // the last four may overlap the others
			four := ids[at : at+4 : at+4]
			if best = min(best, servers[four[0]].price, servers[four[1]].price, servers[four[2]].price, servers[four[3]].price); at == 0 {
				break
			}
		}
		if owners[i] = int32(best.server()); best&inUse == 0 {
			return i
		}
	}
	return len(owners)
}

// spread deals a group out to its replicas in about four hands each.
func (w *workspace) spread(replicas []placement.ServerID, g placement.Group) {
	hand := 1 + (g.To-g.From)/int32(4*len(replicas)+1)
	for from := g.From; from < g.To; from += hand {
		n := min(hand, g.To-from)
		w.spans = append(w.spans, span{from + n, w.send(w.cheapest(replicas), n)})
	}
}

// send gives n segments to the server with the price p, if it can be used.
func (w *workspace) send(p price, n int32) (to int32) {
	if p < unusable {
		w.servers[p.server()].charge(n)
		return int32(p.server())
	}
	// The three ranks that are never chosen are in the order of their reasons.
	return toUnreachable + int32(p.rank()-rankUnusable)/(rankDown-rankNotAllowed)
}
