package roster

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/placement"
)

func TestAnOrphanThatIsOnlyStagedStaysAnOrphan(t *testing.T) {
	staged := placement.StagedName(table)
	for name, switches := range map[string]bool{"if the stage is given up": false, "until the switch": true} {
		t.Run(name, func(t *testing.T) {
			run(t, 1, func(_ *testing.T, g *rig) {
				write := func(tables ...placement.TableDelta) {
					g.write(func(*placement.Snapshot) *placement.Delta { return &placement.Delta{Tables: tables} })
					time.Sleep(time.Second)
				}
				s := g.servers[0]
				g.put("old", 0)
				g.put("lost", 0)
				lost := g.segment("lost")
				s.kill()
				g.drop("lost")
				g.epoch.Add(1)
				g.elect(1)
				time.Sleep(time.Second)
				s.start()
				time.Sleep(ample)

				write(placement.TableDelta{Name: staged, Take: true, Settings: placement.Attrs{}})
				write(placement.TableDelta{Name: staged, Put: []placement.Segment{lost}})
				want := "lost old"
				if switches {
					write(placement.TableDelta{Name: table, Take: true}, placement.TableDelta{Name: staged, Drop: true})
					g.drop("lost") // It is an ordinary replica by now.
					want = "old"
				} else {
					write(placement.TableDelta{Name: staged, Drop: true})
				}
				time.Sleep(ample)
				s.wantHolds(want)
			})
		})
	}
}
