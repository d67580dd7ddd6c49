package roster

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/store/servers/copies"
	"github.com/tidemark/tidemark/placement"
)

func TestAServerIsMarkedOnceItKeepsNoUnlistedCopyFromAnEarlierRelease(t *testing.T) {
	run(t, 3, func(t *testing.T, g *rig) {
		want := func(when string, doubted ...bool) {
			t.Helper()
			time.Sleep(ample)
			for i, s := range g.servers {
				if record, _ := g.head.Load().Server(s.id); copies.MayKeepEarlier(record) != doubted[i] {
					t.Fatalf("%s, server %d has the labels %v", when, i, record.Attrs)
				}
			}
		}
		g.put("s", 0) // The rig's ids are as low as an earlier release's.
		g.elect(1)
		want("while no segment calls for marks", true, true, true)

		g.servers[2].kill()
		seg := g.segment("s")
		seg.Online = []placement.ServerID{3}
		g.write(func(*placement.Snapshot) *placement.Delta {
			delta := putDelta(seg)
			delta.Servers = []placement.Server{{ID: 3, Name: "external", External: true}}
			return delta
		})
		g.elect(0)
		want("after the upgrade", true, false, true)
		g.servers[0].kill()
		g.servers[0].start()
		g.servers[2].start()
		want("after restarts", true, false, false)
		g.servers[0].wantHolds("s")
		g.put("s", 1)
		want("once another has the copy", false, false, false)
	})
}
