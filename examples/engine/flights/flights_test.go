package main

import (
	"cmp"
	"context"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// openFlights gives the flights, and a folder for the test.
func openFlights(ctx context.Context, t *testing.T) (*data, string) {
	if _, err := exec.LookPath("npm"); err != nil {
		t.Skip("npm is needed to get the flights")
	}
	file, err := download(ctx)
	must(t, err)
	dir := t.TempDir()
	d, err := openData(file, filepath.Join(dir, "archive"))
	must(t, err)
	t.Cleanup(func() { _ = d.db.Close() })
	return d, dir
}

// startFlights gives the flights, and an empty cluster that lasts as long as the test.
func startFlights(ctx context.Context, t *testing.T, flags ...string) (*data, *cluster) {
	d, dir := openFlights(ctx, t)
	c, err := startCluster(ctx, dir, append([]string{"--routers=2", "--servers=4", "--node-flag=store=--grace=11s"}, flags...)...)
	must(t, err)
	t.Cleanup(c.stop)
	return d, c
}

// A writer makes every change, one at a time, so it knows what the table holds at each version.
type writer struct {
	*cluster
	data     *data
	random   *rand.Rand
	segments []client.Segment // In order of time.
	versions []uint64
	states   []state // What the table holds from each of those versions on.
	done     map[client.OpKind]int
}

func (w *writer) place(int) []string {
	order := w.random.Perm(len(w.Servers))
	return []string{w.Servers[order[0]].Name, w.Servers[order[1]].Name}
}

func (w *writer) days(s client.Segment) (first, count int) {
	return int((*s.Start - w.data.start) / day), int((*s.End - *s.Start) / day)
}

// change makes one change of a kind. Apply repeats it through any fault until it is committed.
func (w *writer) change(ctx context.Context, kind client.OpKind) (err error) {
	next := slices.Clone(w.states[len(w.states)-1])
	i := w.random.IntN(len(w.segments) - 1)
	old := w.segments[i]
	first, count := w.days(old)
	op := client.Op{Op: kind}

	switch kind {
	case client.OpAdd:
		if len(next) == w.data.days {
			return nil
		}
		next = append(next, 0)
		op.Segment, err = w.data.cut(next, len(next)-1, 1)
		op.Replicas = w.place(0)
		w.segments = append(w.segments, op.Segment)
	case client.OpPut: // A refresh: the same name, range and number of rows, with other data.
		next[first]++
		op.Segment, err = w.data.cut(next, first, count)
		op.Replicas = old.Replicas
		w.segments[i] = op.Segment
	case client.OpReplace: // A compaction.
		_, more := w.days(w.segments[i+1])
		var merged client.Segment
		merged, err = w.data.cut(next, first, count+more)
		merged.Table, merged.Replicas = "", w.place(0)
		op.Table = table
		op.Drop = []string{old.Name, w.segments[i+1].Name}
		op.Add = []client.Segment{merged}
		w.segments = slices.Replace(w.segments, i, i+2, merged)
	case client.OpMove:
		op.Table, op.Name = table, old.Name
		op.From, op.To = old.Replicas[0], old.Replicas[0]
		for slices.Contains(old.Replicas, op.To) {
			op.To = w.place(0)[0]
		}
		w.segments[i].Replicas = []string{old.Replicas[1], op.To}
	}
	if err != nil {
		return err
	}
	version, err := w.store.Apply(ctx, client.Change{Ops: []client.Op{op}})
	if err != nil {
		return err
	}
	w.versions = append(w.versions, version)
	w.states = append(w.states, next)
	w.done[kind]++
	return nil
}

func (w *writer) stateAt(version uint64) state {
	after, _ := slices.BinarySearch(w.versions, version+1)
	return w.states[after-1]
}

func TestEveryAnswerEqualsOneDuckDBsAtItsVersion(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Minute)
	defer cancel()
	d, c := startFlights(ctx, t)

	// The last 30 days arrive under the queries and the faults.
	w := &writer{cluster: c, data: d, random: rand.New(rand.NewPCG(1, 2)), done: map[client.OpKind]int{}}
	w.states = []state{make(state, d.days-30)}
	first, err := c.ingest(ctx, d, w.states[0], w.place)
	must(t, err)
	w.versions = []uint64{first}
	placement, err := c.store.Placement(ctx, nil)
	must(t, err)
	for segment, err := range placement.All() {
		must(t, err)
		segment.Replicas = slices.Concat(segment.Replicas, segment.Offline)
		segment.Offline = nil
		w.segments = append(w.segments, segment)
	}
	slices.SortFunc(w.segments, func(a, b client.Segment) int { return cmp.Compare(*a.Start, *b.Start) })

	faulting, faultsOver := context.WithCancel(ctx)
	var others sync.WaitGroup
	others.Go(func() {
		kinds := []client.OpKind{client.OpAdd, client.OpPut, client.OpReplace, client.OpMove}
		for i := 0; faulting.Err() == nil || len(w.states[len(w.states)-1]) < d.days; i++ {
			if err := w.change(ctx, kinds[i%len(kinds)]); err != nil {
				t.Error(err)
				return
			}
			// Past this, compaction would leave too few segments to scatter.
			if len(w.segments) < 100 {
				kinds = []client.OpKind{client.OpAdd, client.OpPut, client.OpMove}
			}
			time.Sleep(100 * time.Millisecond)
		}
	})
	type exchange struct {
		query  query
		answer answer
	}
	complete := make([][]exchange, len(c.Routers))
	incomplete := make([]int, len(c.Routers))
	for i, router := range c.Routers {
		others.Go(func() {
			random := rand.New(rand.NewPCG(3, uint64(i)))
			for ; faulting.Err() == nil; time.Sleep(30 * time.Millisecond) {
				q := d.randomQuery(random, d.days, 45)
				q.MinVersion = first
				q.TimeoutMS = 2000
				a, err := ask(faulting, router.URL, q)
				if err != nil {
					incomplete[i]++
					continue
				}
				complete[i] = append(complete[i], exchange{q, a})
			}
		})
	}
	for _, fault := range [][3]string{
		{"kill", "server:0", "3s"}, {"wipe", "server:1", "1s"}, {"kill", "store:leader", "2s"}, {"pause", "server:2", "5s"},
		{"wipe", "router:0", "500ms"}, {"pause", "store:all", "3s"}, {"wipe", "server:3", "3s"}, {"pause", "router:1", "2s"},
	} {
		time.Sleep(3 * time.Second)
		out, err := exec.CommandContext(ctx, c.tidemark, "lab", "fault", "--dir", c.dir, fault[0], fault[1], "--for", fault[2]).CombinedOutput()
		if err != nil {
			t.Errorf("%v: %v: %s", fault, err, out)
		}
	}
	faultsOver()
	others.Wait()

	// At the end, all of the flights are there.
	exchanges := slices.Concat(complete...)
	for report := range reports {
		q := newQuery(report, d.start, d.start+int64(d.days)*day)
		q.MinVersion = w.versions[len(w.versions)-1]
		q.TimeoutMS = 30_000
		a, err := ask(ctx, c.Routers[0].URL, q)
		must(t, err)
		exchanges = append(exchanges, exchange{q, a})
	}

	versions := map[uint64]bool{}
	for _, e := range exchanges {
		versions[e.answer.Version] = true
		want, err := d.answer(w.stateAt(e.answer.Version), e.query)
		must(t, err)
		if string(e.answer.Result) != want {
			t.Fatalf("%+v at version %d:\ngot  %.2000s\nwant %.2000s", e.query, e.answer.Version, e.answer.Result, want)
		}
	}
	t.Logf("%d complete answers on %d versions are right; %v were not complete; changes: %v", len(exchanges), len(versions), incomplete, w.done)
	if len(exchanges) < 100 || len(versions) < 20 || len(w.done) < 4 {
		t.Error("the run showed too little")
	}
}
