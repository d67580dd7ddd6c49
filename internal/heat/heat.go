// Package heat measures where data servers' work goes, as a profiler does: by sampling.
//
//	request ─▶ Meter ─ a Report each second ─▶ store ─ the last few Seconds ─▶ balancer, top
//
// A report has a bounded number of samples, each of which stands for the same amount of
// work, however many tables, segments and requests there are. Heat is an estimate. It is
// kept in memory only, and any of it may be lost.
package heat

import (
	"time"
)

const (
	// MaxSamples bounds the samples of one report.
	MaxSamples = 128
	// Kept is how many seconds the store keeps. Their median tells a spike of three from lasting heat.
	Kept = 9
)

// Place is where a segment stands in its table's order. Heat is credited to a place,
// so it passes to whichever segments stand there later.
type Place struct {
	Partition int32
	Start     int64
	ID        uint64
}

// Sample is one segment that a request asked for.
type Sample struct {
	Table, Client string
	Place
	// Refused says that the server was full, so the work was wanted but not done.
	Refused bool
}

// Unlimited is so many workers that no request waits for one. A stub has them unless it is given a number.
const Unlimited = 1 << 20

// Report is what one server was asked to do since its last report.
type Report struct {
	// Server is filled in by the store, which knows whose link the report came over.
	Server  string
	Workers int
	// Each is the time of one worker that each sample stands for.
	Each    time.Duration
	Samples []Sample
	// Refusals counts the requests that it was too full for.
	Refusals int
}

// Strained reports whether the server was asked for about all that it can do, or more.
func (r Report) Strained() bool {
	return r.Refusals > 0 || r.Each.Seconds()*float64(len(r.Samples)) >= 0.9*float64(r.Workers)
}

// Open is the number of a [Second] that has yet to end, and has only the strained and the early reports so far.
const Open = 0

// Second is the reports that reached the store in one second.
type Second struct {
	// Number rises by one each second. It may start afresh when another member takes over.
	Number  int64
	Reports []Report
}
