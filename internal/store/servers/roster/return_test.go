package roster

import (
	"maps"
	"testing"
	"time"

	"github.com/tidemark/tidemark/placement"
)

func TestALaggardComesOnlineInTheVersionThatMarksTheFurthestServerDown(t *testing.T) {
	for name, stop := range map[string]func(*dataServer){
		"it leaves": func(s *dataServer) { _ = s.holder.Leave(s.rig.t.Context()) },
		"it dies":   (*dataServer).kill,
	} {
		run(t, 2, func(t *testing.T, g *rig) {
			g.put(growing, 0, 1)
			g.servers[1].stall()
			time.Sleep(time.Minute + tick/3)
			v := g.version()
			stop(g.servers[0])
			time.Sleep(2 * deadAfter)
			for _, version := range g.logAfter(v) {
				seg, _ := version.after.Table(table).Lookup(growing)
				if s, _ := version.after.Server(0); !s.Alive && standingOf(&seg, 1) != online {
					t.Errorf("when %s, version %d has no usable replica", name, version.after.Version())
				}
			}
			if g.alive(0) {
				t.Errorf("when %s, it is not marked down", name)
			}
		})
	}
}

func TestALabelGoesOnceItsServerNoLongerGivesIt(t *testing.T) {
	run(t, 1, func(t *testing.T, g *rig) {
		restart := func(labels map[string]string) {
			s := g.servers[0]
			s.kill()
			cfg := s.config()
			cfg.Attrs = labels
			s.holder, s.stop = g.runHolder(cfg)
			time.Sleep(2 * deadAfter)
		}
		restart(map[string]string{"tier": "cold"})
		g.write(func(head *placement.Snapshot) *placement.Delta {
			s, _ := head.Server(0)
			s.Attrs = maps.Clone(s.Attrs)
			s.Attrs["zone"] = "a writer's"
			return &placement.Delta{Servers: []placement.Server{s}}
		})
		restart(nil)
		g.servers[0].kill()
		if s, _ := g.head.Load().Server(0); !maps.Equal(s.Attrs, placement.Attrs{"zone": "a writer's"}) {
			t.Errorf("its labels are %v", s.Attrs)
		}
	})
}
