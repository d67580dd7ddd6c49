package main

import (
	"context"
	"fmt"
	"runtime"

	"github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/lab/stub/work"
)

// simulate runs every rule in every scene, side by side on all cores, and prints a line for each.
func simulate(_ context.Context, args []string) error {
	var s scene
	f := pflag.NewFlagSet("simulate", pflag.ContinueOnError)
	s.flags(f)
	aged := f.Float64("aged", 0, "share of segments that have had a replica moved")
	if err := f.Parse(args); err != nil {
		return err
	}
	var lines []*string
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, shape := range s.shapes {
		fleet, err := newFleet(s.spec(shape), *aged)
		if err != nil {
			return err
		}
		for _, name := range s.models {
			for _, rate := range s.rates {
				for repeat := range s.repeats {
					model, err := work.Parse(name)
					if err != nil {
						return err
					}
					queries := s.queries(fleet, repeat, rate)
					asked, err := s.demand(fleet, &model, queries)
					if err != nil {
						return err
					}
					lines = append(lines, new(heading(shape, name, rate, repeat, asked)))
					for _, rule := range f.Args() {
						line := new(string)
						lines = append(lines, line)
						group.Go(func() error {
							w, err := newWorld(&s, fleet, &model, rule, repeat)
							if err == nil {
								t := w.run(queries, asked)
								*line = s.line(rule, rate, t, t.traffic())
							}
							return err
						})
					}
				}
			}
		}
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for _, line := range lines {
		fmt.Println(*line)
	}
	return nil
}

func heading(shape, model string, rate float64, repeat int, asked demand) string {
	return fmt.Sprintf("# %s, %s, %.0f/s, run %d: the busiest server's share is %.0f%% of full speed", shape, model, rate, repeat, 100*asked.fullest)
}

func (s *scene) line(rule string, rate float64, t *tally, note string) string {
	line := fmt.Sprintf("%-32s %6.0f/s %v%s", rule, rate, t, note)
	if s.flood > 0 || s.tenant > 0 {
		line += "\n# " + s.neighbours(t)
	}
	if s.seconds {
		line += "\n#" + t.bySecond(s.warmup, s.warmup+s.duration)
	}
	return line
}
