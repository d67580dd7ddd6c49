package main

// This file runs package mix on the whole machine, which the load shares.

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/experiments/peers/mix"
	"github.com/tidemark/tidemark/internal/lab/cluster"
)

const (
	mixLimit = 25 * time.Millisecond
	// In a troubled run, a file is replaced every so often. A server is killed a third of the way in, and is back after another.
	troubledRun, replaceEvery = 15 * time.Second, 3 * time.Second
	mixServers, mixGateways   = 4, 2
)

var classes = []mix.Class{mix.Plain, mix.Rare, mix.DuckDB}

// mixRig is a cluster that serves the mix's table.
type mixRig struct {
	*tidemark
	data     *mix.Data
	lake     string
	editions int

	mu    sync.Mutex
	files [mix.Days]string // each day's, in the lake
}

// publish writes the manifest, by which a watcher knows that a change is whole.
func (m *mixRig) publish() {
	type file struct {
		Path  string `json:"path"`
		Bytes int64  `json:"bytes"`
	}
	var files []file
	for _, path := range m.files {
		files = append(files, file{filepath.Base(path), must(os.Stat(path)).Size()})
	}
	draft := filepath.Join(filepath.Dir(m.lake), "manifest")
	check(os.WriteFile(draft, must(json.Marshal(map[string]any{"files": files})), 0o600))
	check(os.Rename(draft, filepath.Join(filepath.Dir(m.files[0]), "_tidemark.json")))
}

// replace makes a file a day's, as a job should: a new name, then the manifest, and then the old file goes. It returns that name.
func (m *mixRig) replace(day int, with string) string {
	m.mu.Lock()
	defer m.mu.Unlock()
	old := m.files[day]
	m.files[day] = filepath.Join(filepath.Dir(old), fmt.Sprintf("day%02d-%d.parquet", day, m.editions))
	check(os.Rename(with, m.files[day]))
	m.publish()
	check(os.Remove(old))
	return filepath.Base(m.files[day])
}

func mixOrder() mix.Order {
	if *shuffled {
		return mix.Shuffled
	}
	return mix.Sorted
}

func startMix(build string, data *mix.Data) *mixRig {
	kept := filepath.Join(*work, "data", fmt.Sprintf("mix-%d-%d-%s", *seed, *mixRows, mixOrder()))
	if _, err := os.Stat(kept); err != nil {
		check(data.Write(kept+".part", mixOrder()))
		check(os.Rename(kept+".part", kept))
	}
	m := &mixRig{data: data, lake: folder("lake")}
	check(os.Mkdir(filepath.Dir(mix.File(m.lake, 0)), 0o755))
	for d := range mix.Days {
		m.files[d] = mix.File(m.lake, d)
		check(os.Link(mix.File(kept, d), m.files[d]))
	}
	m.publish()
	start := time.Now()
	// Most queries read the last day, which two servers hold, so each may use half the cores. `up` would give it an eighth.
	m.tidemark = startTidemark(build, "tidemark-sql", nil, append(noPartials(build), "--data", m.lake, "--time", "events=ts", "--every", "500ms",
		"--servers", fmt.Sprint(mixServers), "--gateways", fmt.Sprint(mixGateways), "--node-env", fmt.Sprint("server=GOMAXPROCS=", max(1, runtime.NumCPU()/2)))...)
	fmt.Printf("\n%s loaded %d %s rows of seed %d in %.0f s, on %d cores\n", m.name, *mixRows, mixOrder(), *seed, time.Since(start).Seconds(), runtime.NumCPU())
	return m
}

// A deck is queries with their answers. Each time round, their statements differ.
type deck struct {
	queries []mix.Query
	answers []mix.Answer
	inRange []int
}

func deal(data *mix.Data, kinds []*mix.Kind, n int) deck {
	d := deck{mix.Draw(*seed, kinds, n), make([]mix.Answer, n), make([]int, n)}
	inParallel(n, func(i int) { d.answers[i], d.inRange[i] = data.Answer(&d.queries[i]) })
	return d
}

func (d deck) only(classes ...mix.Class) (some deck) {
	for i, q := range d.queries {
		if slices.Contains(classes, q.Kind.Class) {
			some.queries = append(some.queries, q)
			some.answers = append(some.answers, d.answers[i])
		}
	}
	return some
}

