package roster

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/placement"
)

func TestAServerThatReturnsRejoinsAStreamWhereNoOtherMakesUpForIt(t *testing.T) {
	for name, c := range map[string]struct {
		settings        placement.Attrs
		sealed, growing []placement.ServerID
		want            string
	}{
		"its strict partition":    {placement.Attrs{"replicas": "2", "policy": "strict_groups"}, []placement.ServerID{0, 1}, []placement.ServerID{0, 2}, "[0 1 2] []"},
		"no spare server":         {placement.Attrs{"replicas": "2"}, []placement.ServerID{0, 1}, []placement.ServerID{0}, "[0 1] []"},
		"another took its place":  {placement.Attrs{"replicas": "2"}, []placement.ServerID{0, 1}, []placement.ServerID{0, 2}, "[0 2] []"},
		"not its partition":       {placement.Attrs{"replicas": "2"}, []placement.ServerID{0, 2}, []placement.ServerID{0}, "[0] []"},
		"the writer's own choice": {placement.Attrs{}, []placement.ServerID{0, 1}, []placement.ServerID{0}, "[0] []"},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, 3, func(t *testing.T, g *rig) {
				g.put("sealed", c.sealed...)
				stopped := g.servers[1]
				disk := stopped.copyDisk()
				stopped.kill()
				time.Sleep(2 * deadAfter)
				g.put(growing, c.growing...)
				g.write(func(*placement.Snapshot) *placement.Delta {
					d := putDelta()
					d.Tables[0].Settings = c.settings
					return d
				})
				g.elect(1) // It needs nothing from the term in which the server was left out.
				time.Sleep(time.Minute)
				v := g.version()
				stopped.restartWith(disk)
				time.Sleep(time.Minute)
				g.wantPlaced(growing, c.want)
				for _, each := range g.logAfter(v) {
					seg, _ := each.after.Table(table).Lookup(growing)
					if record, _ := each.after.Server(1); record.Alive && (standingOf(&seg, 1) == unlisted) != (standingOf(new(g.segment(growing)), 1) == unlisted) {
						t.Errorf("version %d marks the server up before it lists it", each.after.Version())
					}
				}
			})
		})
	}
}
