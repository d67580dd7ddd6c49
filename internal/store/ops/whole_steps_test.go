package ops_test

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/tidemark/tidemark/internal/hybrid"
	"github.com/tidemark/tidemark/internal/store/ops"
	"github.com/tidemark/tidemark/internal/store/refusal"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

// sequence commits unforced ops as the sequencer does.
func (s *scenario) sequence(list string) error {
	change := testkit.Must(ops.Parse([]byte(`{"ops":[` + list + `]}`)))
	draft, err := change.Evaluate(s.head, s.nextID)
	if err != nil {
		return err
	}
	delta, err := draft.Delta(func(placement.ServerID, placement.SegmentID) bool { return true })
	if err != nil {
		return err
	}
	s.head, s.nextID = testkit.Must(s.head.Seal(hybrid.NoteWhole(s.head, delta))), s.nextID+uint64(change.Lines)
	return nil
}

func (s *scenario) boundary() int64 {
	return testkit.Must(plan.Boundary(s.head.Table("h").Settings(), s.head.Table("old"), s.head.Table("new")))
}

// trial is a store and the truth, kept in step.
type trial struct {
	store *scenario
	truth *world
}

func (tr *trial) boundary() int { return int(max(tr.store.boundary(), origin)-origin) / tickMS }

// try makes one change. The truth follows only if the store accepts it.
func (tr *trial) try(t *rapid.T, edit func(*world)) error {
	next := tr.truth.clone()
	edit(next)
	if list := next.opsSince(tr.truth); list != "" {
		err := tr.store.sequence(list)
		t.Log(list, err)
		if err != nil {
			if refusal.From(err, "").Code != refusal.NeedsForce {
				t.Fatal(err)
			}
			return err
		}
	}
	tr.truth = next
	next.check(t, tr.boundary())
	return nil
}

var advised = regexp.MustCompile(`set whole_from to (\d\S+)`)

// tryAsAdvised makes a change, and if a refusal names a time for whole_from, makes it again with that. The writer
// then vouches for the history alone: the live half must really have every later row.
func (tr *trial) tryAsAdvised(t *rapid.T, edit func(*world)) error {
	err := tr.try(t, edit)
	advice := advised.FindStringSubmatch(fmt.Sprint(err))
	if advice == nil {
		return err
	}
	at := int(testkit.Must(time.Parse(time.RFC3339, advice[1])).UnixMilli()-origin) / tickMS
	return tr.try(t, func(w *world) {
		edit(w)
		w.stating, w.vouched = at, max(w.vouched, at)
	})
}

func (tr *trial) must(t *rapid.T, edit func(*world)) {
	if err := tr.try(t, edit); err != nil {
		t.Fatal(err)
	}
}

// newTrial joins two days of history to a stream that began at some time in them, or as they end.
func newTrial(t *rapid.T, states bool) *trial {
	empty := (&world{pieces: map[string]piece{}, dropped: map[string]piece{}, source: map[row]bool{}, late: map[row]bool{}}).clone()
	w := empty.clone()
	w.kind = rapid.SampledFrom([]string{"growing", "unranged", "sealed"}).Draw(t, "kind")
	began := rapid.IntRange(0, 2*dayTicks).Draw(t, "began")
	for ; w.now < began; w.now++ {
		w.newRow(w.now, 0)
		w.newRow(w.now, 1)
	}
	for partition := range 2 {
		if w.kind != "sealed" {
			w.list(piece{table: "new", partition: partition, filling: true})
		}
	}
	for w.now <= 2*dayTicks {
		w.tick(0)
	}
	w.commit(0)
	w.commit(1)
	w.push(2*dayTicks, dayTicks, 2)
	if states || w.kind == "growing" && began > dayTicks {
		w.state()
	}
	tr := &trial{newScenario(), w}
	if err := tr.store.sequence(joined("") + "," + w.opsSince(empty) + "," + partitioned("old") + "," + partitioned("new")); err != nil {
		t.Fatal(err)
	}
	return tr
}

func partitionOf(t *rapid.T) int { return rapid.IntRange(0, 1).Draw(t, "partition") }

// pushNext finishes the history's last day, and adds all or some of the next one if that is over.
func pushNext(t *rapid.T, w *world) {
	if end := w.historyEnd() + dayTicks; end <= w.now {
		w.push(end, rapid.IntRange(1, dayTicks).Draw(t, "ticks"), rapid.IntRange(1, 2).Draw(t, "partitions"))
	}
}

func anyOf(t *rapid.T, names []string) string {
	if len(names) == 0 {
		t.Skip("no such segment")
	}
	return rapid.SampledFrom(names).Draw(t, "segment")
}

// routine has the steps that no writer should have to force.
func (tr *trial) routine(do func(*rapid.T, func(*world))) map[string]func(*rapid.T) {
	return map[string]func(*rapid.T){
		"stream": func(t *rapid.T) {
			for range rapid.IntRange(1, dayTicks).Draw(t, "ticks") {
				do(t, func(w *world) { w.tick(tr.boundary()) })
			}
		},
		"late row": func(t *rapid.T) {
			do(t, func(w *world) { w.tick(tr.boundary(), rapid.IntRange(0, w.now).Draw(t, "at")) })
		},
		"commit":  func(t *rapid.T) { do(t, func(w *world) { w.commit(partitionOf(t)) }) },
		"compact": func(t *rapid.T) { do(t, func(w *world) { w.compact(partitionOf(t)) }) },
		"push":    func(t *rapid.T) { do(t, func(w *world) { pushNext(t, w) }) },
		"retention": func(t *rapid.T) {
			name := anyOf(t, tr.truth.names(func(p piece) bool { return finishedLive(p) && p.end <= tr.boundary() }))
			do(t, func(w *world) { w.drop(name) })
		},
	}
}