func (d deck) question(n int) question {
	i, round := n%len(d.queries), n/len(d.queries)
	return question{sql: d.queries[i].SQL(round), check: d.answers[i].Check}
}

func (d deck) prepared(n int) question {
	i, round := n%len(d.queries), n/len(d.queries)
	sql, values := d.queries[i].Statement(round)
	return question{sql, values, d.answers[i].Check}
}

func (d deck) String() string {
	sizes, sum := slices.Sorted(slices.Values(d.inRange)), 0
	for _, size := range sizes {
		sum += size
	}
	return fmt.Sprintf("%d queries, whose tenant and range have %d rows at the median, %d on average and %d at the p99",
		len(sizes), sizes[len(sizes)/2], sum/len(sizes), sizes[len(sizes)*99/100])
}

// runMixed offers --rate while files are replaced and a server is killed. If that is beyond the cluster, it offers half of what the cluster can do.
func runMixed() {
	data := mix.Generate(*seed, *mixRows)
	whole := deal(data, mix.Kinds, 10_001) // An odd number, so that each query visits both gateways.
	fmt.Println(whole)
	for _, build := range *builds {
		m := startMix(build, data)
		m.warm(whole)
		m.offer(whole)
		holdIfAsked(m.overHTTP(whole.question))
		stopAll()
	}
}

// warm goes on until the scan has answered the queries twice through, since a server decodes each column when it is first asked for it.
func (m *mixRig) warm(d deck) {
	start := time.Now()
	for since := queriesSent.Load(); queriesSent.Load() < since+2*int64(len(d.queries)) && time.Since(start) < 40*time.Second; {
		if closedLoop(m.overHTTP(d.question), 32, time.Second); m.unscanned.Swap(0) > 0 {
			since = queriesSent.Load()
		}
	}
	fmt.Printf("  It warmed up for %.0f s\n", time.Since(start).Seconds())
}

// scans says how many answers DuckDB has given since the last call, what each server's columns take, and each gateway's hedges.
func (m *mixRig) scans() string {
	text := fmt.Sprintf("%d by DuckDB; columns in MiB:", m.unscanned.Swap(0))
	for _, server := range m.Servers {
		if found := columnBytes.FindSubmatch(call(http.MethodGet, server.URL+"/metrics", "")); found != nil {
			text += fmt.Sprintf(" %.0f", must(strconv.ParseFloat(string(found[1]), 64))/(1<<20))
		}
	}
	text += "; hedges so far:"
	for _, router := range m.Routers {
		if found := hedgesSent.FindSubmatch(call(http.MethodGet, router.URL+"/metrics", "")); found != nil {
			text += " " + string(found[1])
		}
	}
	return text
}

var (
	columnBytes = regexp.MustCompile(`\ntidemark_server_column_bytes (\S+)`)
	hedgesSent  = regexp.MustCompile(`\ntidemark_router_\w+\{kind="hedge"\} (\S+)`)
)

func (m *mixRig) offer(d deck) {
	fmt.Printf("At a load average of %.0f\n", loadAverage())
	closedLoop(m.overHTTP(d.question), 128, *span)
	busy := closedLoop(m.overHTTP(d.question), 128, *span)
	fmt.Printf("  128 clients     %6.0f/s  %v\n", busy.rate(), busy)
	rate := *mixRate
	if rate > busy.rate() {
		fmt.Printf("  MISSED: %.0f a second is beyond it\n", rate)
		rate = busy.rate() / 2
	}
	fmt.Printf("  open, calm      %6.0f/s  %v\n", rate, openLoop(m.overHTTP(d.question), rate, *span))
	fmt.Println("   ", m.scans())
	for run := range *runs {
		t, after := m.troubled(run, m.overHTTP(d.question), rate)
		t.cpu = nil // The killed server's is lost.
		fmt.Printf("  open, troubled  %6.0f/s  %v\n    each second's p99: %s\n   ", rate, t, t.bySecond(rate))
		for _, class := range classes {
			part := tally{right: slices.DeleteFunc(slices.Clone(t.right), func(s sample) bool { return d.queries[s.query%len(d.queries)].Kind.Class != class })}
			if len(part.right) > 0 {
				fmt.Printf(" %s p99 %.1f ms;", class, part.quantile(0.99).Seconds()*1e3)
			}
		}
		fmt.Println(" target met:", rate == *mixRate && t.isWithin(mixLimit) && after.isWithin(mixLimit))
		fmt.Printf("    and %.1f s more, until every new file was in use: %v\n", after.took.Seconds(), after)
		fmt.Println("   ", m.scans())
		if run+1 < *runs {
			m.warm(d) // The next run must not begin with a server that has only just started.
		}
	}
}

