package main

import (
	"fmt"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"github.com/tidemark/tidemark/internal/balance"
	"github.com/tidemark/tidemark/internal/heat"
	"github.com/tidemark/tidemark/placement"
)

// placer is a rule for placement. It is driven as `tidemark balance --watch` drives the product's.
type placer interface {
	Observe(snapshot *placement.Snapshot, elapsed time.Duration)
	Feel(heat.Second)
	Next(budget int) []balance.Step
}

// glimpser is a placer that also takes the reports of strained servers as they come.
type glimpser interface{ Glimpse([]heat.Report) }

// replicasEach is every rule's target.
const replicasEach = 3

// placers makes each rule, given its parameters to define. The second function is called once they are read.
var placers = map[string]func(t *trial, parameters *pflag.FlagSet) func() placer{
	"pinot":     newPinotPlacer,
	"druid":     newDruidPlacer,
	"pd":        newPDPlacer,
	"moves":     newMover,
	"prescient": newPrescient,
	"fixed":     func(*trial, *pflag.FlagSet) func() placer { return func() placer { return fixed{} } },
	product: func(_ *trial, parameters *pflag.FlagSet) func() placer {
		limits := balance.Defaults.Limits
		parameters.Float64Var(&limits.Extra, "extra", limits.Extra, "")
		parameters.DurationVar(&limits.LostAfter, "lost-after", limits.LostAfter, "")
		glimpse := parameters.Bool("glimpse", true, "")
		return func() placer {
			if !*glimpse {
				return struct{ placer }{balance.NewPlanner(limits)}
			}
			return balance.NewPlanner(limits)
		}
	},
}

// newPlacer reads a rule such as "tidemark,extra=0.02".
func newPlacer(t *trial, rule string) (placer, error) {
	parts, parameters := strings.Split(rule, ","), pflag.NewFlagSet(rule, pflag.ContinueOnError)
	if placers[parts[0]] == nil {
		return nil, fmt.Errorf("there is no rule %q for placement", parts[0])
	}
	build := placers[parts[0]](t, parameters)
	for _, part := range parts[1:] {
		if err := parameters.Parse([]string{"--" + part}); err != nil {
			return nil, err
		}
	}
	return build(), nil
}

// fixed leaves the placement as it is.
type fixed struct{}

func (fixed) Observe(*placement.Snapshot, time.Duration) {}
func (fixed) Feel(heat.Second)                           {}
func (fixed) Next(int) []balance.Step                    { return nil }
