package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/feed"
	"github.com/tidemark/tidemark/internal/store/backup"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/plan"
	"github.com/tidemark/tidemark/scatter"
	"github.com/tidemark/tidemark/test/sim/model"
	"github.com/tidemark/tidemark/test/sim/traffic"
	"github.com/tidemark/tidemark/test/sim/world"
)

var leasing = world.Config{Members: 1, Routers: 2, Grace: 3 * time.Second, Lease: time.Minute}

// leaseCurrent reads a table on the first router's version, once that has every write, and returns the version.
func leaseCurrent(t *testing.T, w *world.World, table string) uint64 {
	t.Helper()
	w.Await("the router has every write", func() bool { return w.Routers[0].Version() >= w.Model.Head() })
	o := w.Routers[0].ReadVersion(table, scatter.CurrentVersion)
	if o.Status != scatter.Complete || !o.Named {
		t.Fatalf("the first page: %+v", o)
	}
	return o.Version
}

// wantVersion expects a complete answer from every router, or else a refusal. The model judges the rows.
func wantVersion(t *testing.T, w *world.World, table string, version uint64, refusal scatter.Reason) {
	t.Helper()
	for _, r := range w.Routers {
		o := r.ReadVersion(table, version)
		if o.Reason != refusal || refusal == "" && (o.Status != scatter.Complete || !o.Named || o.Version != version || o.Stale) {
			t.Errorf("%s read version %d of %s as %+v, want the reason %q", r.Name, version, table, o, refusal)
		}
	}
}

func TestALeaseKeepsAVersionThroughElectionsTrimsAndRestartsAndThenEnds(t *testing.T) {
	cfg := leasing
	cfg.Members, cfg.LogKeep = 3, 4
	world.Run(t, cfg, func(t *testing.T, w *world.World) {
		writer, source := traffic.NewWriter(w, "writer"), w.Server("a")
		moved, replaced := testkit.Must(writer.Add("events", "moved", "a")), testkit.Must(writer.Add("events", "replaced", "a"))
		dropped := testkit.Must(writer.Add("dropped", "s1", "a"))
		w.Routers[1].Kill()
		version := leaseCurrent(t, w, "events")

		testkit.Must(writer.Apply(model.Intent{}, traffic.Move(moved, "a", "b")))
		compact(w, writer, []*model.Data{replaced}, "compacted", "c")
		testkit.Must(writer.Change(model.Intent{Deletes: dropped.Rows}, client.Change{
			Force: true, Ops: []client.Op{{Op: client.OpDropTable, Segment: client.Segment{Table: "dropped"}}},
		})())
		later := w.AddServer()
		w.Await("the new server is up", later.Present)
		for i := range 3 * cfg.LogKeep {
			testkit.Must(writer.Add("later", fmt.Sprint("s", i), later.Name))
		}
		for range w.Members {
			time.Sleep(3 * cfg.Grace)
			w.Elect()
		}
		w.Routers[1].Start()
		w.Await("the late router follows", func() bool { return w.Routers[1].Version() > version })
		wantVersion(t, w, "events", version, "")
		wantVersion(t, w, "dropped", version, "")
		wantVersion(t, w, "later", version, scatter.UnknownTable)
		if leaving := testkit.Must(w.Store.Locate(t.Context(), "events", "moved", nil)).Leaving; len(leaving) != 1 || !leaving[0].Leased {
			t.Errorf("the moved copy is shown as %+v", leaving)
		}

		w.Await("the lease has ended", func() bool { return len(source.Holds()) == 0 })
		wantVersion(t, w, "events", version, scatter.VersionGone)
	})
}

func TestAnUnleasedVersionCanBeNamedOnlyWhileTheGracePeriodKeepsIt(t *testing.T) {
	world.Run(t, world.Config{Members: 1, Routers: 2, Grace: 9 * time.Second}, func(t *testing.T, w *world.World) {
		writer := traffic.NewWriter(w, "writer")
		data := testkit.Must(writer.Add("events", "s1", "a"))
		late := testkit.Must(writer.Apply(model.Intent{}, traffic.Move(data, "a", "b"))) - 1
		time.Sleep(7 * time.Second)
		wantVersion(t, w, "events", late, scatter.VersionGone)

		timely := testkit.Must(writer.Apply(model.Intent{}, traffic.Move(data, "b", "c"))) - 1
		time.Sleep(5 * time.Second)
		wantVersion(t, w, "events", timely, "")
		time.Sleep(3 * w.Config.Grace)
		wantVersion(t, w, "events", timely, "")
		if held := w.Server("a").Holds(); len(held) > 0 {
			t.Errorf("the lease keeps %v, which left before its version", held)
		}
	})
}

