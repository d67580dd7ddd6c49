package main

import (
	"fmt"
	"time"

	"github.com/spf13/pflag"

	"github.com/tidemark/tidemark/client"
	labfleet "github.com/tidemark/tidemark/internal/lab/fleet"
	"github.com/tidemark/tidemark/internal/lab/workload/gen"
	"github.com/tidemark/tidemark/internal/lab/workload/trace"
)

// labScene is what a run of `lab fleet` has besides. The zero value adds nothing.
type labScene struct {
	changes                       float64
	ramp, commit, awayAt, awayFor time.Duration
	noHeirs                       bool
}

func (l *labScene) flags(f *pflag.FlagSet) {
	f.Float64Var(&l.changes, "lab-changes", 0, "have the writer of lab fleet make so many changes a second, in place of the usual one")
	f.BoolVar(&l.noHeirs, "no-heirs", false, "let no writer's segment inherit extra replicas")
	f.DurationVar(&l.ramp, "ramp", 0, "time in which the queries rise from a tenth of the rate, from the start of the settling")
	f.DurationVar(&l.commit, "change-takes", 0, "with --own-time, the time that the rule's changes take")
	f.DurationVar(&l.awayAt, "store-away-at", 0, "when the store goes, from the start of the warm-up")
	f.DurationVar(&l.awayFor, "store-away-for", 0, "for how long nothing is changed or reported")
}

// share is the part of the rate that is asked, so far into a run.
func (l *labScene) share(elapsed time.Duration) float64 {
	if elapsed >= l.ramp {
		return 1
	}
	return 0.1 + 0.9*elapsed.Seconds()/l.ramp.Seconds()
}

func (l *labScene) storeIsAway(at time.Duration) bool {
	return l.awayAt <= at && at < l.awayAt+l.awayFor
}

// writes returns a run's changes.
func (l *labScene) writes(f *gen.Fleet, seed uint64, length time.Duration) (changes []trace.Change) {
	changer := labfleet.NewChanger(f, seed, l.changes)
	for n := range int(l.changes * length.Seconds()) {
		ops, left := changer.Next(fmt.Sprint("w-", n), 1)
		changes = append(changes, trace.Change{At: trace.Millis(1000 * float64(n) / l.changes), Change: client.Change{Ops: ops}})
		if left != nil {
			changer.Put(left)
		}
	}
	return changes
}
