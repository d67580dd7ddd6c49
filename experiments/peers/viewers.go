package main

// This file has viewers refresh the mix's panels, on two clusters at once: one that keeps partial results, and one that does not.
// That one runs the last --bin, which may be a build from before there were any.

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/go-faster/jx"

	"github.com/tidemark/tidemark/experiments/peers/mix"
)

const meanViews = 10

func runViewers() {
	lake, data, order := folder("viewers"), mix.Generate(*seed, *mixRows), mixOrder()
	if *hourly {
		order = mix.Hourly
	}
	check(data.Write(lake, order))
	var clusters [2]*tidemark
	var left [2][]string
	both := func(do func(i int)) { inParallel(len(clusters), do) }
	both(func(i int) {
		flags := []string{"--data", lake, "--time", "events=ts", "--stores", "1"}
		build := (*builds)[0]
		if i == 0 {
			build = (*builds)[len(*builds)-1]
			flags = append(flags, noPartials(build)...)
		}
		flags = append(flags, "--node-flag=balancer=--extra=0") // Loads of extra replicas would count as the viewers' CPU.
		clusters[i] = startTidemark(build, "tidemark-sql", nil, flags...)
		clusters[i].name = []string{"without", "with"}[i]
		left[i] = clusters[i].decodeAll()
	})
	kinds := slices.DeleteFunc(slices.Clone(mix.Kinds), func(k *mix.Kind) bool {
		return slices.Contains(left[0], k.Name) || slices.Contains(left[1], k.Name)
	})
	fmt.Println("Left out, since DuckDB answers them:", left)
	fmt.Printf("%d %s rows of seed %d, at a load average of %.0f\n", *mixRows, order, *seed, loadAverage())

	// No panel is in two parts, so each part's first views are the first.
	random, seen := rand.New(rand.NewPCG(*seed, 1)), map[[2]any]bool{}
	for _, isLong := range []bool{true, false} {
		queries := slices.DeleteFunc(mix.Draw(random.Uint64(), kinds, 20**viewers), func(q mix.Query) bool {
			first, last := q.Days()
			return isLong && last-first < 7 || seen[[2]any{q.Kind, q.Tenant}]
		})[:*viewers]
		d := deck{queries, make([]mix.Answer, len(queries)), nil}
		inParallel(len(queries), func(i int) { d.answers[i], _ = data.Answer(&queries[i]) })
		var first, later []int
		for i, q := range queries {
			if panel := [2]any{q.Kind, q.Tenant}; seen[panel] {
				later = append(later, i)
			} else {
				first, seen[panel] = append(first, i), true
			}
			for random.IntN(meanViews) > 0 {
				later = append(later, i)
			}
		}
		random.Shuffle(len(later), func(i, j int) { later[i], later[j] = later[j], later[i] })
		fmt.Println(map[bool]string{true: "Windows of a week or more", false: "The mix's own windows"}[isLong])
		var spent [2]float64
		for part, views := range [][]int{first, later, later} { // The last is a screen that is left on, whose replicas have all seen it.
			both(func(i int) {
				t := clusters[i].view(d, views)
				if part < 2 {
					spent[i] += t.cpu["servers"]
				}
				fmt.Printf("  %-11s %-7s %v\n", []string{"first views", "later views", "once more"}[part], clusters[i].name, t)
			})
		}
		fmt.Printf("  first and later views: servers take %.1f times less CPU\n", spent[0]/spent[1])
	}
}

// view asks some of a deck's queries, from two clients. No two have the same bounds.
func (t *tidemark) view(d deck, views []int) *tally {
	var sent, taken atomic.Int64
	s := t.overHTTP(func(n int) question {
		at := views[taken.Add(1)-1]
		return question{sql: d.queries[at].SQL(n * 1001), check: d.answers[at].Check}
	})
	return measure(s, func(ask func(time.Time)) {
		var clients sync.WaitGroup
		for range 2 {
			clients.Go(func() {
				for sent.Add(1) <= int64(len(views)) {
					ask(time.Now())
				}
			})
		}
		clients.Wait()
	})
}

// decodeAll has every replica decode what each kind reads. It asks about a tenant that has no rows, so no viewer gains a partial result.
// It returns the kinds that are still not scanned.
func (t *tidemark) decodeAll() (left []string) {
	servers := roles{"servers": t.roles()["servers"]}
	for last, scanned := -1, 0; ; last, scanned = scanned, 0 {
		left = nil
		for _, kind := range mix.Kinds {
			q := mix.Draw(0, []*mix.Kind{kind}, 1)[0].Throughout()
			q.Tenant = mix.Tenants
			for variant := range 4 {
				var body jx.Encoder
				body.Obj(func(e *jx.Encoder) { e.Field("sql", func(e *jx.Encoder) { e.Str(q.SQL(variant)) }) })
				if !strings.Contains(string(call("POST", t.Gateways[0].URL+"/v1/sql", body.String())), `"scanned":true`) {
					left = append(left, kind.Name)
					break
				}
				scanned++
			}
		}
		waited := false
		for before := servers.cpu()["servers"]; ; waited = true { // They decode meanwhile.
			time.Sleep(time.Second)
			now := servers.cpu()["servers"]
			if now-before < 0.1 {
				break
			}
			before = now
		}
		if scanned == last && !waited {
			return left
		}
	}
}