func TestLeasesCostFewVersionsAndEndHoweverOftenTheyAreUsed(t *testing.T) {
	world.Run(t, world.Config{Members: 1, Grace: 3 * time.Second, Lease: 5 * time.Second}, func(t *testing.T, w *world.World) {
		writer, router := traffic.NewWriter(w, "writer"), w.Routers[0]
		data := testkit.Must(writer.Add("events", "s1", "a"))
		time.Sleep(10 * time.Second)
		idle := router.Version()
		time.Sleep(10 * time.Second) // The router reads every second.
		if now := router.Version(); now != idle {
			t.Errorf("plain queries took the store from version %d to %d", idle, now)
		}
		version, began := leaseCurrent(t, w, "events"), time.Now()
		testkit.Must(writer.Apply(model.Intent{}, traffic.Move(data, "a", "b")))
		w.Await("the version is gone", func() bool {
			router.ReadVersion("events", scatter.CurrentVersion)
			o := router.ReadVersion("events", version)
			if o.Status != scatter.Complete && o.Reason != scatter.VersionGone {
				t.Fatalf("%+v", o)
			}
			return o.Status == scatter.Refused
		})
		if lasted, made := time.Since(began), router.Version()-version; lasted < time.Minute || lasted > 66*time.Second || made > 140 {
			t.Errorf("the version lasted %v, and 20 queries a second made %d versions", lasted, made)
		}
		w.Await("its copy is unloaded, though later versions are named", func() bool {
			router.ReadVersion("events", scatter.CurrentVersion)
			return len(w.Server("a").Holds()) == 0
		})
	})
}

func TestADrainWaitsOnlyForALeasedVersionsLastReplica(t *testing.T) {
	world.Run(t, leasing, func(t *testing.T, w *world.World) {
		writer := traffic.NewWriter(w, "writer")
		data := testkit.Must(writer.Add("events", "s1", "a", "b"))
		version := leaseCurrent(t, w, "events")
		testkit.Must(writer.Apply(model.Intent{}, traffic.Move(data, "a", "c"), traffic.Move(data, "b", "d")))

		testkit.Check(writer.Drain("a"))
		w.Server("a").Kill()
		w.Await("the first server is retired", func() bool { return writer.Retire("a") == nil })
		if err := writer.Drain("b"); err == nil || !strings.Contains(err.Error(), "lease") {
			t.Errorf("draining the version's last replica: %v", err)
		}
		time.Sleep(25 * time.Second) // Routers must now ask the store for it.
		wantVersion(t, w, "events", version, "")
		w.Await("the lease has ended", func() bool { return len(w.Server("b").Holds()) == 0 })
		testkit.Check(writer.Drain("b"))
	})
}

// A retirement gives up its server's copies, leased or not. If the name returns, it is another server.
func TestALeaseKeepsNoCopyOfARetiredServerThatReturns(t *testing.T) {
	world.Run(t, leasing, func(t *testing.T, w *world.World) {
		writer, retired := traffic.NewWriter(w, "writer"), w.Server("a")
		data := testkit.Must(writer.Add("events", "s1", "a", "b"))
		empty := traffic.Line(writer.NewData("events", "empty", 0), "a", "b")
		testkit.Must(writer.Apply(model.Intent{}, client.Op{Op: client.OpAdd, Segment: empty}))
		version := leaseCurrent(t, w, "events")
		testkit.Must(w.Routers[0].Pin(version, time.Now().Add(leasing.Lease/2)))
		testkit.Must(writer.Apply(model.Intent{}, traffic.Move(data, "a", "c"), traffic.Move(data, "b", "d")))

		retired.Kill()
		w.Await("the server is retired", func() bool { return writer.Retire("a") == nil })
		retired.Start()
		time.Sleep(3 * leasing.Grace)
		if len(retired.Holds()) > 0 || len(w.Server("b").Holds()) == 0 {
			t.Errorf("the retired server holds %v, and the other %v", retired.Holds(), w.Server("b").Holds())
		}
		wantVersion(t, w, "events", version, "")
	})
}

