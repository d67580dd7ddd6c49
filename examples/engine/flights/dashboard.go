package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"reflect"
	"slices"
	"sync"
	"time"

	"github.com/tidemark/tidemark/client"
)

const (
	refreshEvery = 250 * time.Millisecond
	crowdEvery   = 2 * time.Second
	crowdSize    = 200
	queryTimeout = 10 * time.Second // Each query's timeout, and how long one that is refused is asked again.
	probeEvery   = 5 * time.Millisecond
)

var errWrong = errors.New("a wrong answer")

// A dashboard asks its panels over and over, and judges every answer.
type dashboard struct {
	routers []*client.Router
	stream  *stream
	panels  []panel

	mu        sync.Mutex
	phase     *phase
	phases    []*phase
	firstMiss error
	crowdRuns []int // For each crowd, the answers that were not shared.
}

// A phase tallies the queries that were under way during one part of the run.
type phase struct {
	name            string
	answers, misses int
	refusals        int             // By full servers. Those queries were asked again.
	ages            []time.Duration // From each answer's progress until it arrived.
	delays          []time.Duration // From a row's append until an answer had it.
}

// enter starts a phase, or goes back to it.
func (b *dashboard) enter(name string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, b.phase = range b.phases {
		if b.phase.name == name {
			return
		}
	}
	b.phase = &phase{name: name}
	b.phases = append(b.phases, b.phase)
}

func (b *dashboard) anyRouter() *client.Router { return b.routers[rand.IntN(len(b.routers))] }

// ask returns errWrong for an answer that the panel's judge rejects.
func (b *dashboard) ask(ctx context.Context, router *client.Router, p panel) (client.Answer, error) {
	a, err := router.Query(ctx, p.query)
	for began := time.Now(); isFull(err) && time.Since(began) < queryTimeout && pause(ctx, time.Second); {
		b.mu.Lock()
		b.phase.refusals++
		b.mu.Unlock()
		a, err = router.Query(ctx, p.query)
	}
	if err != nil {
		return a, fmt.Errorf("%s: %w", p.name, err)
	}
	if a.Progress == 0 {
		return a, fmt.Errorf("%w to %q at version %d: it has no progress", errWrong, p.name, *a.Version)
	}
	if err := p.judge.check(a.Result, b.stream.rowsBy(a.Progress)); err != nil {
		return a, fmt.Errorf("%w to %q at version %d: %w", errWrong, p.name, *a.Version, err)
	}
	return a, nil
}

func isFull(err error) bool {
	refusal, ok := errors.AsType[*client.Error](err)
	return ok && refusal.StatusCode == http.StatusTooManyRequests
}

// refresh asks a panel from some clients at once, and tallies their answers. Only a wrong one is an error.
func (b *dashboard) refresh(ctx context.Context, p panel, clients int) error {
	router, wrong := b.anyRouter(), make([]error, clients)
	runs := 0
	var asking sync.WaitGroup
	for i := range clients {
		asking.Go(func() {
			a, err := b.ask(ctx, router, p)
			age := time.Since(time.UnixMilli(a.Progress))
			b.mu.Lock()
			defer b.mu.Unlock()
			switch {
			case errors.Is(err, errWrong):
				wrong[i] = err
			case err == nil:
				b.phase.answers++
				if !a.Shared {
					runs++
				}
				if clients == 1 {
					b.phase.ages = append(b.phase.ages, age)
				}
			case ctx.Err() == nil:
				b.phase.misses++
				b.firstMiss = cmp.Or(b.firstMiss, err)
			}
		})
	}
	asking.Wait()
	if clients > 1 {
		b.crowdRuns = append(b.crowdRuns, runs) // Only one goroutine sends crowds.
	}
	return cmp.Or(wrong...)
}

// probe asks for the newest row by its key and time until it is there, and notes how long that took.
func (b *dashboard) probe(ctx context.Context) error {
	m := b.stream.end()
	if m.rows == 0 || time.Since(m.at) > 2*appendEvery {
		return nil
	}
	f := b.stream.flights[m.rows-1]
	p := grouped("newest row", "", fmt.Sprint("WHERE id = ", f.ID), client.Query{Keys: []string{f.Origin}, Start: &f.Time, End: new(f.Time + 1)},
		[]flight{f}, func(flight) (string, bool) { return "", true })
	for pause(ctx, probeEvery) {
		a, err := b.ask(ctx, b.anyRouter(), p)
		if errors.Is(err, errWrong) {
			return err
		}
		var rows []totals
		if err == nil && json.Unmarshal(a.Result, &rows) == nil && rows[0].Flights == 1 {
			b.mu.Lock()
			defer b.mu.Unlock()
			b.phase.delays = append(b.phase.delays, time.Since(m.at))
			break
		}
	}
	return nil
}

// compare asks each panel of a stream that has stopped, and wants one DuckDB's answer.
func (b *dashboard) compare(ctx context.Context, d *data) error {
	for _, p := range b.panels {
		a, err := b.ask(ctx, b.anyRouter(), p)
		for err == nil && b.stream.rowsBy(a.Progress) < int64(len(b.stream.flights)) {
			a, err = b.ask(ctx, b.anyRouter(), p)
		}
		if err != nil {
			return err
		}
		whole, err := d.whole(p)
		var got, want any
		if err := cmp.Or(err, json.Unmarshal(a.Result, &got), json.Unmarshal(whole, &want)); err != nil {
			return err
		}
		if !reflect.DeepEqual(got, want) {
			return fmt.Errorf("%q gave %s\nand one DuckDB gives %s", p.name, a.Result, whole)
		}
	}
	return nil
}

// report prints the phases, and returns an error if any query went unanswered.
func (b *dashboard) report() error {
	spread := func(times []time.Duration) string {
		if len(times) == 0 {
			return "none"
		}
		return fmt.Sprintf("%s, %s, %s (%d)", percentile(times, 50), percentile(times, 99), percentile(times, 100), len(times))
	}
	const line = "%-9v %-6v %-14v %-11v %-44v %v\n"
	fmt.Printf("\n"+line, "", "right", "refused first", "unanswered", "append to first seen: p50, p99, max (rows)", "age of progress: p50, p99, max (answers)")
	for _, p := range b.phases {
		fmt.Printf(line, p.name, p.answers, p.refusals, p.misses, spread(p.delays), spread(p.ages))
	}
	slices.Sort(b.crowdRuns)
	crowds := len(b.crowdRuns)
	fmt.Printf("\n%d crowds of %d identical queries took a median of %d runs, and at most %d.\n", crowds, crowdSize, b.crowdRuns[crowds/2], b.crowdRuns[crowds-1])
	if b.crowdRuns[0] == crowdSize {
		return errors.New("no crowd shared a run")
	}
	if b.firstMiss != nil {
		return fmt.Errorf("the first query that went unanswered: %w", b.firstMiss)
	}
	return nil
}
