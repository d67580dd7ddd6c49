package choice

import "time"

// These bound the harm of a wrong verdict, as from a trouble in which every request took as long.
const (
	// mostTogether is the most segments that it keeps in one piece. From there on, probes and the witness correct a Cost.
	mostTogether = 32
	// verdictLasts is the queries for which it holds, unless it is borne out again.
	verdictLasts = 32
	// pairAfter is how many requests in a row must be slow. Beside quick servers, a pair misleads more than it shows.
	pairAfter = 8
	// costlyLasts is how long it is remembered that a kind's time was due to its segments.
	costlyLasts = time.Minute
)

// Timed is a request that has been answered. Its time includes Handling.
type Timed struct {
	Segments int
	Took     time.Duration
}

// verdict is how many segments have been seen to take no longer together than apart.
type verdict struct {
	together, queriesLeft int
	// ifWrong is what a segment takes if the small request's time was all due to its segments.
	ifWrong time.Duration
}

// Compare takes in two requests of one query on one server, of which large has at least twice the segments.
// Only such a pair shows what segments cost whatever the speed of the server, so it overrules the Cost's terms.
func (t *Table) Compare(kind uint64, small, large Timed) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.use(kind).verdict.compare(small, large)
}

// costly is what a segment took, when a piece of double the size last took about twice as long.
type costly struct {
	segment float32
	at      Instant
}

// CompareDouble is Compare for a piece, and one of twice its segments.
func (t *Table) CompareDouble(now Instant, kind uint64, piece Timed, double time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	own := t.use(kind)
	if double <= mostFixed || 2*double < 3*piece.Took {
		own.verdict.compare(piece, Timed{2 * piece.Segments, double})
		return
	}
	own.costly = costly{float32(min(piece.Took, double/2)) / float32(piece.Segments), now}
	// Every query makes such a pair, so chance alone would otherwise keep ever more together.
	own.verdict.together = min(own.verdict.together, piece.Segments/2)
}

// Beware makes a query's copy of a Cost as costly as its kind has lately been, if n segments would then take over
// half of the time left. Queries that differ only in their numbers are one kind, and a number may decide their cost.
func (c *Cost) Beware(now Instant, n int, left time.Duration) {
	segment := c.costly.segment
	if 2*float32(n)*segment <= float32(left) || segment <= 2*c.Segment || now-c.costly.at > costlyLasts {
		return
	}
	if 2*c.Of(c.Usual) < segment { // Whole requests are now far quicker than one segment was, so that was a trouble which has passed.
		return
	}
	c.Request, c.Segment, c.Proven, c.verdict = segment/leastFixed, segment, true, verdict{}
	c.witness.bearOut(segment)
}

func (v *verdict) compare(small, large Timed) {
	larger, longer := large.Segments/small.Segments, float32(large.Took)/float32(small.Took)
	switch {
	case large.Took <= mostFixed:
		// The witness judges these. It may also be a quick server, which says nothing of the others.
	case longer < 0.5:
		// Something held the small one up.
	case longer > farOff:
		*v = verdict{}
	case longer > min(1+float32(larger-1)/4, 2):
		v.together = min(v.together, large.Segments/2)
	default:
		// They took about as long. The more unlike their sizes, the less that can be chance, and the further it is believed.
		together := min(large.Segments*min(larger/2, 4), mostTogether)
		*v = verdict{max(v.together, together), verdictLasts, small.Took / time.Duration(small.Segments)}
	}
}

// age is told of a query. It does not wait for an answer, since a wrong verdict may keep any from coming in time.
func (v *verdict) age() {
	v.queriesLeft--
	if v.queriesLeft < 0 {
		*v = verdict{}
	}
}

// NeedsPairs reports whether pieces of n segments are too slow for the witness to judge, by the estimate and by what was last seen.
func (c *Cost) NeedsPairs(n int) bool {
	return c.slowRun >= pairAfter && c.Of(float32(n)) > float32(mostFixed)
}

// MostPieces bounds the pieces of n segments, since smaller ones would be no quicker.
func (c *Cost) MostPieces(n int) int {
	together := c.verdict.together
	if together == 0 || c.Of(float32(together)) <= float32(mostFixed) { // If the kind has become so quick, the witness judges it.
		return n
	}
	return (n-1)/together + 1
}

// Within fits a query's copy of a Cost to the time that it has. Segments of unlike costs can give a wrong verdict,
// so no more are kept together than would even then take half of that time.
func (c *Cost) Within(left time.Duration) {
	if v := &c.verdict; v.ifWrong > 0 {
		v.together = min(v.together, max(int(left/2/v.ifWrong), 1))
	}
}
