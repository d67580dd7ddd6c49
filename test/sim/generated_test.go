package sim

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidemark/tidemark/test/sim/faults"
	"github.com/tidemark/tidemark/test/sim/traffic"
	"github.com/tidemark/tidemark/test/sim/world"
)

var (
	seeds     = flag.Uint64("seeds", 2, "how many seeds to run")
	firstSeed = flag.Uint64("first-seed", 0, "the first of them")
	length    = flag.Duration("length", 40*time.Second, "the simulated time for which each has traffic and faults, at most 8m")
	without   = flag.String("without", "", "operations and faults to leave out, with commas between")
)

// mix draws what one seed may do. Each leaves out about a third, since a bug that needs some steps in a row is often hidden by others.
func mix(random *rand.Rand, all []string) []string {
	return slices.DeleteFunc(all, func(name string) bool {
		return random.IntN(3) == 0 || slices.Contains(strings.Split(*without, ","), name)
	})
}

func TestGeneratedRunsKeepEveryRowAndReadItOnce(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		random := rand.New(rand.NewPCG(seed, seed))
		cfg := world.Config{Routers: 2, Servers: 5 + random.IntN(4), Grace: time.Duration(3+random.IntN(10)) * time.Second}
		if len(mix(random, []string{"short-log"})) > 0 {
			cfg.LogKeep = 16 << random.IntN(3)
		}
		writes := slices.DeleteFunc(traffic.Operations(), func(name string) bool { return name == traffic.Paging || name == traffic.Measuring })
		operations, nodeFaults, proxyFaults := mix(random, writes), mix(random, faults.Kinds()), mix(random, faults.ProxyKinds())
		if random.IntN(2) == 0 { // Leases put off the unloads that other checks need, so most seeds have none.
			operations, cfg.Lease = append(operations, mix(random, []string{traffic.Paging})...), cfg.Grace*time.Duration(1+random.IntN(3))/2
		}
		if seed%2 == 1 && len(operations) > 0 && !slices.Contains(strings.Split(*without, ","), traffic.Measuring) {
			operations = append(operations, traffic.Measuring)
		}
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			world.Run(t, cfg, func(t *testing.T, w *world.World) {
				if len(operations) == 0 {
					t.Skip("this seed has drawn no operation")
				}
				w.Model.Notef("%+v %v %v %v", cfg, operations, nodeFaults, proxyFaults)
				ctx, cancel := context.WithTimeout(t.Context(), *length)
				defer cancel()
				var harming sync.WaitGroup
				harming.Go(func() {
					time.Sleep(3 * time.Second) // The tables are made in peace.
					faults.Run(ctx, w, seed, nodeFaults)
				})
				done, err := traffic.Generator{Seed: seed, Operations: operations, Proxy: faults.Proxy(w.Model, proxyFaults, 2<<random.IntN(3))}.Run(ctx, w)
				harming.Wait()
				if err != nil || len(done) == 0 {
					t.Fatalf("the store did no operation: %v", err)
				}
				t.Log("done:", done)
				time.Sleep(2*cfg.Grace + 5*time.Second) // So that the last unloads are judged too.
			})
		})
	}
}
