package scatter

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

// A streamed Run holds its whole plan back, and asks for a piece of it whenever its caller has room.
// Each piece is a root of the forest, so it is hedged and retried like any request. Its results
// are handed over only once it has settled, after which no race can take them back.
//
//	unasked ─ Release ─▶ under way ─ settles ─▶ Take ─▶ the caller's ─ all passed on ─▶ End
//	   ▲                   │    ▲                           │
//	   └───── PutBack ─────┘    └────────── Lost ───────────┘
//
// The timeout is each piece's own. The Run ends at the first piece that cannot be covered.
type stream struct {
	unasked []int    // held roots, in the order of their turns
	pieces  []piece  // under way, oldest first
	settled []int    // calls whose results have yet to be taken
	paused  []paused // calls that wait for room on a full server
	began   bool     // a result has been handed over, so the query cannot begin again
}

type piece struct {
	root int
	due  time.Time
}

const (
	// piecesAServer is how many of a stream's pieces one server has at a time.
	piecesAServer = 4
	// putBackIn is what a piece is cut into when it is put back.
	putBackIn = 4
)

// holdAll follows a stream's first plan. One root more counts as open until End, since a result can be lost until then.
func (r *Run[R]) holdAll() {
	for i := range r.tree.calls {
		r.tree.calls[i].state = held
		r.stream.unasked = append(r.stream.unasked, i)
	}
	r.tree.open++
}

// Release has a stream ask one more server for up to so many segments, or for all its share of
// a strict table. It returns false if none is left, or their servers have enough to do.
//
// Internal use only, as are the other methods for streams.
func (r *Run[R]) Release(now time.Time, segments int) bool {
	s := &r.stream
	at := slices.IndexFunc(s.unasked, func(i int) bool { return r.piecesOn(r.tree.calls[i].server) < piecesAServer })
	if r.phase != scattering || at < 0 {
		return false
	}
	rest := s.unasked[at]
	s.unasked = slices.Delete(s.unasked, at, at+1)
	from := r.tree.calls[rest]
	if r.parts[from.part].strict || segments >= len(from.ids) {
		segments = len(from.ids)
		r.tree.calls[rest].state = dropped
		r.tree.open--
	} else {
		s.unasked = append(s.unasked, rest)
	}
	r.tree.calls[rest].ids = from.ids[segments:]

	root := r.addRoot(&from, from.ids[:segments:segments], queued)
	r.table.Earn(1, r.c.hedgeShare)
	r.open(now, root)
	// The plan may be minutes old. Each piece would otherwise find out for itself that its server has failed since.
	r.prices.now = r.c.instant(now)
	sound := func(a plan.Assignment) bool { return !r.prices.resting(a.Server) }
	if r.prices.resting(from.server) && r.placeAll(now, r.tree.calls[root].ids, r.excluded) && slices.ContainsFunc(r.Scratch.Assignments, sound) {
		r.move(root, First)
	}
	return true
}

func (r *Run[R]) piecesOn(server placement.ServerID) (n int) {
	for _, p := range r.stream.pieces {
		if r.tree.calls[p.root].server == server {
			n++
		}
	}
	return n
}

func (r *Run[R]) addRoot(like *call[R], ids []placement.SegmentID, state callState) int {
	i := r.tree.add(none, First, like.server, ids)
	r.tree.calls[i].part, r.tree.calls[i].state = like.part, state
	return i
}

func (r *Run[R]) timeout() time.Duration { return cmp.Or(r.query.Timeout, r.c.cfg.Timeout) }

// open starts a piece's clock.
func (r *Run[R]) open(now time.Time, root int) {
	r.stream.pieces = append(r.stream.pieces, piece{root, now.Add(r.timeout())})
	r.followOldest(now)
}

// followOldest makes the oldest piece's deadline the Run's. With none under way, only the caller is awaited.
func (r *Run[R]) followOldest(now time.Time) {
	const never = 100 * 365 * 24 * time.Hour
	r.deadline = now.Add(never)
	if len(r.stream.pieces) > 0 {
		r.deadline = r.stream.pieces[0].due
	}
	r.planned = r.deadline.Add(-r.timeout())
	r.wakeBy(r.deadline)
}

// firstLive returns a call before which none is awaited, so that a long stream's Tick takes no longer than a short one's.
func (r *Run[R]) firstLive() int {
	if !r.query.Stream {
		return 0
	}
	first := len(r.tree.calls)
	for _, p := range r.stream.pieces {
		first = min(first, p.root)
	}
	return first
}

// settlePieces follows any change of coverage in a stream.
func (r *Run[R]) settlePieces(now time.Time) {
	s := &r.stream
	if r.tree.short > 0 {
		r.giveUp(0)
		return
	}
	s.pieces = slices.DeleteFunc(s.pieces, func(p piece) bool {
		if r.tree.calls[p.root].covered == open {
			return false
		}
		r.collect(p.root)
		return true
	})
	r.followOldest(now)
}