func TestARestoreEndsEveryLease(t *testing.T) {
	world.Run(t, world.Config{Members: 1, Grace: 3 * time.Second, Lease: time.Hour}, func(t *testing.T, w *world.World) {
		writer := traffic.NewWriter(w, "writer")
		data := testkit.Must(writer.Add("events", "s1", "a"))
		version := leaseCurrent(t, w, "events")
		saved := testkit.Must(w.Members[0].Backup())
		for _, m := range w.Members {
			m.Wipe()
		}
		epoch := testkit.Must(w.Members[0].Restore(saved, backup.Options{})).Epoch
		for _, m := range w.Members {
			m.Start()
		}
		w.Await("the router follows", func() bool { return w.Routers[0].Version() > epoch })
		wantVersion(t, w, "events", version, scatter.VersionGone)
		w.Await("the servers are back", func() bool { return w.Server("a").Present() && w.Server("b").Present() })
		time.Sleep(5 * time.Second)
		testkit.Must(writer.Apply(model.Intent{}, traffic.Move(data, "a", "b")))
		w.Await("the moved copy is unloaded", func() bool { return !slices.Contains(w.Server("a").Holds(), data) })
	})
}

func TestWithoutTheStoreALeasedVersionIsStaleAndThenRefused(t *testing.T) {
	world.Run(t, leasing, func(t *testing.T, w *world.World) {
		writer, router := traffic.NewWriter(w, "writer"), w.Routers[0]
		testkit.Must(writer.Add("events", "s1", "a"))
		version := leaseCurrent(t, w, "events")
		for _, m := range w.Members {
			m.Kill()
		}
		time.Sleep(feed.StaleAfter)
		if o := router.ReadVersion("events", version); o.Status != scatter.Complete || !o.Stale {
			t.Errorf("10 s into the outage: %+v", o)
		}
		time.Sleep(w.Config.Lease)
		if _, err := router.Pin(version, time.Now()); !errors.Is(err, feed.ErrNoLease) {
			t.Errorf("once the lease has run out: %v", err)
		}
		for _, m := range w.Members {
			m.Start()
		}
		w.Await("the logged lease serves again", func() bool { return router.ReadVersion("events", version).Status == scatter.Complete })
	})
}

func TestANamedVersionRefusesGrowingSegments(t *testing.T) {
	world.Run(t, leasing, func(t *testing.T, w *world.World) {
		writer := traffic.NewWriter(w, "writer")
		testkit.Must(writer.Apply(model.Intent{}, client.Op{Op: client.OpAdd, Segment: traffic.Line(writer.NewStream("live", "s1"), "a")}))
		time.Sleep(3 * time.Second)
		wantVersion(t, w, "live", scatter.CurrentVersion, scatter.Growing)
	})
}

func TestANamedVersionRefusesGrowingSegmentsWhateverElseIsMissing(t *testing.T) {
	for name, down := range map[string]string{"the growing one": "a", "a sealed one": "b"} {
		t.Run(name, func(t *testing.T) {
			world.Run(t, leasing, func(t *testing.T, w *world.World) {
				writer, router := traffic.NewWriter(w, "writer"), w.Routers[0]
				testkit.Must(writer.Add("live", "sealed", "b"))
				testkit.Must(writer.Apply(model.Intent{}, client.Op{Op: client.OpAdd, Segment: traffic.Line(writer.NewStream("live", "s1"), "a")}))
				time.Sleep(3 * time.Second)
				w.Server(down).Kill()
				time.Sleep(10 * time.Second)
				version := leaseCurrent(t, w, testkit.Must(writer.Add("events", "s1", "c")).Table)
				for _, q := range []scatter.Query{{}, {AllowPartial: true}} {
					q.Table, q.Version = "live", version
					run := scatter.NewRun[int](router.Coordinator())
					testkit.Check(run.Start(time.Now(), q))
					if !run.Done() {
						t.Errorf("%+v goes ahead", q)
					} else if o := run.Outcome(); o.Reason != scatter.Growing {
						t.Errorf("%+v got %+v", q, o)
					}
				}
			})
		})
	}
}

// The ledger makes do without a dead server's entries once it has over 512.
func TestALeaseKeepsManyCopiesThroughTheirServersRestart(t *testing.T) {
	world.Run(t, leasing, func(t *testing.T, w *world.World) {
		writer, source := traffic.NewWriter(w, "writer"), w.Server("a")
		old := addRange(writer)
		version := leaseCurrent(t, w, "events")
		compact(w, writer, old[:300], "first", "b")
		compact(w, writer, old[300:], "second", "b")
		source.Kill()
		time.Sleep(3 * w.Config.Grace)
		source.Start()
		w.Await("the server is back", source.Present)
		time.Sleep(3 * w.Config.Grace)
		wantVersion(t, w, "events", version, "")
	})
}

