package main

import (
	"reflect"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/balance"
	"github.com/tidemark/tidemark/internal/heat"
	"github.com/tidemark/tidemark/placement"
)

// thinker is a rule whose CPU time passes in the simulation. While it thinks it sees nothing new,
// and its steps come only afterwards. The garbage collector's own threads are not counted.
type thinker struct {
	rule  placer
	fleet *fleet
	// commit is how long each round's changes take.
	commit time.Duration

	unseen   time.Duration // Since it last observed.
	unfelt   []heat.Second
	strained []heat.Report // Since the last of those.
	status   client.BalancerStatus
	// changes were planned on base, and come when left has passed.
	changes              [][]balance.Step
	base                 *placement.Snapshot
	left, spent, longest time.Duration
}

func (t *thinker) Observe(_ *placement.Snapshot, elapsed time.Duration) { t.unseen += elapsed }

func (t *thinker) Feel(second heat.Second) {
	t.unfelt = append(t.unfelt[max(0, len(t.unfelt)+1-heat.Kept):], second)
	t.strained = nil
}

func (t *thinker) Glimpse(reports []heat.Report) { t.strained = append(t.strained, reports...) }

// Copies is what the rule said when it last took in a second of heat.
func (t *thinker) Copies() client.BalancerStatus { return t.status }

func (t *thinker) Next(budget int) []balance.Step {
	if t.left <= 0 {
		t.left = cpuTime(func() { t.think(budget) })
		t.spent += t.left
		t.longest = max(t.longest, t.left)
		if len(t.changes) > 0 {
			t.left += t.commit
		}
	}
	if t.left -= round; t.left > 0 {
		return nil
	}
	// As under if_version, a writer's edit to one segment undoes all of a change's steps in that table.
	var made []balance.Step
	for _, change := range t.changes {
		undone := map[string]bool{}
		for _, s := range change {
			undone[s.Table] = undone[s.Table] || t.overtaken(s)
		}
		made = append(made, slices.DeleteFunc(change, func(s balance.Step) bool { return undone[s.Table] })...)
	}
	return made
}

// overtaken reports whether a step's segment has changed since it was planned. To an addition, a finished load is no change.
func (t *thinker) overtaken(s balance.Step) bool {
	was, _ := t.base.Table(s.Table).Lookup(s.Segment)
	is, _ := t.fleet.snapshot.Table(s.Table).Lookup(s.Segment)
	if len(s.Add) > 0 {
		for _, segment := range []*placement.Segment{&was, &is} {
			segment.Online, segment.Offline = slices.Sorted(slices.Values(slices.Concat(segment.Online, segment.Offline))), nil
		}
	}
	return !reflect.DeepEqual(was, is)
}

// think is one round of `tidemark balance --watch`, which after a long round may send more.
func (t *thinker) think(budget int) {
	t.base = t.fleet.snapshot
	t.rule.Observe(t.base, t.unseen)
	for _, second := range t.unfelt {
		t.rule.Feel(second)
	}
	if quick, can := t.rule.(glimpser); can {
		quick.Glimpse(t.strained)
	}
	if own, can := t.rule.(granter); can && len(t.unfelt) > 0 {
		t.status = own.Copies()
	}
	steps := t.rule.Next(budget * int(min(t.unseen, time.Second)/round))
	if own, is := t.rule.(*balance.Planner); is {
		t.changes = own.Divide(steps)
	} else {
		t.changes = slices.Collect(slices.Chunk(steps, 1))
	}
	t.unseen, t.unfelt, t.strained = 0, nil, nil
}

// cpuTime is the time for which do ran, however busy the machine is.
func cpuTime(do func()) time.Duration {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var before, after unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &before) // It fails only for an unknown clock.
	do()
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &after)
	return time.Duration(after.Nano() - before.Nano())
}
