// Rise times the answer to a step of heat on real processes. Eighteen stubs of four workers hold 1,200 segments.
// One old segment is then asked for more than its three servers can do. See journal/early-reports.md.
//
//	go run -C experiments ./rise --binary /path/to/tidemark
//	go run -C experiments ./rise --binary /path/to/tidemark --trace --fault kill --on server:0 --at 100ms
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster"
)

const (
	servers, partitions, hours, replicas = 18, 6, 200, 3
	hotHour                              = 50
	calm                                 = 8 * time.Second
	// A query that is sent so long after the step is counted as late.
	allowed = 2 * time.Second
)

var (
	binary  = pflag.String("binary", "tidemark", "the program to run")
	request = pflag.Duration("request", 20*time.Millisecond, "the time that a request holds one of a stub's four workers")
	times   = pflag.Float64("times", 2, "the step, as a multiple of what the segment's servers can do")
	busy    = pflag.Float64("busy", 0.1, "the even traffic beside it, as a share of what all servers can do")
	hot     = pflag.Duration("duration", 4*time.Second, "how long the step lasts")
	fault   = pflag.String("fault", "", "a kind of `tidemark lab fault`, such as kill or pause")
	on      = pflag.StringSlice("on", []string{"server:0"}, "the fault's nodes; servers 0 to 2 have the segment")
	faultAt = pflag.Duration("at", 0, "when the fault begins, counted from the step; it may be negative")
	lasts   = pflag.Duration("for", time.Second, "how long the fault lasts; a killed node is then started again")
	traced  = pflag.Bool("trace", false, "print the replicas, reports and queries of the step as they come")
)

func main() {
	pflag.Parse()
	if err := run(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context) error {
	dir, err := os.MkdirTemp("", "tidemark-rise-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	c, err := cluster.Start(ctx, cluster.Options{
		Dir: dir, Binary: *binary, Stores: 3, Routers: 1, Servers: servers, Balancer: true, Load: load,
		ServerFlags: []string{fmt.Sprintf("--work=reference,slow-share=0,segment=0s,request=%v", *request), "--load-delay=40ms"},
	})
	if err != nil {
		return err
	}
	defer c.Kill()

	capacity := 4 / request.Seconds() // Of one server, in queries a second.
	var asking errgroup.Group
	before := calm + rand.N(time.Second) // So the step comes at any point of the servers' seconds.
	began := time.Now().Add(before)
	background, step, events := tally{step: began}, tally{step: began}, &trace{began: began}
	asking.Go(func() error {
		background.ask(ctx, c, *busy*servers*capacity, before+*hot, func() client.Query { return queryOf(rand.Int32N(partitions), rand.Int64N(hours)) })
		return nil
	})
	for _, target := range *on {
		asking.Go(func() error { return inject(ctx, c, target, began.Add(*faultAt)) })
	}
	time.Sleep(time.Until(began))
	if *traced {
		step.trace = events
		asking.Go(func() error { events.watch(ctx, c); return nil })
	}
	var copied time.Duration
	if *times > 0 {
		asking.Go(func() (err error) { copied, err = awaitCopy(ctx, c); return err })
		step.ask(ctx, c, *times*replicas*capacity, *hot, func() client.Query { return queryOf(0, hotHour) })
	}
	err = asking.Wait()
	events.print()
	extra, extraErr := countExtra(ctx, c)
	fmt.Printf("first copy online after %.2f s; missed %d of %d, %d of them after %v; wrong %d; extra replicas %d\n", copied.Seconds(),
		step.missed.Load()+background.missed.Load(), step.asked.Load()+background.asked.Load(), step.late.Load()+background.late.Load(), allowed,
		step.wrong.Load()+background.wrong.Load(), extra)
	return errors.Join(append(c.Crashes(), err, extraErr)...)
}

func inject(ctx context.Context, c *cluster.Cluster, target string, at time.Time) error {
	if *fault == "" {
		return nil
	}
	time.Sleep(time.Until(at))
	_, err := c.Inject(ctx, *fault, target, *lasts)
	return err
}

func countExtra(ctx context.Context, c *cluster.Cluster) (extra int, _ error) {
	for p := range int32(partitions) {
		for hour := range int64(hours) {
			at, err := c.Store().Locate(ctx, "t", nameOf(p, hour), nil)
			if err != nil {
				return 0, err
			}
			extra += len(at.Segment.Replicas) + len(at.Segment.Offline) - replicas
		}
	}
	return extra, nil
}

func nameOf(partition int32, hour int64) string { return fmt.Sprint("p", partition, "-", hour) }

func queryOf(partition int32, hour int64) client.Query {
	return client.Query{Table: "t", Partitions: []int32{partition}, Start: &hour, End: new(hour + 1)}
}

func load(ctx context.Context, c *cluster.Cluster) error {
	var ops []client.Op
	for p := range int32(partitions) {
		for hour := range int64(hours) {
			s := client.Segment{Table: "t", Name: nameOf(p, hour), Partition: &p, Start: &hour, End: new(hour + 1), Rows: 1, Bytes: 1000}
			for _, node := range c.Nodes(cluster.Server)[replicas*p:][:replicas] {
				s.Replicas = append(s.Replicas, node.Name)
			}
			ops = append(ops, client.Op{Op: client.OpPut, Segment: s})
		}
	}
	ops = append(ops, client.Op{Op: client.OpTable, Segment: client.Segment{Table: "t"}, Settings: map[string]string{"replicas": fmt.Sprint(replicas)}})
	_, err := c.Store().Apply(ctx, client.Change{Ops: ops})
	return err
}

// awaitCopy returns how long it takes until the hot segment has an extra replica online.
func awaitCopy(ctx context.Context, c *cluster.Cluster) (time.Duration, error) {
	for began, first := time.Now(), true; time.Since(began) < 3**hot; first = false {
		at, err := c.Store().Locate(ctx, "t", nameOf(0, hotHour), nil)
		switch {
		case err != nil:
			return 0, err
		case len(at.Segment.Replicas) <= replicas:
			time.Sleep(10 * time.Millisecond)
		case first:
			return 0, errors.New("the segment had a copy before the step")
		default:
			return time.Since(began), nil
		}
	}
	return 0, errors.New("no copy came")
}

type tally struct {
	step                       time.Time
	asked, missed, late, wrong atomic.Int64
	trace                      *trace // Or nil.
}

// ask sends queries at random moments, whether or not earlier ones have been answered.
func (t *tally) ask(ctx context.Context, c *cluster.Cluster, rate float64, length time.Duration, next func() client.Query) {
	var waiting sync.WaitGroup
	defer waiting.Wait()
	for due, end := time.Now(), time.Now().Add(length); due.Before(end); due = due.Add(time.Duration(rand.ExpFloat64() / rate * float64(time.Second))) {
		time.Sleep(time.Until(due))
		t.asked.Add(1)
		waiting.Go(func() {
			sent := time.Now()
			answer, err := c.Router(0).Query(ctx, next())
			if t.trace != nil {
				t.trace.query(sent, err)
			}
			if err != nil {
				if t.missed.Add(1) == 1 {
					log.Printf("the first miss, sent %.2f s after the step: %v", sent.Sub(t.step).Seconds(), err)
				}
				if sent.Sub(t.step) > allowed {
					t.late.Add(1)
				}
			} else if answer.Rows != 1 {
				t.wrong.Add(1)
			}
		})
	}
}
