package roster

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/store/servers/copies"
)

func TestAServersRecordSaysWhetherItKeepsOrphans(t *testing.T) {
	run(t, 3, func(t *testing.T, g *rig) {
		want := func(when string, marks ...copies.Orphans) {
			t.Helper()
			time.Sleep(2 * deadAfter)
			for i, s := range g.servers {
				if record, _ := g.head.Load().Server(s.id); copies.OrphansOf(record) != marks[i] {
					t.Fatalf("%s, server %d has %q, want %q", when, i, copies.OrphansOf(record), marks[i])
				}
			}
		}
		g.put("forgotten", 0, 1)
		g.servers[0].kill()
		g.servers[1].kill()
		g.drop("forgotten")
		want("before the restore", copies.NoOrphans, copies.NoOrphans, copies.NoOrphans)

		g.epoch.Store(g.head.Load().Version())
		g.elect(0)
		g.servers[0].start()
		want("after it", copies.SomeOrphans, copies.UnknownOrphans, copies.NoOrphans)
		g.servers[0].kill()
		g.elect(1)
		want("after an election", copies.SomeOrphans, copies.UnknownOrphans, copies.NoOrphans)

		g.servers[0].start()
		g.servers[1].start()
		want("once both have returned", copies.SomeOrphans, copies.SomeOrphans, copies.NoOrphans)
		g.servers[0].holder.ReleaseOrphans()
		want("after a release", copies.NoOrphans, copies.SomeOrphans, copies.NoOrphans)
	})
}
