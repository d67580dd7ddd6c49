package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/test/sim/model"
	"github.com/tidemark/tidemark/test/sim/traffic"
	"github.com/tidemark/tidemark/test/sim/world"
)

var shortGrace = world.Config{Grace: 5 * time.Second}

// runWithoutVolume lasts until the ledger has seen that the server lacks its copies.
func runWithoutVolume(s *world.Server) {
	s.Unmount()
	s.Start()
	time.Sleep(5 * time.Second)
}

func loseForGood(s *world.Server) {
	s.Wipe()
	s.FailsLoads.Store(true)
	s.Start()
	time.Sleep(6 * time.Second)
}

// keepsOnReturn gives a server its volume back, and reports whether some data outlasts the grace period.
func keepsOnReturn(s *world.Server, d *model.Data) bool {
	s.Remount()
	s.Start()
	time.Sleep(2 * shortGrace.Grace)
	return slices.Contains(s.Holds(), d)
}

// addRange gives a more segments than the ledger names.
func addRange(writer *traffic.Writer) (all []*model.Data) {
	var rows []*model.Row
	var adds []client.Op
	for i := range 520 {
		d := writer.NewData("events", fmt.Sprint("s", i), 1)
		all, rows = append(all, d), append(rows, d.Rows...)
		adds = append(adds, client.Op{Op: client.OpAdd, Segment: traffic.Line(d, "a")})
	}
	testkit.Must(writer.Apply(model.Intent{Brings: rows}, adds...))
	return all
}

func compact(w *world.World, writer *traffic.Writer, old []*model.Data, name, server string) {
	var rows []*model.Row
	for _, d := range old {
		rows = append(rows, d.Rows...)
	}
	testkit.Must(writer.Apply(model.Intent{}, traffic.Replace(old, traffic.Line(w.Model.Seal("events", name, rows), server))))
}

// compactRange replaces a range of segments on a by one on b, and returns them.
func compactRange(w *world.World, writer *traffic.Writer) []*model.Data {
	old := addRange(writer)
	compact(w, writer, old, "all", "b")
	return old
}

func TestTheRestOfAPartlyUnloadedRangeStaysWhenItsVolumeReturns(t *testing.T) {
	world.Run(t, shortGrace, func(t *testing.T, w *world.World) {
		writer, source := traffic.NewWriter(w, "writer"), w.Server("a")
		first := compactRange(w, writer)[0]
		source.UnmountPart(first)
		source.Start()
		w.Await("the rest is unloaded", func() bool { return len(source.Holds()) == 0 })
		time.Sleep(4 * time.Second)

		loseForGood(w.Server("b"))
		if !keepsOnReturn(source, first) || writer.Drain("a") == nil {
			t.Error("the last copy was unloaded, or its server drained")
		}
	})
}

func TestAMislaidCopyWaitsForSuccessorsThatHaveGoneToAnotherTable(t *testing.T) {
	world.Run(t, shortGrace, func(t *testing.T, w *world.World) {
		writer, source := traffic.NewWriter(w, "writer"), w.Server("a")
		old := testkit.Must(writer.Add("events", "s1", "a"))
		compacted := w.Model.Seal("events", "s2", old.Rows)
		testkit.Must(writer.Apply(model.Intent{}, traffic.Replace([]*model.Data{old}, traffic.Line(compacted, "b"))))
		runWithoutVolume(source)

		archived := writer.NewData("archive", "s3", 4) // In the model, a row has one table for life.
		testkit.Must(writer.Apply(model.Intent{Deletes: old.Rows, Brings: archived.Rows},
			traffic.On(client.OpDrop, compacted), client.Op{Op: client.OpAdd, Segment: traffic.Line(archived, "c")}))
		w.Await("the first successor is unloaded", func() bool { return len(w.Server("b").Holds()) == 0 })

		loseForGood(w.Server("c"))
		if !keepsOnReturn(source, old) || writer.Drain("a") == nil {
			t.Error("the last copy was unloaded, or its server drained")
		}
		w.Server("c").FailsLoads.Store(false)
		w.Await("the source has unloaded its copy", func() bool { return len(source.Holds()) == 0 })
	})
}

