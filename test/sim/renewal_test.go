package sim

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/test/sim/model"
	"github.com/tidemark/tidemark/test/sim/traffic"
	"github.com/tidemark/tidemark/test/sim/world"
)

// No later query asks for the renewal again.
func TestAVersionLastsFromItsLastQueryThoughItsRenewalCannotBeMadeAtOnce(t *testing.T) {
	for name, c := range map[string]struct {
		cut    time.Duration
		tables []string
	}{
		"another request is under way": {time.Second, []string{"clicks", "events"}},
		"the request fails":            {15 * time.Second, []string{"events"}},
	} {
		t.Run(name, func(t *testing.T) {
			cfg := leasing
			cfg.Routers = 1
			world.Run(t, cfg, func(t *testing.T, w *world.World) {
				writer, router := traffic.NewWriter(w, "writer"), w.Routers[0]
				testkit.Must(writer.Add("clicks", "s1", "b"))
				data := testkit.Must(writer.Add("events", "s1", "a"))
				version := leaseCurrent(t, w, "events")
				testkit.Must(writer.Apply(model.Intent{}, traffic.Move(data, "a", "b")))
				read := func() {
					for _, table := range c.tables {
						wantVersion(t, w, table, version, "")
					}
				}
				time.Sleep(time.Second)
				read() // The router has the version from now on.
				time.Sleep(cfg.Lease / 2)

				asked := time.Now()
				heal := w.Net.Cut(func(from, to string) bool { return from == router.Name && to == w.Members[0].Name })
				read()
				time.Sleep(c.cut)
				heal()
				time.Sleep(time.Until(asked.Add(cfg.Lease * 4 / 5)))
				wantVersion(t, w, "events", version, "")
				w.Await("the lease has ended", func() bool { return len(w.Server("a").Holds()) == 0 })
			})
		})
	}
}
