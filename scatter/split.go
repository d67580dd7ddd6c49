package scatter

import (
	"slices"
	"time"

	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

// A request takes one worker, so a large one is cut into pieces. Only a few go to each
// server at once, and the rest are held here until a reply makes room:
//
//	A: ▓▓▓ ▓▓▓ ▓▓▓ ▓▓▓   held: ▓▓▓ ▓▓▓ ▓▓▓ ▓▓▓ ▓▓▓
//	B: ▓▓▓ ▓▓▓ ▓▓▓ ▓▓▓◀── the next goes to whichever replica has room first
//
// So fast replicas take more with no estimate of their speed, small queries find a
// worker between the pieces, and a hedge repeats one piece and not the whole.
const (
	// Each move plans again, at a cost that follows the query's matches. Past mostMovable
	// matches nothing moves, and an assignment has at most fewPieces.
	mostMovable = 12_000
	// fewPieces is also what a request is cut into while it runs, unless its timeout needs more.
	fewPieces = 8
	// farSlower is how many times their estimate pieces must take to call a split into doubt.
	farSlower = 8
	// A piece is at least its server's wait over queueRatio, up to mostGrowth times its usual size.
	// Other tables' requests wait for such pieces to end.
	queueRatio, mostGrowth = 4, 2
)

// assign queues a plan's requests under parent, and counts them.
func (r *Run[R]) assign(parent int, kind Kind, p *plan.Plan) int {
	before, kept := len(r.tree.calls), r.kept.Add(p)
	most := 0
	for _, a := range p.Assignments {
		most = max(most, len(a.IDs))
	}
	for _, a := range p.Assignments {
		ids := slices.Clip(kept[:len(a.IDs)])
		kept = kept[len(ids):]
		pieces, worth := 1, 1
		if !p.Strict {
			if parent == none {
				worth = r.worth(a.Server, ids)
			}
			pieces = max((len(ids)-1)/r.c.cfg.MaxSegments+1, worth)
		}
		if size := len(ids) / pieces; pieces == worth && r.mayDouble(a.Server, size, pieces) {
			r.double = double{call: len(r.tree.calls), sent: true}
			r.cut(parent, kind, a.Server, ids[:2*size], 1, true)
			r.cut(parent, kind, a.Server, ids[2*size:3*size], 1, true)
			ids, pieces = ids[3*size:], pieces-3
		}
		r.cut(parent, kind, a.Server, ids, pieces, worth > 1)
		if parent == none && pieces == 1 {
			r.tree.calls[len(r.tree.calls)-1].misleads = r.prices.cost.Misleads(len(ids), most)
		}
	}
	return len(r.tree.calls) - before
}

// cut adds ids under parent in so many pieces.
func (r *Run[R]) cut(parent int, kind Kind, server placement.ServerID, ids []placement.SegmentID, pieces int, hold bool) {
	for ; pieces > 0; pieces-- {
		n := (len(ids)-1)/pieces + 1
		i := r.tree.add(parent, kind, server, ids[:n:n])
		ids = ids[n:]
		if hold {
			r.tree.calls[i].state = held
			r.held = append(r.held, i)
		}
	}
}

// worth says into how many pieces to cut a server's assignment, and queues a probe if one is due.
func (r *Run[R]) worth(server placement.ServerID, ids []placement.SegmentID) (pieces int) {
	tuning, cost, n := r.c.tuning, &r.prices.cost, len(ids)
	request, segment := cost.ForCutting()
	work := float32(n) * segment
	// Each piece is another reply to wait for, and a held one waits for a whole round trip first.
	piece := max(tuning.Piece*request, float32(tuning.LeastPiece), float32(r.c.tables.Trip()))
	// A probe goes by the whole time. Too high a fixed cost would otherwise hide the probe that corrects it.
	if cost.Request+work >= 1.5*float32(tuning.LeastPiece) && cost.WantsProbe() && r.mayProbe(n) {
		r.sendProbe(server, ids, 0)
	}
	if work < 1.5*piece && cost.Request+work < float32(silence) {
		return 1
	}
	// If each piece took as long as the whole, a cut on a guess would multiply both the work and the wait.
	if !cost.Proven {
		return 1
	}
	// Behind a long queue, short pieces save little time, and add work just where there is too much.
	piece = min(max(piece+r.commonWait(server), r.prices.outlook(server).Wait/queueRatio), mostGrowth*piece)
	return max(int(min(work/piece+0.5, float32(min(r.mostPieces(), cost.MostPieces(n))))), 1)
}

// mostPieces bounds the pieces of one assignment.
func (r *Run[R]) mostPieces() int {
	// Of servers that report nothing, it is not known how many requests they can run at once.
	if !r.c.reported.Load() {
		return 1
	}
	most := min(r.c.tuning.Pieces, r.mostResults())
	if r.matched > mostMovable {
		return min(most, fewPieces)
	}
	return most
}

// release sends the held pieces that there is room for, to their own servers or to other replicas.
func (r *Run[R]) release(now time.Time) {
	r.releaseCrowded(now)
	if len(r.held) == 0 {
		return
	}
	p := &r.prices
	p.now = r.c.instant(now)
	defer clear(p.running)
	r.atOnce = 0
	// A request that hedges are racing still counts, so that a stalled server is given no more.
	for i := range r.tree.calls {
		c := &r.tree.calls[i]
		if c.state == queued || c.state == sent {
			r.countRunning(c.server)
		}
		// A rest runs out by the clock, and a silent server would then pass for one that is only full.
		if c.state == sent && c.spread && min(now.Sub(c.sentAt), r.quiet(now, c.server)) >= silence {
			r.c.servers.Of(c.server).Failed(p.now)
		}
	}
	// No event marks the end of a rest, and no reply may be due.
	r.wakeBy(now.Add(silence))
	r.held = slices.DeleteFunc(r.held, func(i int) bool {
		c := &r.tree.calls[i]
		if p.resting(c.server) || !p.hasRoom(c.server) && !r.shortOfTime(c) {
			return false
		}
		c.state, r.unsent = queued, min(r.unsent, i)
		r.countRunning(c.server)
		return true
	})
	var stuck *call[R] // found no room elsewhere, and nor would its server's other pieces
	for at, i := range slices.Backward(r.held) {
		if c := &r.tree.calls[i]; (stuck == nil || stuck.server != c.server) && r.placeElsewhere(now, i) {
			r.held = slices.Delete(r.held, at, at+1)
		} else if !p.resting(c.server) { // Another piece of a resting server's may have a sound replica.
			stuck = c
		}
	}
}

func (r *Run[R]) countRunning(server placement.ServerID) {
	r.prices.running[server]++
	r.atOnce++
}

// placeElsewhere gives held piece i to other replicas, if those have room for it. A server that
// rests may never make room, so any sound replica takes its pieces at once.
func (r *Run[R]) placeElsewhere(now time.Time, i int) bool {
	c, p, elsewhere := &r.tree.calls[i], &r.prices, r.Scratch
	fleeing := p.resting(c.server)
	if r.matched > mostMovable && !fleeing || !r.placeAll(now, c.ids, r.excluded) {
		return false
	}
	// The replica that takes most of it must have room. A few strays need not.
	most := slices.MaxFunc(elsewhere.Assignments, func(a, b plan.Assignment) int { return len(a.IDs) - len(b.IDs) }).Server
	// Even a few of its segments are worth saving from a server that may never answer.
	saves := fleeing && slices.ContainsFunc(elsewhere.Assignments, func(a plan.Assignment) bool { return !p.resting(a.Server) })
	if !saves && (!fleeing && r.multipliesResults(elsewhere) || !p.hasRoom(most)) {
		return false
	}
	for _, a := range elsewhere.Assignments {
		r.countRunning(a.Server)
	}
	r.move(i, First)
	return true
}

// shortOfTime reports whether more pieces must be under way at once, for the held ones to
// finish in half the time left. Each round of them pays for a queue and a round trip again.
func (r *Run[R]) shortOfTime(piece *call[R]) bool {
	p := &r.prices
	round := p.finish(piece.server, len(piece.ids)) + float32(r.c.tables.Transit())
	rounds := max(float32(len(r.held))/float32(r.atOnce), 1)
	return 2*rounds*round > float32(r.c.instant(r.deadline)-p.now)
}

// splitInVain reports whether the pieces are taking so much longer than expected that the
// held ones cannot finish in time. That is most likely a cost which every request of this
// query has, however few its segments.
func (r *Run[R]) splitInVain(now time.Time) bool {
	if len(r.held) == 0 || r.took <= farSlower*r.expected {
		return false
	}
	round := r.took / r.expected * r.prices.cost.Of(float32(len(r.tree.calls[r.held[0]].ids)))
	left := float32(r.deadline.Sub(now))
	return round < left && float32(len(r.held))*round > float32(r.atOnce)*left
}

// joinHeld sends the held pieces in as few requests as it can. The other pieces, and their replies, stay as they are.
func (r *Run[R]) joinHeld() {
	type origin struct {
		parent int
		part   uint8
		server placement.ServerID
	}
	joined := map[origin]*call[R]{}
	for _, i := range r.held {
		c := &r.tree.calls[i]
		from := origin{c.parent, c.part, c.server}
		if first := joined[from]; first != nil && len(first.ids)+len(c.ids) <= r.c.cfg.MaxSegments {
			first.ids = append(first.ids, r.kept.Unpack(c.ids)...)
			c.state = dropped
			r.tree.settle(i, nil) // It can outrun no parent, since first is open.
			continue
		}
		c.ids = slices.Clone(r.kept.Unpack(c.ids))
		c.state, c.joined = queued, true
		r.unsent = min(r.unsent, i)
		joined[from] = c
	}
	r.held = r.held[:0]
}
