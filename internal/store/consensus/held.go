package consensus

import (
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
)

// This file notices a member that answers its peers from memory, while its disk keeps it from taking part in raft.

// ticking is raft's node, with the time of its last tick. One loop of etcd's ticks it, writes the log, sends raft's
// messages and notes who leads. While that loop waits for the disk, the member casts no vote and its leader is out of date.
type ticking struct {
	raft.Node
	last atomic.Pointer[time.Time]
}

func newTicking(n raft.Node) *ticking {
	t := &ticking{Node: n}
	t.last.Store(new(time.Now()))
	return t
}

func (t *ticking) Tick() {
	t.last.Store(new(time.Now()))
	t.Node.Tick()
}

func (t *ticking) stands() bool { return time.Since(*t.last.Load()) > stallLimit }

// leads reports whether the member leads, as far as it knows, and can act on that.
func (r report) leads() bool { return r.Leader == r.Name && !r.Held }

// heldAsAbsent returns the survey as it would be if every member that is [report.Held] were dead.
func heldAsAbsent(all []report) []report {
	all = slices.Clone(all)
	for i, r := range all {
		if r.Held {
			all[i] = report{Name: r.Name, State: unreachable}
		}
	}
	return all
}

// needsHeld reports whether some member is held, and too few others are up to compare their logs without it.
func needsHeld(epoch uint64, all []report) bool {
	able := heldAsAbsent(all)
	up := len(inState(able, epoch, running)) + len(inState(able, epoch, waiting))
	return slices.ContainsFunc(all, func(r report) bool { return r.Held }) && up < enoughLogs(len(all))
}
