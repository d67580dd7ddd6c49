package choice

// These are variances of a term's logarithm, in units of that of one request's time.
const (
	// A term begins with firstVariance, gains drift with each request, and never has over mostVariance.
	firstVariance, drift, mostVariance = 0.3, 0.001, 8
	// A squared Surprise up to byChance, which is nearly twice or half the estimate, is taken for
	// chance. What is beyond it, times changeGain, is taken for a sign that the terms have changed.
	byChance, changeGain = 0.36, 40
)

// variance says how unsure a Cost is of each term, and how an error in one goes with one in the other.
type variance struct{ request, segment, both float32 }

// correct shares the error for a request of n segments between the two terms. It is a Kalman
// filter: the term that is less sure moves more. So a small request and a large one fix both,
// where steps of a fixed weight take dozens. journal/few-rules.md has the comparison.
func (c *Cost) correct(n, surprise float32) {
	v := &c.variance
	if v.request == 0 {
		*v = variance{request: firstVariance, segment: firstVariance}
	}
	// The more that has been seen lately, the less one request says.
	change := changeGain * max(surprise*surprise-byChance, 0) / float32(c.seen) / float32(c.seen)
	v.segment = min(v.segment+drift+change, mostVariance)
	// A large request that is slow is put down to its segments. Too high a Request is the worse
	// error: nothing is then cut or probed, so no small request comes to correct it.
	if surprise > 0 {
		change *= min(c.Usual/(2*n), 1)
	}
	v.request = min(v.request+drift+change, mostVariance)

	// Segment moves as if it were some part of the usual time, or it could not grow back from near zero.
	segment := c.Segment + c.Of(c.Usual)/(2*max(c.Usual, n))
	estimate := c.Request + n*c.Segment
	fixedPart, segmentsPart := c.Request/estimate, n*segment/estimate
	toRequest := v.request*fixedPart + v.both*segmentsPart
	toSegment := v.both*fixedPart + v.segment*segmentsPart
	total := 1 + fixedPart*toRequest + segmentsPart*toSegment

	c.Request = max(moved(c.Request, c.Request, surprise*toRequest/total), float32(Handling)/2)
	c.Segment = max(moved(c.Segment, segment, surprise*toSegment/total), c.Request/(1<<16))
	v.request -= toRequest * toRequest / total
	v.segment -= toSegment * toSegment / total
	v.both -= toRequest * toSegment / total
}

// moved changes the logarithm of a term by about step. It rises as if it were of the given size.
func moved(term, size, step float32) float32 {
	if step > 0 {
		return term + size*step*(1+step/2)
	}
	return term / (1 - step*(1-step/2))
}