func TestAnExportKeepsItsVersionWhileItsClientIsSlowerThanALease(t *testing.T) {
	world.Run(t, leasing, func(t *testing.T, w *world.World) {
		writer, source := traffic.NewWriter(w, "writer"), w.Server("a")
		data := testkit.Must(writer.Add("events", "s1", "a"))
		other := testkit.Must(writer.Add("events", "s2", "a"))
		version := leaseCurrent(t, w, "events")
		export := scatter.NewRun[int](w.Routers[0].Coordinator())
		testkit.Check(export.Start(time.Now(), scatter.Query{Query: plan.Query{Table: "events"}, Version: version, Stream: true}))
		export.Release(time.Now(), 1)
		first, _ := export.Next(time.Now())
		export.Reply(time.Now(), first.Ticket, 0, nil)
		testkit.Must(writer.Apply(model.Intent{}, traffic.Move(data, "a", "b"), traffic.Move(other, "a", "b")))
		for until := time.Now().Add(2 * w.Config.Lease); time.Now().Before(until) && !export.Done(); export.Tick(time.Now()) {
			time.Sleep(min(time.Until(export.Wake()), time.Until(until)))
		}
		if !export.Release(time.Now(), 1) || len(source.Holds()) == 0 {
			t.Errorf("when the export asks for its next piece, the server has %v", source.Holds())
		}
		export.Reset()
		w.Await("the lease has ended", func() bool { return len(source.Holds()) == 0 })
	})
}

func TestAnOperatorEndsALeaseThatAClientKeepsRenewing(t *testing.T) {
	world.Run(t, leasing, func(t *testing.T, w *world.World) {
		writer, router := traffic.NewWriter(w, "writer"), w.Routers[0]
		data := testkit.Must(writer.Add("events", "s1", "a"))
		version := leaseCurrent(t, w, "events")
		testkit.Must(writer.Apply(model.Intent{}, traffic.Move(data, "a", "b")))
		time.Sleep(w.Config.Grace)
		wantVersion(t, w, "events", version, "")

		testkit.Must(writer.Apply(model.Intent{}, client.Op{Op: client.OpEndLeases}))
		for until := time.Now().Add(w.Config.Grace); time.Now().Before(until); time.Sleep(time.Second) {
			router.ReadVersion("events", version)
		}
		if held := w.Server("a").Holds(); len(held) > 0 {
			t.Errorf("the server has %v", held)
		}
		wantVersion(t, w, "events", version, scatter.VersionGone) // The second router has been idle, with a lease that it thinks good.
		if o := router.ReadVersion("events", scatter.CurrentVersion); o.Status != scatter.Complete {
			t.Errorf("beginning again: %+v", o)
		}
	})
}

func TestTheCurrentVersionIsAsFreshAsItsAnswerSays(t *testing.T) {
	world.Run(t, world.Config{Members: 1}, func(t *testing.T, w *world.World) {
		writer, router := traffic.NewWriter(w, "writer"), w.Routers[0]
		testkit.Must(writer.Add("events", "s1", "a"))
		w.Await("the router has the table", func() bool { return router.Version() >= w.Model.Head() })
		heal := w.Net.Isolate(router.Name)
		testkit.Must(writer.Add("events", "s2", "a"))
		missed, acknowledged := w.Model.Head(), time.Now()
		time.Sleep(4 * time.Second)
		query := scatter.NewRun[int](router.Coordinator())
		testkit.Check(query.Start(time.Now(), scatter.Query{Query: plan.Query{Table: "events"}, Version: scatter.CurrentVersion}))
		heal()
		for !query.Done() {
			time.Sleep(time.Second) // So the router has caught up by the time that the query sees its lease.
			query.Tick(time.Now())
			if request, ok := query.Next(time.Now()); ok {
				query.Reply(time.Now(), request.Ticket, 0, nil)
			}
		}
		if o := query.Outcome(); o.Status != scatter.Complete || o.Version < missed && o.Age < time.Since(acknowledged) {
			t.Errorf("%v after version %d was acknowledged: %+v", time.Since(acknowledged), missed, o)
		}
	})
}
