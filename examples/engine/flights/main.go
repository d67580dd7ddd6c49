// Flights runs the DuckDB engine on 3 million US flights. It cuts them into a segment a day, starts a
// cluster, and checks the answers to grouped queries against one DuckDB's on the whole file.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"math"
	"math/rand/v2"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"syscall"
	"time"
)

type options struct {
	file                       string
	routers, servers, replicas int
	groups, stay, hotTenant    bool
	stream                     time.Duration
	upFlags                    []string
	load                       load
}

func main() {
	var o options
	flag.StringVar(&o.file, "data", "", "path of flights-3m.parquet (default: get it with npm)")
	flag.IntVar(&o.routers, "routers", 2, "routers")
	flag.IntVar(&o.servers, "servers", 6, "DuckDB servers")
	flag.IntVar(&o.replicas, "replicas", 2, "copies of each segment")
	flag.BoolVar(&o.groups, "groups", false, "place in replica groups, so that servers mirror each other, and not at random")
	flag.BoolVar(&o.hotTenant, "hot-tenant", false, "overload one of six tenants' two servers, without and then with the balancer; --rate is then optional")
	flag.DurationVar(&o.stream, "stream", 0, "stream the flights over this long, such as 1m, under a checked dashboard and through faults")
	flag.BoolVar(&o.stay, "stay", false, "keep the cluster running afterwards, until Ctrl-C")
	flag.Float64Var(&o.load.rate, "rate", 0, "send this many queries a second, in an open loop, and print their waits")
	flag.DurationVar(&o.load.length, "for", 20*time.Second, "with --rate: how long to measure")
	flag.DurationVar(&o.load.warmUp, "warm-up", 3*time.Second, "with --rate: how long to send before measuring")
	flag.DurationVar(&o.load.timeout, "timeout", 2*time.Second, "with --rate: each query's timeout")
	flag.IntVar(&o.load.longest, "days", 14, "with --rate: the most days that a query covers")
	flag.Uint64Var(&o.load.seed, "seed", 1, "picks the placement, the queries and their times")
	for name, to := range map[string]struct{ prefix, usage string }{
		"router-binary": {"--node-binary=router=", "`path` of another tidemark program, for the routers"},
		"router-flag":   {"--node-flag=router=", "a `flag` for the routers; may be repeated"},
		"server-flag":   {"--node-flag=server=", "a `flag` for the servers, such as --workers=1; may be repeated"},
		"cpus":          {"--cpus=", "`NODES=LIST` of cores to pin nodes to, such as server:0=4-5; may be repeated"},
	} {
		flag.Func(name, to.usage, func(value string) error {
			o.upFlags = append(o.upFlags, to.prefix+value)
			return nil
		})
	}
	flag.Parse()
	log.SetFlags(0)

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := run(ctx, o)
	stop()
	if err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context, o options) (err error) {
	switch {
	case o.routers < 1 || o.replicas < 1 || o.load.longest < 1 || o.load.rate < 0:
		return errors.New("--routers, --replicas, --days and --rate must be positive")
	case o.servers < o.replicas || o.groups && o.servers%o.replicas != 0:
		return errors.New("--servers must be at least --replicas, and with --groups a multiple of it")
	case o.file == "":
		o.file, err = download(ctx)
		if err != nil {
			return err
		}
	}
	dir, err := os.MkdirTemp("", "tidemark-flights-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	d, err := openData(o.file, filepath.Join(dir, "archive"))
	if err != nil {
		return err
	}
	defer d.db.Close()

	if o.stream > 0 {
		return runLive(ctx, dir, d, math.MaxInt, o.stream, o.upFlags...)
	}
	if o.hotTenant {
		o.servers, o.upFlags = 2*tenants, slices.Concat(tenantFlags, o.upFlags)
	}
	log.Printf("Building and starting %d routers and %d DuckDB servers in %s.", o.routers, o.servers, dir)
	c, err := startCluster(ctx, dir, append(o.upFlags, fmt.Sprint("--routers=", o.routers), fmt.Sprint("--servers=", o.servers))...)
	if err != nil {
		return err
	}
	defer c.stop()
	if o.hotTenant {
		return o.load.relieve(ctx, c, d)
	}

	log.Printf("Cutting the flights into %d segments, with %d replicas each.", d.days, o.replicas)
	all := make(state, d.days)
	version, err := c.ingest(ctx, d, all, o.placer(c))
	if err != nil {
		return err
	}
	if o.load.rate > 0 {
		err = o.load.run(ctx, c, d, all, version)
	} else {
		err = show(ctx, c, d, all, version)
	}
	if err == nil && o.stay {
		body, _ := json.Marshal(newQuery(0, d.start, d.start+day)) // Strings and integers cannot fail.
		log.Printf("\nTry this, or the status page at %s/. Ctrl-C stops the cluster.\ncurl %s/v1/query -d '%s'", c.Stores[0].URL, c.Routers[0].URL, body)
		<-ctx.Done()
	}
	return err
}

// placer returns a function that picks the servers of a day's segment.
func (o options) placer(c *cluster) func(day int) []string {
	random := rand.New(rand.NewPCG(o.load.seed, 1))
	return func(day int) (servers []string) {
		shuffled := random.Perm(o.servers)
		for replica := range o.replicas {
			i := shuffled[replica]
			if o.groups {
				size := o.servers / o.replicas
				i = replica*size + day%size
			}
			servers = append(servers, c.Servers[i].Name)
		}
		return servers
	}
}

// show asks each report, over a week, a month and half a year.
func show(ctx context.Context, c *cluster, d *data, s state, version uint64) error {
	for report, days := range []int64{7, 31, 180} {
		start := d.start + day/2
		q := newQuery(report, start, start+days*day)
		q.MinVersion = version
		q.TimeoutMS = 10_000
		began := time.Now()
		a, err := ask(ctx, c.Routers[0].URL, q)
		if err != nil {
			return err
		}
		took := time.Since(began)
		want, err := d.answer(s, q)
		if err != nil {
			return err
		}
		if string(a.Result) != want {
			return fmt.Errorf("%s\ngave %s\nand one DuckDB gives %s", q.Payload.SQL, a.Result, want)
		}
		fmt.Printf("\n%s\n  %d days from %s: %d segments on %d servers at version %d, in %v, equal to one DuckDB's answer\n  %.140s...\n",
			q.Payload.SQL, days, time.UnixMilli(start).UTC().Format(time.DateTime), a.Segments, a.Servers, a.Version, took.Round(time.Millisecond), a.Result)
	}
	return nil
}
