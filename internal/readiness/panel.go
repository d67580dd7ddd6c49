// Package readiness decides when a router should leave its load balancer.
//
// A router checks what a query needs of it, and exchanges the result with a few others, its neighbours.
// It is out while it fails a check that at least half of those that it hears pass. A neighbour that may
// go out itself does not count as passing, so a fault that all share takes none out.
//
// The package does no I/O and reads no clock. See journal/sick-routers.md.
package readiness

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tidemark/tidemark/placement"
)

const (
	// WordEvery is how often neighbours must exchange words while nothing is wrong.
	WordEvery = time.Second
	wordLasts = 2 * WordEvery
	// settleFor lets the neighbours find a shared fault too, and the router find that one has ended.
	settleFor = 300 * time.Millisecond
	// rejoinWithin is how much later than its neighbours a sound router may find that the store has returned.
	rejoinWithin = 1400 * time.Millisecond
)

// Replicas are the servers that a router may ask for one segment.
type Replicas []placement.ServerID

// Findings are the result of one round of a router's checks.
type Findings struct {
	// Fault says why it cannot answer, whichever servers a query needs.
	Fault string `json:"fault,omitempty"`
	// Outdated means that it is cut off, and that its version has listed no server that had some segment.
	Outdated bool `json:"outdated,omitempty"`
	// Unreached has the replicas of some segments for which it reaches no server.
	Unreached []Replicas `json:"unreached,omitempty"`
	// Reached lists the servers that it has tried and reached.
	Reached []placement.ServerID `json:"reached,omitempty"`
	// Segments travel apart from the rest, since routers of earlier releases refuse a field that they do not know.
	Segments Segments `json:"-"`
}

// Segments let routers compare themselves though their versions list other servers.
type Segments struct {
	// Lacked are those for which a router that is cut off reaches no server.
	Lacked []Segment `json:"lacked,omitempty"`
	// Served are those of its neighbours' for which this router's version needs no server that it does not reach.
	Served []placement.SegmentID `json:"served,omitempty"`
}

// Segment says where a version lists a segment.
type Segment struct {
	ID        placement.SegmentID `json:"id"`
	Version   uint64              `json:"version"`
	Table     string              `json:"table"`
	Partition int32               `json:"partition"`
	Start     int64               `json:"start"`
	End       int64               `json:"end"`
}

// Failed reports whether any check did.
func (f Findings) Failed() bool { return f.Fault != "" || f.Outdated || len(f.Unreached) > 0 }

// Reaches reports whether one of the replicas was reached.
func (f Findings) Reaches(r Replicas) bool {
	return slices.ContainsFunc(r, func(id placement.ServerID) bool { return slices.Contains(f.Reached, id) })
}

// Word is what a router tells its neighbours.
type Word struct {
	Name string `json:"name"`
	Findings
	// OffDuty means that it takes no queries now, as when it starts, stops or holds them.
	OffDuty bool `json:"off_duty,omitempty"`
	// CutOff means that it has no recent proof, so the store may no longer name it to its neighbours.
	CutOff bool `json:"cut_off,omitempty"`
	// Blamed means that some neighbour passes a check that it fails, so it may go out.
	Blamed bool `json:"blamed,omitempty"`
}

// passes reports whether its router can answer some query that one with the other findings cannot.
func (w Word) passes(other Findings) bool {
	if w.OffDuty || w.Fault != "" {
		return false
	}
	serves := func(s Segment) bool { return slices.Contains(w.Segments.Served, s.ID) }
	return other.Fault != "" || other.Outdated && !w.CutOff ||
		slices.ContainsFunc(other.Unreached, w.Reaches) || slices.ContainsFunc(other.Segments.Lacked, serves)
}

type heard struct {
	Word
	at time.Time
}

// Panel holds one router's findings against its neighbours'. The zero value is ready, and safe for concurrent use.
type Panel struct {
	mu    sync.Mutex
	own   Findings
	words map[string]heard
	// outdoneAt is since when enough neighbours have passed a check that it fails, or zero.
	outdoneAt time.Time
	out       bool
}

// Hear takes a neighbour's word.
func (p *Panel) Hear(now time.Time, w Word) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.words == nil {
		p.words = map[string]heard{}
	}
	p.words[w.Name] = heard{w, now}
	p.review(now)
}

// Checked takes the findings of a round that has just ended. Only this puts a router out, so it has failed again since it was outdone.
func (p *Panel) Checked(now time.Time, own Findings) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.own = own
	p.review(now)
	settle := settleFor
	if own.Outdated {
		settle = rejoinWithin
	}
	p.out = !p.outdoneAt.IsZero() && now.Sub(p.outdoneAt) >= settle
}

func (p *Panel) review(now time.Time) {
	maps.DeleteFunc(p.words, func(_ string, w heard) bool { return now.Sub(w.at) >= wordLasts })
	switch {
	case !p.outdoes(p.own):
		p.outdoneAt = time.Time{}
		p.out = false
	case p.outdoneAt.IsZero():
		p.outdoneAt = now
	}
}

// outdoes reports whether the neighbours should have the queries of a router with these findings.
// One that passes is not enough, or a fault that spared it would send it everybody's.
func (p *Panel) outdoes(own Findings) bool {
	passing := 0
	for _, w := range p.words {
		if !w.Blamed && w.passes(own) {
			passing++
		}
	}
	return passing > 0 && 2*passing >= len(p.words)
}

// Standing is how a router compares with its neighbours.
type Standing struct {
	Findings
	Neighbours  int // that it hears
	Blamed, Out bool
	// Needed means that it hears neighbours, and that most of them could not take its queries.
	Needed bool
	// Wanted lists the servers that neighbours do not reach, which it should try too.
	Wanted []placement.ServerID
	// WantedSegments lists those that neighbours lack, whose replicas in its own version it should try.
	WantedSegments []Segment
}

// Standing judges the router as of now.
func (p *Panel) Standing(now time.Time) Standing {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.review(now)
	s := Standing{Findings: p.own, Neighbours: len(p.words), Out: p.out, Needed: len(p.words) > 0 && !p.outdoes(Findings{Fault: "any"})}
	for _, w := range p.words {
		s.Blamed = s.Blamed || w.passes(p.own)
		s.Wanted = append(s.Wanted, slices.Concat(w.Unreached...)...)
		s.WantedSegments = append(s.WantedSegments, w.Segments.Lacked...)
	}
	return s
}
