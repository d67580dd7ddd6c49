package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/scatter"
	"github.com/tidemark/tidemark/test/sim/model"
	"github.com/tidemark/tidemark/test/sim/traffic"
	"github.com/tidemark/tidemark/test/sim/world"
)

// page reads a version each second, as a client that keeps its lease up, and returns the last outcome.
func page(w *world.World, table string, version uint64, d time.Duration) (last scatter.Outcome) {
	for until := time.Now().Add(d); time.Now().Before(until); time.Sleep(time.Second) {
		last = w.Routers[0].ReadVersion(table, version)
	}
	return last
}

func TestTheCurrentVersionIsKeptForEveryTableBesideAnOlderReader(t *testing.T) {
	world.Run(t, leasing, func(t *testing.T, w *world.World) {
		writer := traffic.NewWriter(w, "writer")
		testkit.Must(writer.Add("orders", "s1", "a"))
		user := testkit.Must(writer.Add("users", "s1", "a"))
		older := leaseCurrent(t, w, "orders")
		page(w, "orders", older, leasing.Lease+10*time.Second)
		version := leaseCurrent(t, w, "orders")
		testkit.Must(writer.Apply(model.Intent{}, traffic.Move(user, "a", "b")))
		page(w, "orders", older, 3*leasing.Grace)
		testkit.KnownBug(t, "a lease on one table passes for the current version's on all", w.Routers[0].ReadVersion("users", version).Reason == scatter.VersionGone)
	})
}

func TestADrainWaitsForTheOnlyServerThatWasUpInALeasedVersion(t *testing.T) {
	world.Run(t, leasing, func(t *testing.T, w *world.World) {
		writer, other := traffic.NewWriter(w, "writer"), w.Server("b")
		testkit.Must(writer.Add("events", "s1", "a", "b"))
		other.Kill()
		time.Sleep(10 * time.Second)
		leaseCurrent(t, w, "events")
		other.Start()
		w.Await("the server is back", other.Present)
		time.Sleep(5 * time.Second)
		testkit.KnownBug(t, "a drain counts a replica whose server was down in a leased version", writer.Drain("a") == nil)
	})
}

func TestADrainCountsNoLeasedCopyThatWasLost(t *testing.T) {
	world.Run(t, leasing, func(t *testing.T, w *world.World) {
		writer, other := traffic.NewWriter(w, "writer"), w.Server("b")
		data := testkit.Must(writer.Add("events", "s1", "a", "b"))
		leaseCurrent(t, w, "events")
		testkit.Must(writer.Apply(model.Intent{}, traffic.Move(data, "a", "c"), traffic.Move(data, "b", "d")))
		other.Wipe()
		other.Start()
		w.Await("the server is back", other.Present)
		time.Sleep(5 * time.Second)
		testkit.KnownBug(t, "a drain counts a leased copy that its server has lost", writer.Drain("a") == nil)
	})
}

func TestTheCapOnLeasesCountsEachKeptCopyOnce(t *testing.T) {
	cfg := leasing
	cfg.LeaseBytes = 15 << 20
	world.Run(t, cfg, func(t *testing.T, w *world.World) {
		writer := traffic.NewWriter(w, "writer")
		data := writer.NewData("events", "s1", 1)
		line := traffic.Line(data, "a")
		line.Bytes = 10 << 20
		testkit.Must(writer.Apply(model.Intent{Brings: data.Rows}, client.Op{Op: client.OpAdd, Segment: line}))
		version := leaseCurrent(t, w, "events")
		for _, move := range [][2]string{{"a", "b"}, {"b", "a"}, {"a", "c"}} {
			testkit.Must(writer.Apply(model.Intent{}, traffic.Move(data, move[0], move[1])))
		}
		testkit.KnownBug(t, "the cap counts each unlisting, and not what servers keep", page(w, "events", version, 20*time.Second).Reason == scatter.VersionGone)
	})
}

func TestReadingManyTablesOfOneVersionLogsInProportion(t *testing.T) {
	world.Run(t, leasing, func(t *testing.T, w *world.World) {
		const tables = 40
		writer, router := traffic.NewWriter(w, "writer"), w.Routers[0]
		for i := range tables {
			testkit.Must(writer.Add(fmt.Sprint("t", i), "s1", "a"))
		}
		version := leaseCurrent(t, w, "t0")
		testkit.Must(writer.Add("t0", "s2", "a"))
		time.Sleep(leasing.Lease / 2)
		before := router.Version()
		for i := range tables {
			if o := router.ReadVersion(fmt.Sprint("t", i), version); o.Status != scatter.Complete {
				t.Fatalf("%+v", o)
			}
			time.Sleep(200 * time.Millisecond)
		}
		testkit.KnownBug(t, "each table's lease is a version that logs all the others again", router.Version()-before > tables/2)
	})
}
