package balance

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/heat"
	"github.com/tidemark/tidemark/placement"
)

// A partition that queries read is *warm*. Its segments are tallied in stretches, counted
// from the newest, and each stretch has a heat:
//
//	newest │8│8│16│ 32 │  64  │   128   │     256     │     256     │ … │ oldest
//
// So heat belongs to a place. As segments arrive the stretches are cut again, and the
// first keeps its heat for whichever segments are now the newest.

// A stretch is the unit of copying. Each is as long as all the newer ones together, so hot
// ones load quickly, up to usualStretch. Far back they grow again, to stay few.
const firstStretch, usualStretch = 8, 256

// partition is a warm partition. Segments with no partition make one too.
type partition struct {
	table     *table
	number    int32
	stretches []stretch // The newest first.
	// firstLength is what the first stretch had when it was cut, and cutLength what all had.
	firstLength, cutLength int
	loading                int    // Replicas.
	spots                  []spot // The latest last.

	turn turn

	heat float64
	// rising says that the heat rests on the last second alone. doubted is how long it must
	// go without a sharp rise before one is believed again.
	rising  bool
	doubted time.Duration
	// excused is for how much longer a refusal ends no doubt, since one has.
	excused time.Duration
	// risen is for how much longer the seconds may lack a rise that has been believed.
	risen time.Duration
	// unproved is for how much longer its copies may be those of a spike: a rise from calm that the median has not followed.
	unproved time.Duration
	calm     float64
	// relieved says that some stretch's extra replicas are worth their space.
	relieved bool
	// cold is how long it has had next to no heat, and idle how long some copy has been needless.
	cold, idle time.Duration
}

// stretch is the segments from one place in a partition's order up to the stretch before it.
type stretch struct {
	from heat.Place
	amount
	extra amount // Its replicas beyond the table's target.
	freed int    // How many of those this plan gives back.
	holds []hold // By server.

	// rank is its number if spots are left out. inSpot says that it is in one.
	rank   int
	inSpot bool
	// indivisible says that only a server with all of it can take any of its work.
	indivisible bool
	warmth
	// heat is the work of the requests that reach back to it and no further.
	heat float64
	// level is how busy its servers are once its work is shared out. slope is the workers
	// that they would take on for each unit by which the level rose.
	level, slope float64
}

// warmth is what is known of the work on a stretch.
type warmth struct {
	// seconds has the work asked of it lately, and read the estimate that follows, in workers.
	seconds [heat.Kept]float32
	read    float64
}

// stretchRef names a stretch until its partition is cut again.
type stretchRef struct {
	partition *partition
	at        int
}

// hold is what one server has of a stretch.
type hold struct {
	server serverID
	// listed counts its segments, and spare those of them that have extra replicas.
	listed, spare int32
	bytes         int64 // Of those that are listed.
	// planned is listed, with what has been decided since it was counted.
	planned int32
	// flow is the stretch's work that it does, in workers.
	flow float32
	// useful says that it has most of the stretch, and is worth the space.
	useful bool
	// released says that this plan has given back what it can.
	released bool
}

func comparePlaces(a, b heat.Place) int {
	return cmp.Or(cmp.Compare(a.Start, b.Start), cmp.Compare(a.ID, b.ID))
}

func placeOf(s *placement.Segment) heat.Place {
	return heat.Place{Partition: s.Partition, Start: s.Start, ID: s.ID}
}

func (r run) place(i int) heat.Place {
	start, _ := r.batch.Span(i)
	return heat.Place{Partition: r.partition, Start: start, ID: r.batch.IDs[i]}
}

// index returns which stretch a place is in.
func (pt *partition) index(at heat.Place) int {
	i, _ := slices.BinarySearchFunc(pt.stretches, at, func(s stretch, at heat.Place) int { return comparePlaces(at, s.from) })
	return i
}

// cut divides the partition into stretches afresh.
func (pt *partition) cut() {
	t, n := pt.table, 0
	for r := range t.runsOf(pt.number, placement.Filter{}) {
		n += r.to - r.from
	}
	pt.cutLength, pt.firstLength = n, min(max(1, n/32), firstStretch)
	if t.strict {
		pt.firstLength = max(1, n) // Only a whole partition is of use.
	}
	ends := []int{pt.firstLength}
	for end := pt.firstLength; end < n; ends = append(ends, end) {
		end += min(end, max(usualStretch, end/4))
	}

	old := pt.stretches
	pt.turn.current = false
	pt.stretches, pt.loading = make([]stretch, 0, len(ends)), 0
	pt.tally(n, ends)
	pt.stretches[0].indivisible = t.strict
	pt.inherit(old)
}

