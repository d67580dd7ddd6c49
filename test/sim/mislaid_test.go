package sim

import (
	"fmt"
	"slices"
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

// compactRange replaces more segments on a than the ledger names by one on b, and returns them.
func compactRange(w *world.World, writer *traffic.Writer) []*model.Data {
	var old []*model.Data
	var rows []*model.Row
	var adds []client.Op
	for i := range 520 {
		d := writer.NewData("events", fmt.Sprint("s", i), 1)
		old, rows = append(old, d), append(rows, d.Rows...)
		adds = append(adds, client.Op{Op: client.OpAdd, Segment: traffic.Line(d, "a")})
	}
	testkit.Must(writer.Apply(model.Intent{Brings: rows}, adds...))
	testkit.Must(writer.Apply(model.Intent{}, traffic.Replace(old, traffic.Line(w.Model.Seal("events", "all", rows), "b"))))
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

// mislayCommitted commits a's stream and takes a's volume away. The successor on b then loses all that it has read, and stalls.
func mislayCommitted(w *world.World, writer *traffic.Writer) *model.Data {
	old := writer.NewStream("events", "first")
	testkit.Must(writer.Apply(model.Intent{Brings: old.Rows}, client.Op{Op: client.OpAdd, Segment: traffic.Line(old, "a")}))
	time.Sleep(10 * time.Second)
	sealed, next := writer.Cut(old, time.Now().Add(-5*time.Second))
	commit := traffic.Replace([]*model.Data{old}, traffic.Line(sealed, "c"), traffic.Line(next, "b"))
	testkit.Must(writer.Commit(old, client.Change{Ops: []client.Op{commit}})())
	runWithoutVolume(w.Server("a"))

	target := w.Server("b")
	target.Wipe()
	target.Stalled.Store(true)
	target.Start()
	time.Sleep(6 * time.Second)
	return old
}

func TestAMislaidGrowingCopyStaysUntilItsSuccessorHasCaughtUp(t *testing.T) {
	world.Run(t, shortGrace, func(t *testing.T, w *world.World) {
		old := mislayCommitted(w, traffic.NewWriter(w, "writer"))
		if !keepsOnReturn(w.Server("a"), old) {
			t.Error("the furthest copy was unloaded")
		}
		w.Server("b").Stalled.Store(false)
		w.Await("the source has unloaded its copy", func() bool { return len(w.Server("a").Holds()) == 0 })
	})
}

func TestAServerWithAMislaidFurthestCopyIsNotDrained(t *testing.T) {
	world.Run(t, shortGrace, func(t *testing.T, w *world.World) {
		writer := traffic.NewWriter(w, "writer")
		mislayCommitted(w, writer)
		drained := writer.Drain("a") == nil
		testkit.KnownBug(t, "a server is drained although its absent volume has rows that the successor has lost", drained && len(w.Violations()) == 1)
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

func TestAServerThatUnloadedAWholeRangeIsDrainedWhileAnUnrelatedSegmentIsDown(t *testing.T) {
	world.Run(t, shortGrace, func(t *testing.T, w *world.World) {
		writer := traffic.NewWriter(w, "writer")
		compactRange(w, writer)
		w.Await("the range is unloaded", func() bool { return len(w.Server("a").Holds()) == 0 })
		testkit.Must(writer.Add("events", "unrelated", "c"))
		w.Server("c").Kill()
		time.Sleep(6 * time.Second)
		testkit.KnownBug(t, "an empty server is not drained, for a segment that it never held", writer.Drain("a") != nil)

		w.Server("c").Start()
		w.Await("the server is drained", func() bool { return writer.Drain("a") == nil })
	})
}
