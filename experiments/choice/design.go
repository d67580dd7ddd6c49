package main

import (
	"fmt"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"github.com/tidemark/tidemark/internal/query/choice"
	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
	"github.com/tidemark/tidemark/scatter"
)

// truth is what only an oracle or a free, instant probe could know.
type truth interface {
	// load is the server's own account of itself, as of now.
	load(placement.ServerID) choice.Load
	// speed is its true speed, and how much longer it is paused.
	speed(placement.ServerID) (speed float64, paused time.Duration)
}

// design is one router's way to choose replicas.
type design struct {
	scatter.Config
	// watcher, if set, must be told of every request. Only the simulation does that.
	watcher *scored
	// threads is how many workers a simulated server spreads one request over, as Pinot's do.
	threads int
}

// configure turns a rule's name and parameters, such as "c3,weight=10", into one router's design.
func configure(text string, routers int, world truth) (design, error) {
	name, parameters, _ := strings.Cut(text, ",")
	tuning := choice.Default
	d := design{Config: scatter.Config{Tuning: &tuning}}
	f := pflag.NewFlagSet(name, pflag.ContinueOnError)
	rule := &scored{}
	f.BoolVar(&rule.cover, "cover", false, "")
	// A rival's requests are neither cut, nor moved, nor overtaken, nor by default hedged.
	rival := func(plan func(choice.Question, *plan.Plan) error) {
		tuning.Plan, tuning.Pieces, tuning.Patience, tuning.Yield, d.HedgeShare = plan, 1, 0, 0, -1
	}
	switch name {
	case "tidemark":
	case "oracle":
		tuning.Plan = told(func(id placement.ServerID) choice.Load { return oracle(world, id) })
	case "blind":
		tuning.Plan = told(func(id placement.ServerID) choice.Load { return choice.Load{Workers: world.load(id).Workers} })
	case "pinot-groups":
		rival(new(rotation).plan)
	case "pinot-balanced":
		rival((&rotation{eachSegment: true}).plan)
	case "pinot-hybrid":
		rule.scorer, d.watcher = newHybrid(f), rule
		rival(rule.plan)
	case "c3":
		rule.scorer, d.watcher = newC3(f, routers), rule
		rival(rule.plan)
	case "prequal":
		rule.scorer = newPrequal(f, world)
		rival(rule.plan)
	default:
		return d, fmt.Errorf("unknown rule %q", name)
	}
	f.Float32Var(&tuning.Piece, "piece", tuning.Piece, "")
	f.DurationVar(&tuning.LeastPiece, "least-piece", tuning.LeastPiece, "")
	f.IntVar(&tuning.Pieces, "pieces", tuning.Pieces, "")
	f.IntVar(&tuning.Window, "window", tuning.Window, "")
	f.DurationVar(&tuning.Patience, "patience", tuning.Patience, "")
	f.Float32Var(&tuning.Yield, "yield", tuning.Yield, "")
	f.Float32Var(&tuning.ZoneWork, "zone-work", tuning.ZoneWork, "")
	f.DurationVar(&tuning.ZoneWait, "zone-wait", tuning.ZoneWait, "")
	f.IntVar(&d.threads, "threads", 1, "")
	f.Float64Var(&d.HedgeShare, "hedges", d.HedgeShare, "")
	f.DurationVar(&d.HedgeAfter, "hedge-after", 0, "")
	f.Float32Var(&tuning.Late, "late", tuning.Late, "")
	var args []string
	for setting := range strings.FieldsFuncSeq(parameters, func(r rune) bool { return r == ',' }) {
		args = append(args, "--"+setting)
	}
	return d, f.Parse(args)
}

// oracle is a server's true state.
func oracle(world truth, id placement.ServerID) choice.Load {
	load := world.load(id)
	speed, paused := world.speed(id)
	load.Wait += paused
	load.Pace = float32(1 / speed)
	return load
}

// told is the product's rule, with each server's last report replaced just before a plan reads it.
func told(load func(placement.ServerID) choice.Load) func(choice.Question, *plan.Plan) error {
	return func(q choice.Question, out *plan.Plan) error {
		q.Planner.Health = toldHealth{q.Planner.Health, q.Now, q.Servers, load}
		return q.Plan(out)
	}
}

type toldHealth struct {
	plan.Health
	now     choice.Instant
	servers *choice.Servers
	load    func(placement.ServerID) choice.Load
}

func (h toldHealth) Cost(id placement.ServerID) float32 {
	h.servers.Of(id).Heard(h.now, new(h.load(id)))
	return h.Health.Cost(id)
}
