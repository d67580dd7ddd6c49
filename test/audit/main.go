// Command audit checks a Tidemark cluster from outside, under faults, against what its documents promise.
// It shares no code with the product. See README.md.
package main

import (
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"time"
)

func main() {
	var cfg config
	flag.Uint64Var(&cfg.seed, "seed", 1, "seed of the placement, workload and faults")
	flag.DurationVar(&cfg.duration, "for", 3*time.Minute, "how long to load the cluster")
	flag.IntVar(&cfg.stores, "stores", 3, "store members")
	flag.IntVar(&cfg.routers, "routers", 3, "routers")
	flag.IntVar(&cfg.faults, "faults", 8, "faults in each wave of 22 s")
	flag.IntVar(&cfg.bulk, "bulk", 13_000, "segments in the table that is replaced whole")
	flag.DurationVar(&cfg.gap, "gap", 25*time.Millisecond, "mean gap between one client's requests")
	flag.BoolVar(&cfg.chores, "chores", true, "also revert, drain, import, rewrite data and use external servers, and watch what servers hold")
	flag.BoolVar(&cfg.basic, "basic", false, "leave out base, content, uri and the replicas op, which the first release lacks")
	flag.StringVar(&cfg.analysts, "analysts", "", "also send payloads, keys and hybrid queries: to the audit's own `engine` behind sidecars, or to stubs with --work reference (stubs)")
	flag.BoolVar(&cfg.slow, "slow", false, "add a router on a link of 1 MB/s, and changes of 4 MB")
	flag.BoolVar(&cfg.swaps, "swaps", false, "also import and revert files of 10 MB, and hang up on some")
	flag.BoolVar(&cfg.balancer, "balancer", false, "run two balancers, with a hot partition, segments that name no servers, and a hybrid table under retention")
	flag.Float64Var(&cfg.extra, "extra", 0.05, "the balancers' --extra; at 0.005 the hot partition wants more than it allows")
	flag.BoolVar(&cfg.tls, "tls", false, "run under TLS, and try each role")
	flag.BoolVar(&cfg.restores, "restores", false, "in place of the usual workload and faults, restore the store and change its members")
	flag.BoolVar(&cfg.custody, "custody", false, "in place of them, try to make the store give up last copies, and then recover and restore it")
	all := flag.Bool("all", false, "with this seed, make four runs at once, in under 4 minutes: the engine, swaps and balancers, restores, and custody")
	flag.StringVar(&cfg.binary, "binary", "", "the program to check (default: build this repository's)")
	flag.Func("node-flag", "passed to `tidemark up`; may be repeated", func(s string) error { cfg.nodeFlags = append(cfg.nodeFlags, s); return nil })
	saved := flag.String("check", "", "check this record.json, and run nothing")
	flag.Parse()

	runs := []config{cfg}
	if *all {
		cfg.duration = 2 * time.Minute
		runs = []config{cfg, cfg, cfg, cfg}
		runs[0].analysts = "engine"
		runs[1].swaps, runs[1].balancer = true, true
		runs[2].restores = true
		runs[3].custody = true
	}
	codes := make([]int, len(runs))
	var group sync.WaitGroup
	for i, cfg := range runs {
		group.Go(func() { codes[i] = judge(cfg, *saved) })
	}
	group.Wait()
	os.Exit(slices.Max(codes))
}

// judge makes or loads a record, reports on it, and returns an exit code.
func judge(cfg config, saved string) int {
	r, err := obtain(&cfg, saved)
	if err != nil {
		fmt.Printf("audit seed=%d ERROR %v\n", cfg.seed, err)
		return 2
	}
	v := check(r)
	if len(v.violations) == 0 {
		os.RemoveAll(cfg.dir)
	} else if cfg.dir != "" {
		if err := save(r, cfg.dir); err != nil {
			fmt.Println("saving the record:", err)
		}
		fmt.Println("the record and the nodes' logs are in", cfg.dir)
	}
	report(os.Stdout, cfg.seed, r, v)
	return min(len(v.violations), 1)
}

// obtain loads a saved record, or makes a new one.
func obtain(cfg *config, saved string) (r *record, err error) {
	if saved != "" {
		text, err := os.ReadFile(saved)
		if err != nil {
			return nil, err
		}
		r = &record{}
		return r, json.Unmarshal(text, r)
	}
	if cfg.dir, err = os.MkdirTemp("", "tidemark-audit-"); err != nil {
		return nil, err
	}
	if cfg.binary == "" {
		if cfg.binary, err = build(cfg.dir); err != nil {
			return nil, err
		}
	}
	if r, err = run(*cfg); err != nil {
		return nil, fmt.Errorf("in %s: %w", cfg.dir, err)
	}
	return r, nil
}

func save(r *record, dir string) error {
	text, err := json.Marshal(r)
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(dir, "record.json"), text, 0o644)
}

func build(dir string) (string, error) {
	binary := filepath.Join(dir, "tidemark")
	if output, err := exec.Command("go", "build", "-o", binary, "github.com/tidemark/tidemark/cmd/tidemark").CombinedOutput(); err != nil {
		return "", fmt.Errorf("go build: %w: %s", err, output)
	}
	return binary, nil
}

// report prints the first few violations of each rule, then one line of totals.
func report(w io.Writer, seed uint64, r *record, v verdict) {
	counts := map[string]int{}
	for _, violation := range v.violations {
		if counts[violation.rule]++; counts[violation.rule] <= 3 {
			fmt.Fprintf(w, "%s: %s\n", violation.rule, violation.detail)
		}
	}
	outcome := "PASS"
	if len(counts) > 0 {
		outcome = "FAIL"
		for _, rule := range rules {
			if counts[rule] > 0 {
				outcome += fmt.Sprintf(" %s=%d", rule, counts[rule])
			}
		}
	}
	fmt.Fprintf(w, "audit seed=%d faults=%d queries=%d (complete=%d partial=%d refused=%d unanswered=%d; stale=%d unexcused=%d) changes=%d (and %d refused; deadlines=%d) reads=%d tasks=%v copies_gone=%d repeats=%d answers=%v receipts=%d violations=%d %s\n",
		seed, len(r.Faults), len(r.Answers), v.complete, v.partial, v.refused, v.lost, v.stale, v.calm,
		v.changes, v.refusedChanges, v.owed, len(r.Reads), v.tasks, v.gone, v.repeats, v.kinds, len(r.Receipts), len(v.violations), outcome)
}
