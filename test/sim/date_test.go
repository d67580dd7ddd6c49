package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/test/sim/model"
	"github.com/tidemark/tidemark/test/sim/traffic"
	"github.com/tidemark/tidemark/test/sim/world"
)

// To members that start again, an outage looks just like clocks that have jumped ahead.
func TestTheStoresDateGainsOnlyTheTimeForWhichAMemberHasLed(t *testing.T) {
	world.Run(t, world.Config{}, func(t *testing.T, w *world.World) {
		writer := traffic.NewWriter(w, "writer")
		expectBehind := func(when string, want time.Duration) {
			testkit.Must(writer.Add("events", when, "a"))
			view := testkit.Must(writer.Store.CurrentCluster(t.Context()))
			if behind := time.Since(time.UnixMilli(view.Date)); (behind - want).Abs() > time.Minute {
				t.Errorf("%s, the date is %v behind, want %v", when, behind, want)
			}
		}
		expectBehind("at first", 0)
		idle := testkit.Must(writer.Store.CurrentCluster(t.Context())).Version
		time.Sleep(130 * time.Second)
		if now := testkit.Must(writer.Store.CurrentCluster(t.Context())).Version; now != idle {
			t.Errorf("an idle store went from version %d to %d", idle, now)
		}
		expectBehind("after an idle time", 0)

		testkit.Must(writer.Apply(model.Intent{}, client.Op{Op: client.OpDate, To: fmt.Sprint(time.Now().Add(-48 * time.Hour).UnixMilli())}))
		w.Elect()
		time.Sleep(130 * time.Second)
		expectBehind("under another leader", 48*time.Hour)

		for _, m := range w.Members {
			m.Kill()
		}
		time.Sleep(5 * time.Minute)
		for _, m := range w.Members {
			m.Start()
		}
		w.Leader()
		time.Sleep(10 * time.Second)
		expectBehind("after an outage", 48*time.Hour+5*time.Minute)
	})
}