// bySecond gives the p99 in ms of each second's worth of right answers.
func (t *tally) bySecond(rate float64) (text string) {
	inTurn := slices.SortedFunc(slices.Values(t.right), func(a, b sample) int { return a.query - b.query })
	for second := range slices.Chunk(inTurn, max(1, int(rate))) {
		text += fmt.Sprintf(" %.0f", (&tally{right: second}).quantile(0.99).Seconds()*1e3)
	}
	return text
}

// troubled runs a load while the latest days, which most queries read, are replaced, and a server is killed.
// The load goes on until every new file is in use. That part is counted apart, so that it cannot thin out the rest's slow answers.
func (m *mixRig) troubled(run int, s system, rate float64) (during, after *tally) {
	m.editions++
	ctx, next := context.Background(), folder("next")
	days := make([]int, troubledRun/replaceEvery)
	inParallel(len(days), func(i int) {
		days[i] = mix.Days - 1 - i
		check(m.data.WriteDay(filepath.Join(next, fmt.Sprint(days[i])), days[i], mixOrder(), m.editions))
	})
	var troubles sync.WaitGroup
	var inUse atomic.Int64
	delays := make([]time.Duration, len(days))
	for i, d := range days {
		troubles.Go(func() {
			time.Sleep(time.Duration(i) * replaceEvery)
			name, start := m.replace(d, filepath.Join(next, fmt.Sprint(d))), time.Now()
			until(func() error {
				if m.contents()[name] == "" {
					return fmt.Errorf("the new %s is not in use", name)
				}
				return nil
			})
			delays[i] = time.Since(start).Round(100 * time.Millisecond)
			inUse.Add(1)
		})
	}
	owner, victim := must(cluster.Attach(m.dir)), run%mixServers
	troubles.Go(func() {
		time.Sleep(troubledRun / 3)
		must(owner.Inject(ctx, cluster.Kill, fmt.Sprint("server:", victim), troubledRun/3))
	})
	during = openLoop(s, rate, troubledRun)
	after = openLoopWhile(s, rate, func(time.Duration) bool { return int(inUse.Load()) < len(days) })
	troubles.Wait()
	fmt.Println("  New files were in use after", delays)
	m.Manifest = owner.Manifest()
	waitFor(m.Servers[victim].URL + "/readyz")
	return during, after
}

// contents says which data the store has under each segment's name.
func (m *mixRig) contents() map[string]string {
	contents := map[string]string{}
	placement := must(m.store().TablePlacement(context.Background(), "events", nil))
	defer placement.Close()
	for segment, err := range placement.All() {
		check(err)
		contents[segment.Name] = segment.Content
	}
	return contents
}

// runKinds times each kind of query alone, and each class on each interface.
func runKinds() {
	data := mix.Generate(*seed, *mixRows)
	whole := deal(data, mix.Kinds, 5001)
	for _, build := range *builds {
		m := startMix(build, data)
		m.warm(whole)
		fmt.Printf("One client, at a load average of %.0f\n", loadAverage())
		for _, kind := range mix.Kinds {
			d := deal(data, []*mix.Kind{kind}, 51)
			fmt.Printf("  %-6s %-20s %v\n", kind.Class, kind.Name, measure(m.overHTTP(d.question), func(ask func(time.Time)) {
				for range d.queries {
					ask(time.Now())
				}
			}))
		}
		fmt.Println("32 clients")
		for _, class := range classes {
			d := whole.only(class)
			for _, s := range []system{m.overHTTP(d.question), m.overPostgres(d.question), m.overPostgres(d.prepared)} {
				closedLoop(s, 32, time.Second)
				t := closedLoop(s, 32, *span)
				fmt.Printf("  %-6s %-32s %6.0f/s  %v\n", class, s.name, t.rate(), t)
			}
		}
		holdIfAsked(m.overHTTP(whole.only(mix.DuckDB).question))
		stopAll()
	}
}
