package roster

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

// Versions stand for time here, since a commit takes none in the rig.
func TestAWipedServerIsUpAfterAsFewVersionsWhateverItsSize(t *testing.T) {
	versionsUntilUp := func(replicas int) (count int) {
		run(t, 2, func(t *testing.T, g *rig) {
			wiped := g.servers[0]
			wiped.kill()
			time.Sleep(ample)
			if g.alive(wiped.id) {
				t.Fatal("the stopped server is still up")
			}
			segments := make([]placement.Segment, replicas)
			for i := range segments {
				segments[i] = placement.Segment{ID: g.nextID.Add(1), Name: fmt.Sprintf("s%05d", i), End: 1, Rows: 1, Online: []placement.ServerID{wiped.id}}
			}
			g.write(func(*placement.Snapshot) *placement.Delta { return putDelta(segments...) })

			before := g.version()
			wiped.delay.Store(int64(time.Hour))
			wiped.start()
			time.Sleep(ample)
			count = 1 + slices.IndexFunc(g.logAfter(before), func(v version) bool {
				server, _ := v.after.Server(wiped.id)
				return server.Alive
			})
			if count == 0 {
				t.Fatalf("with %d replicas, it was never marked up", replicas)
			}
		})
		return count
	}
	small, large := versionsUntilUp(1), versionsUntilUp(2*amendLimit+1)
	testkit.KnownBug(t, "a wiped server is up only once every replica that it lacks is listed offline, in batches", large >= small+2)
}
