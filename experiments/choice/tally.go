package main

import (
	"fmt"
	"math"
	"slices"
	"time"
)

const (
	// smallQuery is the most segments of a query that counts as small.
	smallQuery = 25
	// missed is the wait of a query that got no complete answer.
	missed = time.Duration(math.MaxInt64)
)

// tally is the waits of one run, simulated or real.
type tally struct {
	all, small, others []time.Duration // others are of tables that no flood is aimed at
	seconds            map[time.Duration][]time.Duration
	answered           map[time.Duration]int // complete answers, floods' too, by the second in which they ended
	misses             map[time.Duration]int // by the second in which they were due
	// work is what servers did and needed what one run of each complete query on its
	// fewest servers would take, both at full speed.
	work, needed                     float64
	requests, hedges, moves, queries int
	packets, acks                    int // between routers and servers, in a simulation: with data, and without
	local                            int // the requests that stayed in their router's zone
	servers                          int // whose replies made up the complete answers
}

func newTally() *tally {
	return &tally{seconds: map[time.Duration][]time.Duration{}, answered: map[time.Duration]int{}, misses: map[time.Duration]int{}}
}

func (t *tally) add(due, wait time.Duration, segments int, flooded bool) {
	t.all = append(t.all, wait)
	if wait == missed {
		t.misses[due.Truncate(time.Second)]++
	}
	if segments <= smallQuery {
		t.small = append(t.small, wait)
	}
	if !flooded {
		second := due.Truncate(time.Second)
		t.others, t.seconds[second] = append(t.others, wait), append(t.seconds[second], wait)
	}
}

// quantile is in milliseconds, and infinite if it falls on a miss. It sorts waits.
func quantile(waits []time.Duration, q float64) float64 {
	slices.Sort(waits)
	if at := int(math.Ceil(q*float64(len(waits)))) - 1; at >= 0 && waits[at] != missed {
		return millis(waits[at])
	}
	return math.Inf(1)
}

func (t *tally) String() string {
	var worst float64
	for _, waits := range t.seconds {
		worst = max(worst, quantile(waits, 0.99))
	}
	p50 := quantile(t.all, 0.5)
	complete, _ := slices.BinarySearch(t.all, missed)
	each := func(n int) float64 { return float64(n) / float64(max(t.queries, 1)) }
	return fmt.Sprintf("p50 %6.2f p99 %7.2f p99.9 %7.1f small p99 %7.2f worst second %7.1f missed %5d work %.3f requests %5.2f hedges %.3f moves %.3f",
		p50, quantile(t.all, 0.99), quantile(t.all, 0.999), quantile(t.small, 0.99), worst, len(t.all)-complete,
		t.work/t.needed, each(t.requests), each(t.hedges), each(t.moves))
}

// bySecond lists the p99 of the tables that are not flooded, all complete answers, and all misses.
func (t *tally) bySecond(from, to time.Duration) (text string) {
	for second := from; second < to; second += time.Second {
		text += fmt.Sprintf(" %.0fs:%.1f/%d/%d", second.Seconds(), quantile(t.seconds[second], 0.99), t.answered[second], t.misses[second])
	}
	return text
}

// traffic gives a simulated query's servers and packets.
func (t *tally) traffic() string {
	each := func(n int) float64 { return float64(n) / float64(max(t.queries, 1)) }
	return fmt.Sprintf(" servers %.2f packets %.2f acks %.2f", each(t.servers), each(t.packets), each(t.acks))
}
