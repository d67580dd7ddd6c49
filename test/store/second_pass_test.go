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
			_, old, run := f.swapAndMove(server(0), server(2))
			strict := segment("u", "p", 1, server(0), server(2))
			strict.Partition = new(int32(0))
			var kept int
			var note string
			options := f.asOfNow(prune)
			jobs := map[string]func() error{
				"import": func() error {
					done, err := f.Store().Import(f.ctx, jsonLines(append(slices.Clone(old), strict)), options)
					kept, note = done.Kept, done.Note
					return err
				},
				"revert": func() error {
					done, err := f.Store().Revert(f.ctx, run)
					kept, note = done.Kept, done.Note
					return err
				},
			}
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
			f.must(<-ended)
			if _, switched := f.head()["t/"+old[0].Name]; !switched || kept != 1 || !strings.Contains(note, "zone or tier") || strings.Contains(note, "nothing was changed") {
				t.Fatalf("its data is in: %t; it kept %d, and says %q", switched, kept, note)
			}
			f.apply(settings("u", map[string]string{"require_zone": ""}))
			f.must(jobs[name]())
			f.same("kept by another run", kept, 0)
			f.same("its servers", f.head()["u/p"].Replicas, strict.Replicas)
		})
	}
}

func TestALargeRevertIsNotHeldToAZoneThatItStopsRequiring(t *testing.T) {
	f := start(t, clustertest.Options{Stores: 1})
	north := declare("y")
	north.Zone = new("north")
	f.apply(declare("x"), north)
	old := generation(1, "x")[:2*justStaged]
	first := f.load(old) + 1
	f.load(generation(1, "y")[:2*justStaged])
	f.revertVersions(first, f.apply(settings("t", map[string]string{"require_zone": "north"})))
	f.same("placement", f.head(), listingOf(old...))
	f.same("the requirement", f.settingsOf("t")["require_zone"], "")
}
