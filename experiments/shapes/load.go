package main

import (
	"bytes"
	"cmp"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/testkit"
)

// A tally is what one turn saw.
type tally struct {
	mu       sync.Mutex
	answers  []waits
	inTime   int // answers that came while queries were still offered
	refusals map[int]int
	refusal  string // the start of the last

	span, cpu time.Duration
	peak      uint64
}

// waits count from when a query was due.
type waits struct{ firstByte, lastByte time.Duration }

func (t *tally) cpuEach() time.Duration { return t.cpu / time.Duration(len(t.answers)) }
func (t *tally) rate() float64          { return float64(t.inTime) / t.span.Seconds() }

func (t *tally) String() (line string) {
	if n := len(t.answers); n > 0 {
		slices.SortFunc(t.answers, func(a, b waits) int { return cmp.Compare(a.lastByte, b.lastByte) })
		line = fmt.Sprintf("cpu %.3f ms, p50 %.2f, p99 %.2f, first byte %.2f; %.1f a second; peak %d MiB ", ms(t.cpuEach()),
			ms(t.answers[n/2].lastByte), ms(t.answers[n*99/100].lastByte), ms(t.answers[n/2].firstByte), t.rate(), t.peak>>20)
	} else {
		line = fmt.Sprintf("cpu %.3f ms in all; peak %d MiB ", ms(t.cpu), t.peak>>20)
	}
	if len(t.refusals) > 0 {
		line += fmt.Sprint("refused ", t.refusals, " ", t.refusal)
	}
	return line
}

// measure gives the fleet one turn at a shape, and prints it.
func (f *fleet) measure(s shape) *tally {
	span := max(*span, s.least)
	backToBack := func(s shape, clients int, span time.Duration) *tally {
		s.rate, s.clients = 0, clients
		return f.offer(s, span)
	}
	f.resetPeak()
	backToBack(s, 1, time.Millisecond) // The stubs make their rows, and the checker its answer.
	if warm := backToBack(s, 1, 300*time.Millisecond); len(warm.answers) == 0 {
		fmt.Printf("%-22s %-18s %v\n", s.name, f.name, warm)
		return warm
	}
	var others sync.WaitGroup
	if s.beside != nil {
		backToBack(*s.beside, 1, time.Millisecond)
		others.Go(func() { f.offer(*s.beside, span) })
	}
	var peak float64
	if s.timesPeak > 0 {
		peak = max(backToBack(s, 2, span/4).rate(), backToBack(s, 4, span/4).rate())
		s.rate = s.timesPeak * peak
	}
	if f.profiles != "" {
		others.Go(func() { f.profile(s.name, span) })
	}
	f.resetPeak()
	t := f.offer(s, span)
	others.Wait()
	fmt.Printf("%-22s %-18s ", s.name, f.name)
	if peak > 0 {
		fmt.Printf("%.0f%% of a peak of %.1f; ", 100*t.rate()/peak, peak)
	}
	fmt.Println(t)
	return t
}

// offer sends a shape's queries for a span, and waits for their answers.
func (f *fleet) offer(s shape, span time.Duration) *tally {
	clients := max(s.clients, 1)
	c := &http.Client{Transport: &http.Transport{MaxConnsPerHost: clients, MaxIdleConnsPerHost: clients}}
	defer c.CloseIdleConnections()
	t := &tally{span: span, refusals: map[int]int{}}
	began, before := time.Now(), f.cpu()
	end := began.Add(span)
	var asking sync.WaitGroup
	for i := 0; s.rate == 0 && i < clients; i++ {
		asking.Go(func() {
			for due := began; due.Before(end); due = time.Now() {
				f.ask(c, s, due, end, t)
			}
		})
	}
	for due := began; s.rate > 0 && due.Before(end); due = due.Add(time.Duration(rand.ExpFloat64() / s.rate * 1e9)) {
		time.Sleep(time.Until(due))
		asking.Go(func() { f.ask(c, s, due, end, t) })
	}
	asking.Wait()
	t.cpu, t.peak = f.cpu()-before, f.peak()
	return t
}

var (
	counter atomic.Int64
	buffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}
)

// ask sends one query. It panics at a wrong answer.
func (f *fleet) ask(c *http.Client, s shape, due, end time.Time, t *tally) {
	if s.ask != nil {
		f.askOwnWay(c, s, due, end, t)
		return
	}
	query := strings.ReplaceAll(s.body, "#", strconv.FormatInt(counter.Add(1), 10))
	reply := testkit.Must(c.Post(f.router.URL+cmp.Or(s.path, "/v1/query"), "application/json", strings.NewReader(query)))
	defer reply.Body.Close()
	took := waits{firstByte: time.Since(due)}
	body := buffers.Get().(*bytes.Buffer)
	defer buffers.Put(body)
	body.Reset()
	testkit.Must(body.ReadFrom(reply.Body))
	took.lastByte = time.Since(due)
	if reply.StatusCode == http.StatusOK {
		if err := s.check.answer(body.Bytes()); err != nil {
			panic(fmt.Sprintf("%s of %s: %v: %.300q", s.name, f.name, err, body))
		}
	}

	t.mu.Lock()
	defer t.mu.Unlock()
	if reply.StatusCode != http.StatusOK {
		t.refusals[reply.StatusCode]++
		t.refusal = fmt.Sprintf("%.130s", bytes.TrimSpace(body.Bytes()))
		return
	}
	t.answers = append(t.answers, took)
	if due.Add(took.lastByte).Before(end) {
		t.inTime++
	}
}
