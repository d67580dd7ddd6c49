package store_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/testkit"
)

// swapAndMove swaps table "t" for other data, and moves strict table "u" from some servers to server 1.
// It returns the jobs that take both back, the data that those bring, and the revert's versions.
func (f fleet) swapAndMove(from ...string) (jobs map[string]func() error, old []client.Segment, run client.Revert) {
	old = generation(1, "x")[:justStaged]
	strict := segment("u", "p", 1, from...)
	strict.Partition = new(int32(0))
	file := append(slices.Clone(old), strict)
	f.apply(declare("x"))
	f.load(file)
	f.apply(settings("u", map[string]string{"policy": "strict_groups"}))
	strict.Replicas = []string{server(1)}
	first := f.apply(put(strict))
	last := f.load(generation(3, "x")[:justStaged])
	run = client.Revert{From: first, To: last}
	return map[string]func() error{"import": f.importing(f.Store(), file, prune), "revert": f.reverting(run)}, old, run
}

func TestALargeJobThatIsRefusedOverAStrictMoveChangesNothing(t *testing.T) {
	for _, name := range []string{"import", "revert"} {
		t.Run(name, func(t *testing.T) {
			f := start(t, clustertest.Options{Stores: 1, Servers: 2})
			jobs, _, _ := f.swapAndMove(server(0))
			f.apply(declareAs(server(0), client.Draining))
			f.expectNeedsForce("draining", jobs[name])
		})
	}
}

func TestALargeRevertOfAStrictMoveOntoADeadServerChangesNothing(t *testing.T) {
	f := start(t, clustertest.Options{Stores: 1, Servers: 2})
	_, _, run := f.swapAndMove(server(0))
	f.Nodes(cluster.Server)[0].Kill()
	f.eventually(func() error {
		if state := f.view().Servers[0].State; state != client.Down {
			return fmt.Errorf("the server is %s", state)
		}
		return nil
	})
	before := f.head()
	for _, r := range []client.Revert{{DryRun: true}, {}, {Force: true}} {
		r.From, r.To = run.From, run.To
		if err := f.reverting(r)(); err == nil || !strings.Contains(err.Error(), "nothing was changed") || strings.Contains(err.Error(), "has been changed") {
			t.Errorf("%+v ended with %v, want it refused with nothing changed", r, err)
		}
		f.same("placement after the refusal", f.head(), before)
	}
}

func TestALargeJobThatStopsAfterItsSwitchSaysThatItsDataIsIn(t *testing.T) {
	for _, name := range []string{"import", "revert"} {
		t.Run(name, func(t *testing.T) {
			f := start(t, clustertest.Options{Stores: 1, Servers: 3, StoreFlags: slowly})
			jobs, old, _ := f.swapAndMove(server(0), server(2))
			f.apply(client.Op{Op: client.OpServer, Server: server(1), Zone: new("north")})
			f.awaitStub(2, 0, 0)
			// The job waits in its first pass until server 2 is started again, with no delay.
			f.delayLoads(2, time.Hour)
			ended := make(chan error, 1)
			go func() { ended <- jobs[name]() }()
			f.eventually(func() error {
				if f.view().Servers[2].Loading == 0 {
					return errors.New("no load is ordered")
				}
				return nil
			})
			// The requirement comes too late for the job to foresee that it bars the move.
			f.apply(settings("u", map[string]string{"require_zone": "north"}))
			slow := f.Nodes(cluster.Server)[2]
			slow.Kill()
			f.must(slow.Start())
			err := <-ended
			if err == nil || !strings.Contains(err.Error(), "zone or tier") {
				t.Fatalf("the job ended with %v, want its move refused", err)
			}
			_, switched := f.head()["t/"+old[0].Name]
			f.same("whether the error says that the data has changed", strings.Contains(err.Error(), "its data has been changed"), switched)
			testkit.KnownBug(t, "a large job whose strict move is barred while it runs is refused after its data has changed", switched)
		})
	}
}
