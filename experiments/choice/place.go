package main

import (
	"context"
	"fmt"
	"runtime"
	"time"

	"github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/lab/workload/gen"
)

// placing is a scene in which the placement changes.
type placing struct {
	scene
	settle, loadTime, every time.Duration
	changes, aged           float64
	settings                map[string]string
	choice                  string
	groups                  grouping
	lab                     labScene
}

// place simulates every rule for placement in every scene, under the product's router.
func place(_ context.Context, args []string) error {
	var s placing
	f := pflag.NewFlagSet("place", pflag.ContinueOnError)
	s.flags(f)
	s.groups.flags(f)
	heats := f.StringArray("heat", []string{string(gen.Steady)}, "how the popular data changes; may be repeated")
	f.DurationVar(&s.settle, "settle", 0, "time before the warm-up, in which servers report their work but no queue is simulated")
	f.DurationVar(&s.loadTime, "load-each", 40*time.Millisecond, "time to copy a replica")
	f.DurationVar(&s.every, "every", 0, "also print a line for each such period")
	f.Float64Var(&s.changes, "changes", changesASecond, "writers' changes a second")
	f.Float64Var(&s.aged, "aged", 0, "share of segments that have had a replica moved")
	f.StringToStringVar(&s.settings, "set", map[string]string{"replicas": "3"}, "settings of every table")
	f.StringVar(&s.choice, "choice", product, "the routers' rule, as for simulate")
	if err := f.Parse(args); err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, shape := range s.shapes {
		fleet, err := newFleet(s.spec(shape), s.aged)
		if err != nil {
			return err
		}
		for _, model := range s.models {
			for _, heat := range *heats {
				for _, rate := range s.rates {
					for repeat := range s.repeats {
						for _, rule := range f.Args() {
							group.Go(func() error {
								t, err := newTrial(&s, *fleet, model, heat, rate, repeat, rule)
								if err == nil {
									fmt.Printf("%s%s %s %s %s %.0f/s %s\n", t.run(), shape, model, heat, rule, rate, t.summary())
								}
								return err
							})
						}
					}
				}
			}
		}
	}
	return group.Wait()
}
