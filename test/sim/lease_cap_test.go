package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/scatter"
	"github.com/tidemark/tidemark/test/sim/model"
	"github.com/tidemark/tidemark/test/sim/traffic"
	"github.com/tidemark/tidemark/test/sim/world"
)

// keepReading expects a version to stay complete on every router.
func keepReading(t *testing.T, w *world.World, table string, version uint64, lasting time.Duration) {
	t.Helper()
	for until := time.Now().Add(lasting); time.Now().Before(until) && !t.Failed(); time.Sleep(time.Second) {
		wantVersion(t, w, table, version, "")
	}
}

func TestALongReaderKeepsOnlyTheTablesThatItReads(t *testing.T) {
	cfg := leasing
	cfg.Lease = 15 * time.Second
	world.Run(t, cfg, func(t *testing.T, w *world.World) {
		writer := traffic.NewWriter(w, "writer")
		read, other := testkit.Must(writer.Add("read", "s1", "a")), testkit.Must(writer.Add("other", "s1", "a"))
		testkit.Must(writer.Add("quiet", "s1", "c"))
		version := leaseCurrent(t, w, "read")
		testkit.Must(writer.Apply(model.Intent{}, traffic.Move(read, "a", "b"), traffic.Move(other, "a", "b")))

		keepReading(t, w, "read", version, 2*cfg.Lease)
		if held := w.Server("a").Holds(); !slices.Equal(held, []*model.Data{read}) {
			t.Errorf("the server keeps %v", held)
		}
		wantVersion(t, w, "other", version, scatter.VersionGone)
		wantVersion(t, w, "quiet", version, "") // It has lost nothing.

		for i := range 20 {
			w.Routers[0].ReadVersion(fmt.Sprint("made-up-", i), version)
		}
		leases := testkit.Must(w.Store.Lease(t.Context(), client.LeaseRequest{Version: version, Tables: []string{"read"}})).Leases
		if len(leases) != 2 {
			t.Errorf("two tables are read, and the leases are %+v", leases)
		}
	})
}

func TestLeasesKeepNoMoreDiskThanTheCap(t *testing.T) { testCap(t, false) }

func TestANewLeaderCountsWhatLeasesKeepAlready(t *testing.T) { testCap(t, true) }

func testCap(t *testing.T, elects bool) {
	const gigabyte = 1 << 30
	cfg := leasing
	cfg.Members, cfg.LeaseBytes = 3, 5*gigabyte/2
	world.Run(t, cfg, func(t *testing.T, w *world.World) {
		writer := traffic.NewWriter(w, "writer")
		small := testkit.Must(writer.Add("small", "s1", "a"))
		var large []*model.Data
		for i := range 4 {
			data := writer.NewData("large", fmt.Sprint("s", i), 4)
			line := traffic.Line(data, "a")
			line.Bytes = gigabyte
			testkit.Must(writer.Apply(model.Intent{Brings: data.Rows}, client.Op{Op: client.OpAdd, Segment: line}))
			large = append(large, data)
		}
		first := leaseCurrent(t, w, "large")
		testkit.Must(writer.Apply(model.Intent{}, traffic.Move(small, "a", "b")))
		var before []uint64
		move := func(data *model.Data) {
			before = append(before, testkit.Must(writer.Apply(model.Intent{}, traffic.Move(data, "a", "b")))-1)
		}
		move(large[0])
		move(large[1])
		keepReading(t, w, "large", first, 3*cfg.Grace) // That is within the cap.

		move(large[2])
		move(large[3])
		if elects {
			w.Elect()
		}
		time.Sleep(4 * cfg.Grace)
		held := w.Server("a").Holds()
		if len(held) != 3 || slices.Contains(held, large[0]) || slices.Contains(held, large[1]) {
			t.Errorf("the server keeps %v", held)
		}
		wantVersion(t, w, "large", first, scatter.VersionGone)
		if o := w.Routers[0].ReadVersion("large", before[1]); !strings.Contains(o.Message, "--version-lease-bytes") {
			t.Errorf("the last version past the cap: %+v", o)
		}
		wantVersion(t, w, "large", before[2], "")
		wantVersion(t, w, "small", first, "")
	})
}
