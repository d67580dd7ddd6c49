// Workers compares a sidecar that measures its engine with ones that are given --workers.
// Each case has a cluster of its own, and all run at once.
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
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster"
)

var (
	binary = flag.String("binary", "tidemark", "the program")
	slots  = flag.Int("slots", 2, "queries that an engine can run at once")
	seed   = flag.Uint64("seed", 1, "of the queries' costs")
	each   = flag.Int("clients", 0, "for each engine (default: enough to fill every worker)")
	warmup = flag.Duration("warmup", 25*time.Second, "load before the measurement")
	span   = flag.Duration("span", 15*time.Second, "of the measurement")

	kinds     = flag.String("kinds", "queues,shares", "of engine: those take time by timers, and computes and sqlite are pinned to -slots cores each")
	flags     = flag.String("workers", "", "values of --workers to compare, with 0 for none (default: 0, -slots, twice that, and 32)")
	engines   = flag.Int("engines", 3, "in each case")
	firstCore = flag.Int("first-core", 0, "that an engine is pinned to")
)

// processes are the engines that have their own.
var processes sync.WaitGroup

// unitMS is what most queries take.
func unitMS() int { return max(30, 3**slots/2) }

func main() {
	flag.Parse()
	if flag.Arg(0) == serveCommand {
		log.Fatal(serve(flag.Arg(1), flag.Arg(2), flag.Arg(3)))
	}
	var cases errgroup.Group
	for kind := range strings.SplitSeq(*kinds, ",") {
		// The engine's own count is what asking it would give.
		for workers := range strings.SplitSeq(cmp.Or(*flags, fmt.Sprintf("0,%d,%d,32", *slots, 2**slots)), ",") {
			cases.Go(func() error {
				line, err := measure(kind, workers)
				fmt.Printf("seed %d, %d slots, %s, --workers %3s: %s\n", *seed, *slots, kind, workers, line)
				return err
			})
		}
	}
	err := cases.Wait()
	processes.Wait()
	if err != nil {
		log.Fatal(err)
	}
}

func measure(kind, workers string) (string, error) {
	ctx, cancel := context.WithTimeout(context.Background(), *warmup+*span+time.Minute)
	defer cancel()
	dir, err := os.MkdirTemp("", "tidemark-workers-")
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(dir)
	opts := cluster.Options{Dir: filepath.Join(dir, "cluster"), Binary: *binary, Stores: 1, Routers: 1, Nodes: map[string]cluster.NodeOptions{}}
	var servers []string
	var pins pinned
	for i := range *engines {
		name := fmt.Sprint("engine-", i)
		servers = append(servers, strconv.Quote(name))
		disk, err := os.MkdirTemp(dir, name)
		if err != nil {
			return "", err
		}
		url, err := pins.startEngine(ctx, kind, disk, name)
		if err != nil {
			return "", err
		}
		opts.Nodes[fmt.Sprint("server:", i)] = cluster.NodeOptions{Flags: []string{"--engine=" + url, "--workers=" + workers}}
	}
	segment := filepath.Join(dir, "segment.db")
	if kind == "sqlite" {
		if err := writeSegment(ctx, segment); err != nil {
			return "", err
		}
	}
	opts.Placement = filepath.Join(dir, "placement.jsonl")
	line := fmt.Appendf(nil, `{"table":"t","segment":"s","uri":%q,"content":"1","replicas":[%s]}`+"\n", segment, strings.Join(servers, ","))
	if err := os.WriteFile(opts.Placement, line, 0o600); err != nil {
		return "", err
	}
	c, err := cluster.Start(ctx, opts)
	if err != nil {
		return "", err
	}
	defer c.Stop()
	return load(ctx, kind, pins, c.Router(0)), nil
}

// load has clients that ask in turn. A tenth of the queries take ten times as long.
func load(ctx context.Context, kind string, pins pinned, router *client.Router) string {
	var (
		clients sync.WaitGroup
		mu      sync.Mutex
		times   []time.Duration
		work    time.Duration
		refused int
	)
	from := time.Now().Add(*warmup)
	for n := range *engines * cmp.Or(*each, max(2**slots, 36)) {
		clients.Go(func() {
			random := rand.New(rand.NewPCG(*seed, uint64(n)))
			for time.Since(from) < *span {
				ms, began := unitMS()*(1+9*(random.IntN(10)/9)), time.Now()
				answer, err := router.Query(ctx, client.Query{Table: "t", Payload: payload(kind, ms, random.Uint32())})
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
	time.Sleep(time.Until(from))
	had := -pins.had()
	time.Sleep(*span)
	had += pins.had()
	clients.Wait()
	if len(times) == 0 {
		return "no answers"
	}
	slices.Sort(times)
	percent := func(d time.Duration) float64 { return 100 * d.Seconds() / span.Seconds() / float64(*engines**slots) }
	return fmt.Sprintf("%.0f%% of the slots' time was useful, and pinned engines had %.0f%%; %.0f answers a second; p99 %d ms; %d refused",
		percent(work), percent(had), float64(len(times))/span.Seconds(), times[len(times)*99/100].Milliseconds(), refused)
}
