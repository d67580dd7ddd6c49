package main

import (
	"reflect"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/internal/balance"
	"github.com/tidemark/tidemark/internal/heat"
	"github.com/tidemark/tidemark/placement"
)

// thinker is a rule whose CPU time passes in the simulation. While it thinks it sees nothing new,
// and its steps come only afterwards. The garbage collector's own threads are not counted.
type thinker struct {
	rule  placer
	fleet *fleet

	unseen   time.Duration // Since it last observed.
	unfelt   []heat.Second
	strained []heat.Report // Since the last of those.
	// steps were planned on base, and come when left has passed.
	steps       []balance.Step
	base        *placement.Snapshot
	left, spent time.Duration
}

func (t *thinker) Observe(_ *placement.Snapshot, elapsed time.Duration) { t.unseen += elapsed }

func (t *thinker) Feel(second heat.Second) {
	t.unfelt = append(t.unfelt[max(0, len(t.unfelt)+1-heat.Kept):], second)
	t.strained = nil
}

func (t *thinker) Glimpse(reports []heat.Report) { t.strained = append(t.strained, reports...) }

func (t *thinker) Next(budget int) []balance.Step {
	if t.left <= 0 {
		t.left = cpuTime(func() { t.think(budget) })
		t.spent += t.left
	}
	if t.left -= round; t.left > 0 {
		return nil
	}
	// As under if_version, a step is refused if its segment has changed meanwhile.
	return slices.DeleteFunc(t.steps, func(s balance.Step) bool {
		was, _ := t.base.Table(s.Table).Lookup(s.Segment)
		is, _ := t.fleet.snapshot.Table(s.Table).Lookup(s.Segment)
		return !reflect.DeepEqual(was, is)
	})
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
	t.steps = t.rule.Next(budget * int(min(t.unseen, time.Second)/round))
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
