// Workers compares a sidecar that measures its engine with ones that are given --workers.
// Each case has a cluster of its own, with three engines that take time by timers.
//
//	go run -C experiments ./workers -binary TIDEMARK -slots 2 -seed 1
package main

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/engine"
)

var (
	binary = flag.String("binary", "tidemark", "the program")
	slots  = flag.Int("slots", 2, "queries that an engine can run at once")
	seed   = flag.Uint64("seed", 1, "of the queries' costs")
	each   = flag.Int("clients", 0, "for each engine (default: enough to fill every worker)")
	warmup = flag.Duration("warmup", 25*time.Second, "load before the measurement")
	span   = flag.Duration("span", 15*time.Second, "of the measurement")
)

var servers = []string{"a", "b", "c"}

// unitMS is what most queries take.
func unitMS() int { return max(30, 3**slots/2) }

func main() {
	flag.Parse()
	var cases errgroup.Group
	for kind, slice := range map[string]time.Duration{"queues": time.Hour, "shares": time.Duration(unitMS()) * time.Millisecond} {
		// The engine's own count is what asking it would give.
		for _, workers := range []int{0, *slots, 2 * *slots, 32} {
			cases.Go(func() error {
				line, err := measure(slice, workers)
				fmt.Printf("seed %d, %d slots, %s, --workers %3d: %s\n", *seed, *slots, kind, workers, line)
				return err
			})
		}
	}
	if err := cases.Wait(); err != nil {
		log.Fatal(err)
	}
}

func measure(slice time.Duration, workers int) (string, error) {
	ctx, cancel := context.WithTimeout(context.Background(), *warmup+*span+time.Minute)
	defer cancel()
	dir, err := os.MkdirTemp("", "tidemark-workers-")
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(dir)
	opts := cluster.Options{Dir: filepath.Join(dir, "cluster"), Binary: *binary, Stores: 1, Routers: 1, Nodes: map[string]cluster.NodeOptions{}}
	for i, name := range servers {
		disk, err := os.MkdirTemp(dir, name)
		if err != nil {
			return "", err
		}
		handler, err := engine.Handler(disk, name)
		if err != nil {
			return "", err
		}
		e := httptest.NewServer(slowEngine{handler, make(chan struct{}, *slots), slice})
		defer e.Close()
		opts.Nodes[fmt.Sprint("server:", i)] = cluster.NodeOptions{Flags: []string{"--engine=" + e.URL, fmt.Sprint("--workers=", workers)}}
	}
	opts.Placement = filepath.Join(dir, "placement.jsonl")
	if err := os.WriteFile(opts.Placement, []byte(`{"table":"t","segment":"s","uri":"none","content":"1","replicas":["a","b","c"]}`+"\n"), 0o600); err != nil {
		return "", err
	}
	c, err := cluster.Start(ctx, opts)
	if err != nil {
		return "", err
	}
	defer c.Stop()
	return load(ctx, c.Router(0)), nil
}

// load has clients that ask in turn. A tenth of the queries take ten times as long.
func load(ctx context.Context, router *client.Router) string {
	var (
		clients sync.WaitGroup
		mu      sync.Mutex
		times   []time.Duration
		work    time.Duration
		refused int
	)
	from := time.Now().Add(*warmup)
	for n := range len(servers) * cmp.Or(*each, max(2**slots, 36)) {
		clients.Go(func() {
			random := rand.New(rand.NewPCG(*seed, uint64(n)))
			for time.Since(from) < *span {
				ms, began := unitMS()*(1+9*(random.IntN(10)/9)), time.Now()
				answer, err := router.Query(ctx, client.Query{Table: "t", Payload: fmt.Appendf(nil, `{"ms":%d,"n":%d}`, ms, random.Uint32())})
				mu.Lock()
				switch at := time.Since(from); {
				case at < 0 || at > *span:
				case err != nil || answer.Status != client.Complete:
					refused++
				default:
					times = append(times, time.Since(began))
					work += time.Duration(ms) * time.Millisecond
				}
				mu.Unlock()
				if answer.Status != client.Complete {
					time.Sleep(100 * time.Millisecond)
				}
			}
		})
	}
	clients.Wait()
	if len(times) == 0 {
		return "no answers"
	}
	slices.Sort(times)
	return fmt.Sprintf("%.0f%% of the slots' time was useful; %.0f answers a second; p99 %d ms; %d refused",
		100*work.Seconds()/span.Seconds()/float64(len(servers)**slots), float64(len(times))/span.Seconds(), times[len(times)*99/100].Milliseconds(), refused)
}
