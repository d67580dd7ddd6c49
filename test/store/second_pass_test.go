package store_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/testkit"
)

// swapAndMove swaps table "t" for other data, and moves strict table "u" from server 0 to server 1.
// It returns the jobs that take both back, and the data that those bring.
func (f fleet) swapAndMove() (jobs map[string]func() error, old []client.Segment) {
	old = generation(1, "x")[:justStaged]
	strict := segment("u", "p", 1, server(0))
	strict.Partition = new(int32(0))
	file := append(slices.Clone(old), strict)
	f.apply(declare("x"))
	f.load(file)
	f.apply(settings("u", map[string]string{"policy": "strict_groups"}))
	first := f.apply(move("u", "p", server(0), server(1)))
	last := f.load(generation(3, "x")[:justStaged])
	return map[string]func() error{"import": f.importing(f.Store(), file, prune), "revert": f.reverting(client.Revert{From: first, To: last})}, old
}

func TestALargeJobThatIsRefusedOverAStrictMoveChangesNothing(t *testing.T) {
	for _, name := range []string{"import", "revert"} {
		t.Run(name, func(t *testing.T) {
			f := start(t, clustertest.Options{Stores: 1, Servers: 2})
			jobs, _ := f.swapAndMove()
			f.apply(declareAs(server(0), client.Draining))
			f.expectNeedsForce("draining", jobs[name])
		})
	}
}

func TestALargeJobThatStopsAfterItsSwitchSaysThatItsDataIsIn(t *testing.T) {
	for _, name := range []string{"import", "revert"} {
		t.Run(name, func(t *testing.T) {
			f := start(t, clustertest.Options{Stores: 1, Servers: 2, StoreFlags: slowly})
			jobs, old := f.swapAndMove()
			f.apply(client.Op{Op: client.OpServer, Server: server(1), Zone: new("north")})
			f.awaitStub(0, 0, 0)
			var err error
			// The requirement comes too late for the job to foresee that it bars the move.
			f.whileLoading(func() error {
				err = jobs[name]()
				return nil
			}, func() { f.apply(settings("u", map[string]string{"require_zone": "north"})) })
			if err == nil || !strings.Contains(err.Error(), "zone or tier") {
				t.Fatalf("the job ended with %v, want its move refused", err)
			}
			_, switched := f.head()["t/"+old[0].Name]
			f.same("whether the error says that the data has changed", strings.Contains(err.Error(), "its data has been changed"), switched)
			testkit.KnownBug(t, "a large job whose strict move is barred while it runs is refused after its data has changed", switched)
		})
	}
}
