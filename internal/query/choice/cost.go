package choice

import "time"

// Handling is what any request costs besides a server's work: system calls and wake-ups
// at both ends. It is added to both sides of every comparison of times, so that
// requests of microseconds neither look free nor vary wildly.
const Handling = 100 * time.Microsecond

const (
	// leastWeight is the weight of one request in a settled Cost's means.
	leastWeight = 0.03
	// A Cost counts for no more requests than would come in this time. So what is old is only a first guess.
	fresh = time.Second
	// A request is far off if it takes over four times its estimate.
	// After farOffRun such in a row, the estimate starts afresh and does not creep.
	farOff, farOffRun = 4, 3
	// guessedRatio is how many segments cost as much as a request, until that has been
	// seen. It is low on purpose: only a query that seems worth splitting is probed.
	guessedRatio = 10
	// A request is small if the usual one has smallRatio times its segments.
	smallRatio = 4
	// After a probe, each term is at least the other over leastFixed.
	leastFixed = 8
	// A kind that has gone so many requests without a small one is due a probe.
	probeEvery = 16
)

// Surprise is about the logarithm of a ratio near 1, and never beyond -2 or 2. So
// means that move by it are not thrown by one request that takes a thousand times as long.
func Surprise(ratio float32) float32 { return 2 * (ratio - 1) / (ratio + 1) }

// Cost is what requests of some kind take an ordinary server, in nanoseconds and
// with Handling. The zero value knows nothing.
//
// Requests of one size cannot show which of the two terms their time is due to, and the
// pieces of a split are all of one size. That takes a small request: one whose time is
// mostly Request. Where the traffic has none, a probe is sent, which asks for one segment.
type Cost struct {
	Request, Segment float32
	// Usual is the mean number of segments in a request.
	Usual float32
	// Result is about the most bytes that a request has lately returned.
	Result float32
	// Proven is set once a small request has been seen, here or before it was inherited. Until then, it is
	// a mere guess that a request of fewer segments takes less time.
	Proven bool

	witness witness
	verdict verdict
	costly  costly
	slow    bool // by its last request; see slowKinds

	untilProbe uint8   // requests that may still pass without a small one
	slowRun    uint8   // requests in a row that took over mostFixed
	at         Instant // of the last request
	seen       int32
	farRun     int32 // requests in a row that were far off
	variance   variance
}

// Known reports whether anything has been seen, by this Cost or one that it inherited from.
func (c *Cost) Known() bool { return c.Request > 0 }

// Settled reports whether enough has been seen lately that a sample of further requests will do.
func (c *Cost) Settled() bool { return float32(c.seen)*leastWeight >= 0.5 }

// Of returns the time for a request of n segments.
func (c *Cost) Of(n float32) float32 { return max(c.Request+n*c.Segment, float32(Handling)) }

// inherited returns a first guess for a narrower kind of request.
func (c *Cost) inherited() Cost {
	return Cost{Request: c.Request, Segment: c.Segment, Usual: c.Usual, Proven: c.Proven, witness: witness{few: c.witness.few}}
}

// WantsProbe reports whether the kind has lately had no small request.
func (c *Cost) WantsProbe() bool { return c.untilProbe == 0 }

func (c *Cost) sawSmall() {
	c.Proven = true
	c.untilProbe = probeEvery
}

// guess starts afresh from one request.
func (c *Cost) guess(n, took float32) {
	segment := took / (n + guessedRatio)
	*c = Cost{Request: guessedRatio * segment, Segment: segment, Usual: n, Result: c.Result, verdict: c.verdict, costly: c.costly, witness: c.witness, at: c.at}
}

// probed takes in a request of one segment that corrects a guess. It turns the line about the usual size, for
// which the estimate has been right.
func (c *Cost) probed(took float32) {
	c.sawSmall()
	usual := c.Of(c.Usual)
	// No request should take longer than a usual one for having fewer segments.
	one := min(took, usual)
	// Each term keeps enough of a part to grow again, in case this probe was a freak.
	c.Request = max(one-(usual-one)/(c.Usual-1), one/leastFixed, float32(Handling)/2)
	c.Segment = max(usual-c.Request, c.Request/leastFixed) / c.Usual
}

// learn takes in the time of one request.
func (c *Cost) learn(now Instant, segments int, took float32) {
	n := float32(segments)
	c.witness.learn(n, took)
	c.seen = int32(min(Instant(c.seen), fresh/max(now-c.at, 1)))
	// What was inherited, its proof included, is of other queries. It says nothing of a kind that is far slower.
	unlike := c.at == 0 && took > farOff*c.Of(n)
	c.at = now
	if !c.Known() || unlike {
		c.guess(n, took)
	}
	c.slowRun = min(c.slowRun+1, pairAfter)
	if took <= float32(mostFixed) {
		c.slowRun = 0
	}
	estimate := c.Request + n*c.Segment
	// The first pieces are far slower than was hoped. What whole requests took is about to be forgotten, so compare them now.
	if 2*n <= c.Usual && took > max(2*estimate, float32(mostFixed)) {
		c.verdict.compare(Timed{segments, time.Duration(took)}, Timed{int(c.Usual), time.Duration(c.Of(c.Usual))})
	}
	switch isSmall := segments == 1 || smallRatio*n <= c.Usual; {
	case segments == 1 && c.Usual >= smallRatio && c.WantsProbe() && (took > 2*estimate || 2*took < estimate || !c.Proven):
		c.probed(took)
		return
	case isSmall && 2*c.Request >= estimate || segments == 1:
		c.sawSmall()
	case c.untilProbe > 0:
		c.untilProbe--
	}

	// Under a verdict a kind learns a high fixed cost. If it is now far quicker, as after a trouble, that must not outlast the verdict.
	if estimate > max(farOff*took, float32(mostFixed)) && c.verdict.together > 0 && took < max(c.Request, float32(mostFixed)) {
		c.untilProbe = 0
		c.Request = min(c.Request, took/2)
	}
	c.farRun++
	if took <= farOff*estimate {
		c.farRun = 0
	}
	// One slow request may have met a pause. Several are of some other query, and to cut that on this Cost could waste much.
	if c.farRun == farOffRun {
		c.guess(n, took)
		c.seen = 1
		return
	}

	c.seen = min(c.seen+1, 1<<20)
	c.correct(n, Surprise(took/estimate))
	weight := max(1/float32(c.seen+4), leastWeight)
	c.Usual += weight * (n - c.Usual)
}

// KindOf tells kinds of query apart by their payloads' bytes, leaving out digits. So queries
// that differ only in their numbers are one kind, whatever language they are in.
func KindOf(payload []byte) (kind uint64) {
	const enough = 512
	for _, b := range payload[:min(len(payload), enough)] {
		if b-'0' > 9 {
			kind = kind*31 + uint64(b)
		}
	}
	return kind
}