// mislayCommitted commits a's stream and hides a's copy from the store. The successor on b then loses all that it has read, and stalls.
func mislayCommitted(w *world.World, writer *traffic.Writer, hide func(*world.Server)) *model.Data {
	old := writer.NewStream("events", "first")
	testkit.Must(writer.Apply(model.Intent{Brings: old.Rows}, client.Op{Op: client.OpAdd, Segment: traffic.Line(old, "a")}))
	time.Sleep(10 * time.Second)
	sealed, next := writer.Cut(old, time.Now().Add(-5*time.Second))
	commit := traffic.Replace([]*model.Data{old}, traffic.Line(sealed, "c"), traffic.Line(next, "b"))
	testkit.Must(writer.Commit(old, client.Change{Ops: []client.Op{commit}})())
	hide(w.Server("a"))

	target := w.Server("b")
	target.Wipe()
	target.Stalled.Store(true)
	target.Start()
	time.Sleep(6 * time.Second)
	return old
}

func TestAMislaidGrowingCopyStaysUntilItsSuccessorHasCaughtUp(t *testing.T) {
	world.Run(t, shortGrace, func(t *testing.T, w *world.World) {
		old := mislayCommitted(w, traffic.NewWriter(w, "writer"), runWithoutVolume)
		if !keepsOnReturn(w.Server("a"), old) {
			t.Error("the furthest copy was unloaded")
		}
		w.Server("b").Stalled.Store(false)
		w.Await("the source has unloaded its copy", func() bool { return len(w.Server("a").Holds()) == 0 })
	})
}

// dismissals are the ways to give up a server. Each stops it if it must.
var dismissals = map[string]func(*traffic.Writer, *world.Server) error{
	"drain": func(writer *traffic.Writer, s *world.Server) error { return writer.Drain(s.Name) },
	"retire": func(writer *traffic.Writer, s *world.Server) error {
		s.Kill()
		time.Sleep(3 * time.Second)
		return writer.Retire(s.Name)
	},
}

// absences are the ways in which a server's copies go out of the store's sight.
var absences = map[string]func(*world.Server){
	"its volume is away": runWithoutVolume,
	"it is down": func(s *world.Server) {
		s.Kill()
		time.Sleep(5 * time.Second)
	},
}

func TestAServerWithAMislaidFurthestCopyIsNotDrained(t *testing.T) {
	for absence, hide := range absences {
		for how, dismiss := range dismissals {
			t.Run(absence+"/"+how, func(t *testing.T) {
				world.Run(t, shortGrace, func(t *testing.T, w *world.World) {
					writer := traffic.NewWriter(w, "writer")
					mislayCommitted(w, writer, hide)
					w.Elect()
					time.Sleep(5 * time.Second)
					if err := dismiss(writer, w.Server("a")); err == nil || !strings.Contains(err.Error(), "has yet to read") {
						t.Fatalf("while the successor lacks the rows, it got %v", err)
					}
					w.Server("b").Stalled.Store(false)
					w.Await("the server is given up", func() bool { return dismiss(writer, w.Server("a")) == nil })
				})
			})
		}
	}
}

// A replica that lags is listed as awaited, like one that its server has never loaded.
func TestAnAwaitedCopyThatWasUnloadedFromAStandInVolumeStaysWhenItsOwnReturns(t *testing.T) {
	world.Run(t, shortGrace, func(t *testing.T, w *world.World) {
		writer, source := traffic.NewWriter(w, "writer"), w.Server("a")
		old := writer.NewStream("events", "first")
		testkit.Must(writer.Apply(model.Intent{Brings: old.Rows}, client.Op{Op: client.OpAdd, Segment: traffic.Line(old, "a", "c")}))
		time.Sleep(10 * time.Second)
		source.Stalled.Store(true)
		time.Sleep(12 * time.Second)
		runWithoutVolume(source)
		w.Await("the source has loaded it anew", func() bool { return len(source.Holds()) == 1 })
		sealed, next := writer.Cut(old, time.Now().Add(-5*time.Second))
		commit := traffic.Replace([]*model.Data{old}, traffic.Line(sealed, "b"), traffic.Line(next, "c"))
		testkit.Must(writer.Commit(old, client.Change{Ops: []client.Op{commit}})())
		w.Await("both have unloaded it", func() bool { return len(source.Holds()) == 0 && len(w.Server("c").Holds()) == 1 })
		time.Sleep(4 * time.Second)

		loseForGood(w.Server("b"))
		if writer.Drain("a") == nil {
			t.Error("the server was drained")
		}
		if !keepsOnReturn(source, old) {
			t.Error("the last copy was unloaded")
		}
	})
}

