package sim

import (
	"errors"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/cli"
	"github.com/tidemark/tidemark/internal/store/backup"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/scatter"
	"github.com/tidemark/tidemark/test/sim/model"
	"github.com/tidemark/tidemark/test/sim/traffic"
	"github.com/tidemark/tidemark/test/sim/world"
)

func TestDataThatIsBuiltAgainAfterARefusalIsLoadedAfresh(t *testing.T) {
	world.Run(t, world.Config{Members: 1}, func(t *testing.T, w *world.World) {
		writer, server := traffic.NewWriter(w, "writer"), w.Server("a")
		first := testkit.Must(writer.Add("events", "day", "b"))
		build := func() *model.Data { return w.Model.Seal("events", "day", first.Rows) }
		refresh := func(data *model.Data) traffic.Request {
			line := traffic.Line(data, "a")
			line.Content = "monday"
			return writer.Change(model.Intent{}, client.Change{IfVersion: new(w.Model.Head()), Ops: []client.Op{{Op: client.OpPut, Segment: line}}})
		}
		refused, rebuilt := build(), build()

		server.Slow.Store(true)
		send, ended := refresh(refused), make(chan error, 1)
		go func() {
			_, err := send()
			ended <- err
		}()
		time.Sleep(time.Second) // Another writer gets in while the server loads.
		testkit.Must(writer.Apply(model.Intent{}, client.Op{Op: client.OpPut, Segment: traffic.Line(build(), "b")}))
		err := <-ended
		if reply, ok := errors.AsType[*client.Error](err); !ok || reply.StatusCode != http.StatusConflict {
			t.Fatalf("the overtaken change got %v", err)
		}
		server.Slow.Store(false)

		testkit.Must(refresh(rebuilt)())
		held := server.Holds()
		if len(held) == 0 {
			t.Fatal("the change committed, and its server holds nothing")
		}
		testkit.KnownBug(t, "a new change with the same content takes the refused build's copy", slices.Equal(held, []*model.Data{refused}))
	})
}

func TestALostZoneIsRetiredAfterARecoveryAndARollCall(t *testing.T) {
	world.Run(t, world.Config{Servers: 2, Grace: 3 * time.Second}, func(t *testing.T, w *world.World) {
		writer := traffic.NewWriter(w, "writer")
		testkit.Must(writer.Apply(model.Intent{}, client.Op{Op: client.OpServer, Server: "b", Zone: new("east")}))
		testkit.Must(writer.Add("events", "s1", "a", "b"))
		time.Sleep(w.Config.Grace)

		w.Server("b").Wipe()
		w.Members[0].Kill()
		for _, m := range w.Members[1:] {
			m.Wipe()
		}
		testkit.Must(w.Members[0].Recover(backup.Options{Lost: []string{"store-1", "store-2"}}))
		for _, m := range w.Members {
			m.Start()
		}
		time.Sleep(4 * w.Config.Grace)

		operator := traffic.NewWriter(w, "operator")
		testkit.Must(operator.Apply(model.Intent{}, client.Op{Op: client.OpRollCall}))
		_, err := cli.RetireZone(t.Context(), operator.Store, "east")
		if err != nil && !strings.Contains(err.Error(), "has not accounted for its copies") {
			t.Fatal(err)
		}
		testkit.KnownBug(t, "a server that is gone for good must run again before its zone is retired", err != nil)
	})
}

func TestTheCapOnLeasesCountsNoReplicaThatWasNeverLoaded(t *testing.T) {
	cfg := leasing
	cfg.LeaseBytes = 5 << 20
	world.Run(t, cfg, func(t *testing.T, w *world.World) {
		writer, broken := traffic.NewWriter(w, "writer"), w.Server("b")
		broken.FailsLoads.Store(true)
		data := writer.NewData("events", "s1", 1)
		line := traffic.Line(data, "a")
		line.Bytes = 10 << 20
		testkit.Must(writer.Apply(model.Intent{Brings: data.Rows}, client.Op{Op: client.OpAdd, Segment: line}))
		version := leaseCurrent(t, w, "events")

		for _, line.Offline = range [][]string{{"b"}, nil} {
			testkit.Must(writer.Apply(model.Intent{}, client.Op{Op: client.OpPut, Segment: line}))
		}
		last := page(w, "events", version, 20*time.Second)
		if held := broken.Holds(); len(held) > 0 {
			t.Fatalf("the server that cannot load holds %v", held)
		}
		testkit.KnownBug(t, "a replica that never loaded counts as leased disk", last.Reason == scatter.VersionGone && strings.Contains(last.Message, "--version-lease-bytes"))
	})
}
