// Command changes times small changes to a store, beside followers on narrow links and one large change.
// It is a light load: its connections are opened beforehand, and its requests are written by hand. See run.sh.
package main

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"time"
)

var (
	stores    = flag.String("stores", "", "members' URLs, over which the changes are spread")
	sample    = flag.String("sample", "", "file of placement lines, beside which segments are added")
	perSecond = flag.Float64("rate", 6000, "changes a second")
	inFlight  = flag.Int("writers", 1500, "most changes in flight")
	duration  = flag.Duration("for", 8*time.Second, "time that is measured, after one second that is not")
	links     = flag.String("links", "", "a follower for each of these links, in bytes a second; 0 is unlimited")
	largeMiB  = flag.Int("large", 0, "MiB in one large change, sent a second into the measured time")
	busyTable = flag.Bool("busy", false, "put the large change in a table that the small ones change, and not in a new one")
)

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func main() {
	flag.Parse()
	debug.SetGCPercent(800)
	urls, segments, run := strings.Split(*stores, ","), readSample(), fmt.Sprint(rand.Uint32())
	ctx, stop := context.WithCancel(context.Background())
	defer stop()
	watch := follow(ctx, urls)
	writers := make([]*writer, *inFlight)
	for i := range writers {
		writers[i] = &writer{conn: dial(urls[i%len(urls)]), prefix: fmt.Sprintf("%s%05d", run, i), beside: segments}
	}
	table := "large" + run
	if *busyTable {
		table = busiest(segments)
	}
	large := largeChange(table, *largeMiB<<20, segments)

	from := time.Now().Add(time.Second)
	var running sync.WaitGroup
	var largeTook time.Duration
	if *largeMiB > 0 {
		running.Go(func() {
			time.Sleep(time.Until(from.Add(time.Second)))
			began := time.Now()
			watch.acknowledged(dial(urls[0]).post(large))
			largeTook = time.Since(began)
		})
	}
	due, waits := make(chan time.Time, 1<<20), make([][]time.Duration, len(writers))
	for i, w := range writers {
		running.Go(func() {
			for at := range due {
				watch.acknowledged(w.write())
				if at.After(from) {
					waits[i] = append(waits[i], time.Since(at))
				}
			}
		})
	}
	for at := time.Now(); at.Before(from.Add(*duration)); at = at.Add(time.Duration(rand.ExpFloat64() / *perSecond * 1e9)) {
		time.Sleep(time.Until(at))
		due <- at
	}
	close(due)
	running.Wait()

	all := slices.Sorted(slices.Values(slices.Concat(waits...)))
	ms := func(q float64) float64 { return all[int(q*float64(len(all)-1))].Seconds() * 1e3 }
	fmt.Printf("changes %d  from when due, ms: p50 %.2f  p99 %.1f  most %.0f", len(all), ms(.5), ms(.99), ms(1))
	if *largeMiB > 0 {
		fmt.Printf("  large change %.1f s", largeTook.Seconds())
	}
	if *links != "" {
		fmt.Printf("  views: %d sampled, %d held, %d late", watch.sampled.Load(), watch.held.Load(), watch.late.Load())
	}
	fmt.Println()
}

func readSample() (segments []segment) {
	f, err := os.Open(*sample)
	check(err)
	defer f.Close()
	for d := json.NewDecoder(f); d.More(); {
		var s segment
		check(d.Decode(&s))
		if len(s.Replicas) >= 3 && s.Start != nil && s.End != nil && s.Partition != nil {
			segments = append(segments, s)
		}
	}
	return segments
}

func busiest(segments []segment) (table string) {
	counts := map[string]int{}
	for _, s := range segments {
		if counts[s.Table]++; counts[s.Table] > counts[table] {
			table = s.Table
		}
	}
	return table
}
