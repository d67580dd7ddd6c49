package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/store/backup"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/test/sim/model"
	"github.com/tidemark/tidemark/test/sim/traffic"
	"github.com/tidemark/tidemark/test/sim/world"
)

// A router holds no ledger, so the restored store does not know that the source keeps a copy.
func TestARestoreFromARouterRetiresNoServerWhoseLastCopyIsOnAVolumeThatIsAway(t *testing.T) {
	for name, lostFirst := range map[string]bool{"lost before": true, "lost during the outage": false} {
		t.Run(name, func(t *testing.T) {
			world.Run(t, world.Config{}, func(t *testing.T, w *world.World) {
				writer, source, target := traffic.NewWriter(w, "writer"), w.Server("a"), w.Server("b")
				data := testkit.Must(writer.Add("events", "s1", "a"))
				saved := testkit.Must(w.Members[0].Backup())
				testkit.Must(writer.Apply(model.Intent{}, traffic.Move(data, "a", "b")))
				source.Unmount()
				source.Start()
				lose := func() {
					target.Wipe()
					target.FailsLoads.Store(true)
					target.Start()
				}
				if lostFirst {
					lose()
					time.Sleep(3 * time.Second)
				} else {
					source.Kill()
					time.Sleep(time.Second)
				}

				for _, m := range w.Members {
					m.Wipe()
				}
				lose()
				source.Start()
				testkit.Must(w.Members[0].Restore(saved, backup.Options{}))
				for _, m := range w.Members {
					m.Start()
				}
				time.Sleep(2 * w.Config.Grace)
				source.Kill()
				time.Sleep(3 * time.Second)
				if writer.Retire("a") == nil {
					t.Error("the server with the last copy was retired")
				}
			})
		})
	}
}

// Nothing in the second restore's reach has heard of the first, so it cannot keep what came after that.
// If the first ran on a clock that was ahead, the unseen copy's id is above all that the second has issued.
func TestAServerKeepsAsAnOrphanWhatARestoreGaveUpUnseen(t *testing.T) {
	for name, ahead := range map[string]time.Duration{"right clocks": 0, "the first was a year ahead": 365 * 24 * time.Hour} {
		t.Run(name, func(t *testing.T) {
			world.Run(t, world.Config{}, func(t *testing.T, w *world.World) { giveUpUnseen(t, w, ahead) })
		})
	}
}

func giveUpUnseen(t *testing.T, w *world.World, ahead time.Duration) {
	writer, holder := traffic.NewWriter(w, "writer"), w.Server("a")
	testkit.Must(writer.Add("events", "saved", "a", "b"))
	saved := testkit.Must(w.Members[0].Backup())
	restore := func(ahead time.Duration) *backup.Report {
		for _, m := range w.Members {
			m.Wipe()
		}
		now := func() time.Time { return time.Now().Add(ahead) }
		report := testkit.Must(w.Members[0].Restore(saved, backup.Options{Above: saved.Version, Now: now}))
		for _, m := range w.Members {
			m.Start()
		}
		w.Leader()
		time.Sleep(10 * time.Second)
		return report
	}
	first := restore(ahead)
	unseen := testkit.Must(writer.Add("events", "unseen", "a"))
	for _, r := range w.Routers {
		r.Kill()
	}
	for _, s := range w.Servers() {
		s.Kill()
	}
	// Nobody is left to hear the members, and their disks go next. Idle, they would cost most of the test's CPU.
	for _, m := range w.Members {
		m.Kill()
	}
	time.Sleep(5 * time.Minute)
	if second := restore(0); second.Issued >= first.Epoch {
		t.Fatalf("it knew of the first: %+v", second)
	}
	for _, s := range w.Servers() {
		s.Start()
	}
	time.Sleep(3 * w.Config.Grace)
	testkit.Must(writer.Store.Apply(t.Context(), client.Change{Ops: []client.Op{{Op: client.OpRollCall}}}))
	time.Sleep(3 * w.Config.Grace)
	view := testkit.Must(writer.Store.CurrentCluster(t.Context()))
	if !slices.Contains(holder.Holds(), unseen) || view.Servers[0].Orphans != 1 {
		t.Errorf("the server holds %v, and is listed as %+v", holder.Holds(), view.Servers[0])
	}
	_, err := writer.Store.Apply(t.Context(), client.Change{Ops: []client.Op{{Op: client.OpDrain, Server: "a"}}})
	if err == nil || !strings.Contains(err.Error(), "orphan") {
		t.Errorf("a drain of the orphan's server gave %v", err)
	}
}