func TestRoutineUseOfAHybridTableNeedsNoForce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		tr := newTrial(t, rapid.Bool().Draw(t, "states"))
		t.Repeat(tr.routine(tr.must))
	})
}

func TestEveryUnforcedChangeLeavesEachRowOfAHybridTableReadOnce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		tr := newTrial(t, rapid.Bool().Draw(t, "states"))
		try := func(t *rapid.T, edit func(*world)) { _ = tr.try(t, edit) }
		// A writer may also push, or state whole_from, in the change that takes live rows.
		taking := func(take func(*rapid.T, *world, string)) func(*rapid.T) {
			return func(t *rapid.T) {
				name := anyOf(t, tr.truth.names(finishedLive))
				try(t, func(w *world) {
					if rapid.Bool().Draw(t, "pushes") {
						pushNext(t, w)
					}
					take(t, w, name)
					if rapid.IntRange(0, 3).Draw(t, "states") == 3 {
						w.state()
					}
				})
			}
		}
		steps := tr.routine(try)
		steps["drop"] = taking(func(_ *rapid.T, w *world, name string) { w.drop(name) })
		steps["drop the oldest"] = taking(func(t *rapid.T, w *world, _ string) {
			until := rapid.IntRange(0, w.now).Draw(t, "until")
			for _, name := range w.names(func(p piece) bool { return finishedLive(p) && p.end <= until }) {
				w.drop(name)
			}
		})
		steps["trim"] = taking(func(t *rapid.T, w *world, name string) {
			w.trim(name, rapid.IntRange(w.pieces[name].start, w.pieces[name].end).Draw(t, "at"), rapid.Bool().Draw(t, "keeps earlier"))
		})
		steps["put back"] = func(t *rapid.T) {
			name := anyOf(t, slices.Sorted(maps.Keys(tr.truth.dropped)))
			try(t, func(w *world) { w.putBack(name, tr.boundary()) })
		}
		steps["dated ahead"] = func(t *rapid.T) {
			try(t, func(w *world) { w.list(sealedOf([]row{w.newRow(60*dayTicks, partitionOf(t))})) })
		}
		steps["take back a push"] = func(t *rapid.T) {
			if tr.truth.historyEnd() > dayTicks {
				try(t, (*world).takeBackLastDay)
			}
		}
		// As a pruning import does, one change may bring days of history and a stream that shares nothing with the last.
		steps["remake the stream"] = func(t *rapid.T) {
			ticks, pushes, dropsTable := rapid.IntRange(0, 3*dayTicks).Draw(t, "pause"), rapid.Bool().Draw(t, "pushes"), rapid.Bool().Draw(t, "drops the table")
			_ = tr.tryAsAdvised(t, func(w *world) {
				w.pause(ticks)
				w.remake()
				for pushes && w.now%dayTicks != 0 {
					w.tick(0)
				}
				if pushes {
					w.push(w.now, dayTicks, 2)
				}
				if len(tr.truth.names(finishedLive)) == 0 { // With no old range, this looks like a refill that was vouched for, or a first commit.
					w.state()
				}
				if dropsTable {
					w.dropsTable = "new"
				}
			})
		}
		steps["remake the history"] = func(t *rapid.T) {
			try(t, func(w *world) { pushNext(t, w); w.dropsTable = "old" })
		}
		// The hole is a day or more. A shorter one, or one that a late row spans, looks like a quiet time.
		steps["outage"] = func(t *rapid.T) {
			if len(tr.truth.names(func(p piece) bool { return finishedLive(p) && p.end > tr.truth.now })) > 0 {
				t.Skip("the hole would not show")
			}
			ticks := rapid.IntRange(dayTicks, 3*dayTicks).Draw(t, "pause")
			// The stream commits on both sides of the hole, which does not show otherwise.
			commit := func(w *world) { w.commit(0); w.commit(1) }
			try(t, func(w *world) {
				commit(w)
				for range ticks {
					w.outages = append(slices.Clip(w.outages), w.now)
					w.pause(1)
				}
				w.tick(0)
				commit(w)
			})
			for tr.truth.now%dayTicks != 0 && tr.try(t, func(w *world) { w.tick(0) }) == nil {
			}
			if rapid.Bool().Draw(t, "retention") {
				try(t, func(w *world) {
					for _, name := range w.names(func(p piece) bool { return finishedLive(p) && p.end <= tr.boundary() }) {
						w.drop(name)
					}
				})
			}
			if tr.tryAsAdvised(t, func(w *world) { w.push(w.now-w.now%dayTicks, dayTicks, 2) }) != nil {
				try(t, (*world).state)
			}
		}
		// A new consumer takes over a partition and commits once. The old one's segment goes after a push of its last rows.
		steps["hand over"] = func(t *rapid.T) {
			partition := partitionOf(t)
			old := anyOf(t, tr.truth.names(func(p piece) bool {
				return tr.truth.kind == "growing" && p.filling && p.partition == partition && len(p.rows) > 0
			}))
			next := &trial{&scenario{head: tr.store.head, nextID: tr.store.nextID}, tr.truth}
			if next.try(t, func(w *world) { w.handOver(old); w.push(w.now-w.now%dayTicks, dayTicks, 2) }) != nil || !next.truth.showsAsHole(old, next.boundary()) {
				t.Skip("the old consumer's rows would not show")
			}
			// Whatever the store does with the drop, no row may be lost. The trial goes on from before the hand-over.
			_ = next.tryAsAdvised(t, func(w *world) { delete(w.pieces, old) })
		}
		steps["state"] = func(t *rapid.T) { try(t, (*world).state) }
		t.Repeat(steps)
	})
}