// The move back ends the copy's entry before any report has shown that the copy is gone.
func TestACopyThatIsListedAgainAsItsVolumeGoesStaysWhenThatReturns(t *testing.T) {
	for _, pause := range []time.Duration{0, 300 * time.Millisecond} {
		t.Run(pause.String(), func(t *testing.T) {
			world.Run(t, shortGrace, func(t *testing.T, w *world.World) {
				writer, source := traffic.NewWriter(w, "writer"), w.Server("a")
				old := testkit.Must(writer.Add("events", "s1", "a"))
				putOn := func(server string) {
					testkit.Must(writer.Apply(model.Intent{}, client.Op{Op: client.OpPut, Segment: traffic.Line(old, server)}))
				}
				putOn("c")
				source.Unmount()
				source.Start()
				time.Sleep(pause)
				putOn("a")
				testkit.Must(writer.Apply(model.Intent{}, traffic.Replace([]*model.Data{old}, traffic.Line(w.Model.Seal("events", "s2", old.Rows), "b"))))
				w.Await("both have unloaded it", func() bool { return len(source.Holds())+len(w.Server("c").Holds()) == 0 })
				time.Sleep(4 * time.Second)

				loseForGood(w.Server("b"))
				if !keepsOnReturn(source, old) || writer.Drain("a") == nil {
					t.Error("the last copy was unloaded, or its server drained")
				}
			})
		})
	}
}

// The store allows the unload of what the failed move loaded, which is not the copy that the entry speaks of.
func TestACopyThatAFailedMoveLoadedAnewStaysWhenItsVolumeReturns(t *testing.T) {
	world.Run(t, shortGrace, func(t *testing.T, w *world.World) {
		writer, source := traffic.NewWriter(w, "writer"), w.Server("a")
		old := testkit.Must(writer.Add("events", "s1", "a"))
		other := testkit.Must(writer.Add("events", "other", "b"))
		testkit.Must(writer.Apply(model.Intent{}, move(old, "a", "c")))
		w.Server("c").Kill()
		runWithoutVolume(source)
		w.Server("d").FailsLoads.Store(true)
		if _, err := writer.Apply(model.Intent{}, move(old, "c", "a"), move(other, "b", "d")); err == nil || len(source.Holds()) != 1 {
			t.Fatalf("the move back gave %v, and loaded %v", err, source.Holds())
		}
		w.Server("c").Start()
		w.Await("the source has unloaded that", func() bool { return len(source.Holds()) == 0 })
		time.Sleep(4 * time.Second)
		compact(w, writer, []*model.Data{old}, "s2", "b")
		w.Await("the moved copy is unloaded", func() bool { return len(w.Server("c").Holds()) == 0 })
		time.Sleep(4 * time.Second)

		loseForGood(w.Server("b"))
		if !keepsOnReturn(source, old) || writer.Drain("a") == nil {
			t.Error("the last copy was unloaded, or its server drained")
		}
	})
}

func TestACopyStaysWhenItsServerReturnsAfterItsEntriesWereSummedUp(t *testing.T) {
	world.Run(t, shortGrace, func(t *testing.T, w *world.World) {
		writer, source := traffic.NewWriter(w, "writer"), w.Server("a")
		old := addRange(writer)
		source.Kill()
		time.Sleep(3 * time.Second)
		compact(w, writer, old[:260], "first half", "b")
		compact(w, writer, old[260:], "second half", "c")
		time.Sleep(shortGrace.Grace) // Until then a lease could begin, so the entries stay.
		time.Sleep(4 * time.Second)

		loseForGood(w.Server("b"))
		if err := writer.Retire("a"); err == nil || !strings.Contains(err.Error(), "out of the store's sight") {
			t.Errorf("its retirement got %v", err)
		}
		source.Start()
		time.Sleep(2 * shortGrace.Grace)
		if !slices.Contains(source.Holds(), old[0]) {
			t.Error("the last copy was unloaded")
		}
		w.Server("b").FailsLoads.Store(false)
		w.Await("the source has unloaded its copies", func() bool { return len(source.Holds()) == 0 })
	})
}