// tally counts the partition's n segments into stretches, which end at the edges of spots and so far from the newest.
func (pt *partition) tally(n int, ends []int) {
	t, rank := pt.table, len(ends)-1
	pt.stretches = append(pt.stretches, stretch{from: heat.Place{Start: math.MinInt64}, rank: rank})
	s := &pt.stretches[0]
	var last heat.Place
	for r := range t.runsOf(pt.number, placement.Filter{}) {
		var some amount
		for i := r.from; i < r.to; i, n = i+1, n-1 {
			next, begins := stretch{rank: rank}, false
			if len(pt.spots) > 0 {
				next.inSpot = pt.inSpot(r.place(i))
				if s.count+some.count == 0 {
					s.inSpot = next.inSpot
				} else {
					next.from, begins = pt.edgeBetween(last, r.place(i))
				}
				last = r.place(i)
			}
			if rank > 0 && n <= ends[rank-1] {
				rank--
				next.rank = rank
				if !begins && !next.inSpot {
					next.from, begins = r.place(i), true
				}
			}
			if begins {
				pt.count(s, r.listing, some)
				pt.stretches, some = append(pt.stretches, next), amount{}
				s = &pt.stretches[len(pt.stretches)-1]
			}
			some.add(amount{1, t.size(r.batch.Size(i))})
		}
		pt.count(s, r.listing, some)
	}
	slices.Reverse(pt.stretches)
}

// inherit gives the stretches the heat of those that they replace. A spot's goes by its place, and the rest by rank.
func (pt *partition) inherit(old []stretch) {
	for _, was := range old {
		at := pt.index(was.from)
		if s := &pt.stretches[at]; !was.inSpot && (s.inSpot || s.rank != was.rank) {
			at = slices.IndexFunc(pt.stretches, func(s stretch) bool { return s.rank == was.rank && !s.inSpot })
		}
		if at < 0 {
			continue
		}
		s := &pt.stretches[at]
		s.read += was.read
		for i, work := range was.seconds {
			s.seconds[i] += work
		}
	}
}

// outgrown reports whether enough has come or gone to cut it again.
func (pt *partition) outgrown() bool {
	n := 0
	for i := range pt.stretches {
		n += pt.stretches[i].count
	}
	first := pt.stretches[0].count
	return !pt.table.strict && (first > 2*pt.firstLength || 2*first < pt.firstLength || n > pt.cutLength+pt.cutLength/4+1)
}

// count adds segments that are listed alike to a stretch, or takes them off.
func (pt *partition) count(s *stretch, l listing, segments amount) {
	if segments.count == 0 {
		return
	}
	extra := max(0, len(l.online)+len(l.offline)-pt.table.Replicas)
	s.add(segments)
	s.extra.add(segments.times(extra))
	pt.loading += segments.count * (len(l.offline) - len(l.disabled))
	for _, ids := range [...][]serverID{l.online, l.offline} {
		for _, id := range ids {
			h := s.holdOf(id)
			h.listed += int32(segments.count)
			h.bytes += segments.bytes
			h.spare += int32(segments.count * min(1, extra))
		}
	}
}

func (s *stretch) search(id serverID) (int, bool) {
	return slices.BinarySearchFunc(s.holds, id, func(h hold, id serverID) int { return int(h.server) - int(id) })
}

// holdOf makes the hold if there is none. It lasts until the next is made.
func (s *stretch) holdOf(id serverID) *hold {
	at, found := s.search(id)
	if !found {
		s.holds = slices.Insert(s.holds, at, hold{server: id})
	}
	return &s.holds[at]
}

// lacking counts the segments that a server would have to load, to have the whole stretch.
func (s *stretch) lacking(id serverID) int {
	if at, found := s.search(id); found {
		return s.count - int(s.holds[at].planned)
	}
	return s.count
}

// unlisted returns so many of the segments that a server is not listed for. Those may be far larger than the
// stretch's mean. A copy that fitted the budget only by the mean would be given back, and made again, for ever.
func (s *stretch) unlisted(id serverID, n int) amount {
	at, found := s.search(id)
	if !found {
		return s.amount
	}
	if h := &s.holds[at]; n == s.count-int(h.listed) {
		return amount{n, s.bytes - h.bytes}
	}
	return s.part(n) // This plan has already changed what it has.
}

func (s *stretch) isMostlyOn(id serverID) bool { return 2*s.lacking(id) < s.count }

// part returns so many of its segments, at their mean size.
func (s *stretch) part(n int) amount { return amount{n, s.bytes / int64(max(1, s.count)) * int64(n)} }

// runsOver yields the runs that may have segments of a stretch, the oldest first.
func (pt *partition) runsOver(at int) iter.Seq[run] {
	within := placement.Filter{Start: pt.stretches[at].from.Start, End: placement.NoEnd}
	if at > 0 && pt.stretches[at-1].from.Start < placement.NoEnd {
		within.End = pt.stretches[at-1].from.Start + 1
	}
	return pt.table.runsOf(pt.number, within)
}

// placesOf returns the places of a stretch's segments, in order.
func (pt *partition) placesOf(at int) (places []heat.Place) {
	for r := range pt.runsOver(at) {
		for i := r.from; i < r.to; i++ {
			if place := r.place(i); pt.index(place) == at {
				places = append(places, place)
			}
		}
	}
	return places
}

// segmentsOf returns the names of the segments of a stretch that pass a test, the newest first.
func (pt *partition) segmentsOf(at int, wanted func(run) bool) (refs []ref) {
	for r := range pt.runsOver(at) {
		if !wanted(r) {
			continue
		}
		for i := r.from; i < r.to; i++ {
			if pt.index(r.place(i)) == at {
				refs = append(refs, ref{pt.table.now.Name(), r.batch.Name(i)})
			}
		}
	}
	slices.Reverse(refs)
	return refs
}