func (r *Run[R]) collect(i int) {
	c := &r.tree.calls[i]
	if c.state == replied && !c.final {
		c.final = true
		r.stream.began = true
		r.stream.settled = append(r.stream.settled, i)
	}
	for j := c.child; j != none; j = r.tree.calls[j].sibling {
		r.collect(j)
	}
}

// giveUp drops all that is open but so many of the oldest pieces. The Outcome then names as missing only what ended the stream.
func (r *Run[R]) giveUp(oldest int) {
	s := &r.stream
	roots := s.unasked
	for _, p := range s.pieces[oldest:] {
		roots = append(roots, p.root)
	}
	for _, i := range roots {
		if r.tree.calls[i].covered == open {
			r.tree.calls[i].state = dropped
			r.tree.dropChildren(i)
		}
	}
	r.tree.open = oldest
	s.unasked, s.pieces, s.settled = nil, nil, nil
}

// timeOut ends a Run whose deadline has passed.
func (r *Run[R]) timeOut() {
	r.phase = done
	if len(r.stream.pieces) > 0 {
		r.giveUp(1)
	}
}

// Pieces counts a stream's pieces that are under way.
func (r *Run[R]) Pieces() int { return len(r.stream.pieces) }

// Take returns a stream's next result, if one is ready. No other covers any of its segments, unless it is Lost.
func (r *Run[R]) Take() (result R, ok bool) {
	s := &r.stream
	if r.phase != scattering || len(s.settled) == 0 {
		return result, false
	}
	result = r.tree.calls[s.settled[0]].result
	s.settled = s.settled[1:]
	return result, true
}

// MayCount reports whether a request's result is awaited, or has come and has not been dropped.
func (r *Run[R]) MayCount(t Ticket) bool {
	i := t - r.base
	return r.Awaits(t) || r.phase == scattering && i < Ticket(len(r.tree.calls)) && r.tree.calls[i].state == replied
}

// Divisible reports whether a request that is awaited could be asked as smaller ones.
func (r *Run[R]) Divisible(t Ticket) bool {
	i, ok := r.awaited(t)
	return ok && len(r.tree.calls[i].ids) > 1 && !r.parts[r.tree.calls[i].part].strict
}

// PutBack withdraws a stream's request whose result is too large, with all that races it. Later pieces ask again, for fewer segments if they can.
func (r *Run[R]) PutBack(now time.Time, t Ticket) {
	top, ok := r.awaited(t)
	if !ok {
		return
	}
	// Above a result that was lost there may be others that the caller has passed on.
	for parent := r.tree.calls[top].parent; parent != none && !r.tree.calls[parent].final; parent = r.tree.calls[top].parent {
		top = parent
	}
	r.tree.dropChildren(top)
	r.tree.calls[top].state = dropped
	c := r.tree.calls[top]
	size := len(c.ids)
	if !r.parts[c.part].strict {
		size = (size-1)/putBackIn + 1
	}
	for ids := range slices.Chunk(c.ids, size) {
		r.stream.unasked = append(r.stream.unasked, r.addRoot(&c, ids, held))
	}
	r.settle(now, top)
}

// Lost takes back a result that the caller has taken and cannot get the whole of. Other replicas are asked for its segments.
func (r *Run[R]) Lost(now time.Time, t Ticket) {
	i := int(t - r.base)
	if !r.MayCount(t) || !r.tree.calls[i].final {
		return
	}
	// What the reply lacked is its children's, whose results stand.
	c, lacked := &r.tree.calls[i], map[placement.SegmentID]bool{}
	for j := c.child; j != none; j = r.tree.calls[j].sibling {
		r.addIDs(j, lacked)
	}
	c.ids = slices.DeleteFunc(slices.Clone(r.kept.Unpack(c.ids)), func(id placement.SegmentID) bool { return lacked[id] })
	c.state, c.spread = sent, false
	for ; i != none && r.tree.calls[i].covered != open; i = r.tree.calls[i].parent {
		// Servers that were outrun, or that failed as long ago as the result was made, may be asked again.
		if !r.tree.calls[i].final {
			r.tree.calls[i].state = moved
		}
		r.tree.calls[i].covered = open
		if r.tree.calls[i].parent == none {
			r.tree.open++
			r.open(now, i)
		}
	}
	r.Broke(now, t)
}

// addIDs adds those of call i and its descendants, which a call that was lost has more of.
func (r *Run[R]) addIDs(i int, to map[placement.SegmentID]bool) {
	for _, id := range r.kept.Unpack(r.tree.calls[i].ids) {
		to[id] = true
	}
	for j := r.tree.calls[i].child; j != none; j = r.tree.calls[j].sibling {
		r.addIDs(j, to)
	}
}

// Replaces reports whether a result that has been taken is for segments of one that was lost.
func (r *Run[R]) Replaces(t, lost Ticket) bool {
	return r.MayCount(t) && r.tree.hasAncestor(int(t-r.base), func(c *call[R]) bool { return c == &r.tree.calls[lost-r.base] })
}

// End says that every result taken has been passed on. The stream is Done if it has no more.
func (r *Run[R]) End() {
	if r.phase == scattering && r.tree.open == 1 && len(r.stream.settled) == 0 {
		r.tree.open = 0
		r.phase = done
	}
}