func TestACopyThatWasUnloadedFromAStandInVolumeStaysWhenItsOwnReturns(t *testing.T) {
	for _, state := range []client.State{client.Online, client.Offline} {
		t.Run(string(state), func(t *testing.T) {
			world.Run(t, shortGrace, func(t *testing.T, w *world.World) {
				writer, source := traffic.NewWriter(w, "writer"), w.Server("a")
				old := testkit.Must(writer.Add("events", "s1", "a", "c"))
				op := traffic.On(client.OpReplica, old)
				op.Server, op.State = "a", state
				testkit.Must(writer.Apply(model.Intent{}, op))
				runWithoutVolume(source)
				w.Await("the source has loaded it anew", func() bool { return len(source.Holds()) == 1 })
				testkit.Must(writer.Apply(model.Intent{}, traffic.Replace([]*model.Data{old}, traffic.Line(w.Model.Seal("events", "s2", old.Rows), "b"))))
				w.Await("the source has unloaded that", func() bool { return len(source.Holds()) == 0 })
				time.Sleep(4 * time.Second)

				loseForGood(w.Server("b"))
				if !keepsOnReturn(source, old) || writer.Drain("a") == nil {
					t.Error("the last copy was unloaded, or its server drained")
				}
			})
		})
	}
}

// drainBesideADownSegment drains a, while a segment that it never held has no running server.
func drainBesideADownSegment(w *world.World, writer *traffic.Writer) error {
	testkit.Must(writer.Add("events", "unrelated", "c"))
	w.Server("c").Kill()
	time.Sleep(6 * time.Second)
	return writer.Drain("a")
}

func TestAServerThatUnloadedAWholeRangeIsDrainedWhileAnUnrelatedSegmentIsDown(t *testing.T) {
	world.Run(t, shortGrace, func(t *testing.T, w *world.World) {
		writer := traffic.NewWriter(w, "writer")
		compactRange(w, writer)
		w.Elect()
		w.Await("the range is unloaded", func() bool { return len(w.Server("a").Holds()) == 0 })
		time.Sleep(4 * time.Second)
		w.Server("b").Kill() // Not even the successor matters now.
		if err := drainBesideADownSegment(w, writer); err != nil {
			t.Error(err)
		}
	})
}

func TestAServerThatLostItsDiskIsDrainedWhileAnUnrelatedSegmentIsDown(t *testing.T) {
	world.Run(t, shortGrace, func(t *testing.T, w *world.World) {
		writer := traffic.NewWriter(w, "writer")
		old := testkit.Must(writer.Add("events", "s1", "a"))
		loseForGood(w.Server("a"))
		compact(w, writer, []*model.Data{old}, "s2", "b")
		if err := drainBesideADownSegment(w, writer); err != nil {
			t.Error(err)
		}
	})
}

func TestAServerHasNoHeirsForWhatWasListedWhileItWasDown(t *testing.T) {
	world.Run(t, shortGrace, func(t *testing.T, w *world.World) {
		writer, server := traffic.NewWriter(w, "writer"), w.Server("a")
		server.Kill()
		time.Sleep(3 * time.Second)
		old := testkit.Must(writer.Add("events", "s1", "a", "b"))
		server.Start()
		w.Await("it has loaded the segment", func() bool { return len(server.Holds()) == 1 })
		compact(w, writer, []*model.Data{old}, "s2", "c")
		w.Await("it has unloaded it", func() bool { return len(server.Holds()) == 0 })
		time.Sleep(4 * time.Second)
		if err := drainBesideADownSegment(w, writer); err != nil {
			t.Error(err)
		}
	})
}

func TestAServerThatLostManyCopiesIsDrainedWhileASegmentAmongTheirHeirsIsDown(t *testing.T) {
	world.Run(t, shortGrace, func(t *testing.T, w *world.World) {
		writer := traffic.NewWriter(w, "writer")
		old := addRange(writer)
		testkit.Must(writer.Add("events", "between", "c"))
		loseForGood(w.Server("a"))
		compact(w, writer, old, "all", "b")
		time.Sleep(4 * time.Second)
		w.Server("b").Kill()
		time.Sleep(6 * time.Second)
		if writer.Drain("a") == nil {
			t.Fatal("the server was drained while its heir was down")
		}
		w.Server("b").Start()
		if err := drainBesideADownSegment(w, writer); err != nil {
			t.Error(err)
		}
	})
}
