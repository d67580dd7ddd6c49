package main

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"time"

	"github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/lab/workload/gen"
	"github.com/tidemark/tidemark/placement"
)

func init() { commands["outage"] = simulateOutage }

// outage is a scene in which a zone is away for the middle third, while the heat moves.
type outage struct {
	placing
	load    float64
	ownTime bool
}

// markedDownAfter is how long the store takes to notice each fault. It notices a return in a second.
var markedDownAfter = map[string]time.Duration{"kill": 1500 * time.Millisecond, "pause": 4500 * time.Millisecond}

// simulateOutage runs every rule for placement through the loss of a zone.
func simulateOutage(_ context.Context, args []string) error {
	s := outage{placing: placing{settings: map[string]string{"replicas": "3"}, choice: product}}
	f := pflag.NewFlagSet("outage", pflag.ContinueOnError)
	s.flags(f)
	heats := f.StringArray("heat", []string{"drift,period=20s"}, "how the popular data changes; may be repeated")
	f.DurationVar(&s.settle, "settle", 40*time.Second, "time before the warm-up, in which servers report their work but no queue is simulated")
	f.DurationVar(&s.loadTime, "load-each", 40*time.Millisecond, "time to copy a replica")
	f.Float64Var(&s.load, "load", 0.45, "the rate, as a share of the whole fleet's roofline, or 0 for --rate")
	f.BoolVar(&s.ownTime, "own-time", false, "let the rule's CPU time pass in the simulation")
	f.StringToStringVar(&s.settings, "set", s.settings, "settings of every table")
	f.StringVar(&s.choice, "choice", product, "the routers' rule, as for simulate")
	s.lab.flags(f)
	if err := f.Parse(args); err != nil {
		return err
	}
	if s.fault != "" && markedDownAfter[s.fault] == 0 && resizings[s.fault] == nil {
		return fmt.Errorf("the fault is kill, pause, drain or join, not %q", s.fault)
	}
	s.changes = changesASecond * s.scale
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, shape := range s.shapes {
		fleet, err := s.zonedFleet(shape)
		if err != nil {
			return err
		}
		for _, model := range s.models {
			for _, heat := range *heats {
				for repeat := range s.repeats {
					for _, rule := range f.Args() {
						group.Go(func() error { return s.try(*fleet, model, heat, repeat, rule) })
					}
				}
			}
		}
	}
	return group.Wait()
}

// zonedFleet has one replica of each segment in each zone.
func (s *outage) zonedFleet(shape string) (*fleet, error) {
	spec := s.spec(shape)
	spec.Zoned = true
	f, err := newFleet(spec, 0)
	if err != nil {
		return nil, err
	}
	var labels placement.Delta
	for server := range f.snapshot.Servers() {
		server.Attrs = placement.Attrs{"zone": zoneOf(int(server.ID))}
		labels.Servers = append(labels.Servers, server)
	}
	f.snapshot, err = f.snapshot.Seal(&labels)
	if err == nil && s.fault == "join" {
		err = f.addJoiners()
	}
	return f, err
}

// zoneOf names the zone of the nth server, or router.
func zoneOf(n int) string { return fmt.Sprint("zone-", n%gen.Zones) }

// try prints one line for a rule, with a part each for before, during and after the outage.
func (s *outage) try(own fleet, model, heat string, repeat int, rule string) error {
	whole := s.placing
	whole.fault = "" // The trial would hit one server with it.
	t, err := newTrial(&whole, own, model, heat, 1, repeat, rule)
	if err != nil {
		return err
	}
	if t.rate = s.rates[0]; s.load > 0 {
		t.rate = s.load * t.roofline() * float64(own.Spec.Servers) / float64(len(t.servers))
	}
	if s.ownTime {
		t.placer = &thinker{rule: t.placer, fleet: t.fleet, commit: s.lab.commit}
	}
	from, to := s.trouble()
	if event := resizings[s.fault]; event != nil {
		resize(t, event, from)
	} else if s.fault != "" {
		takeZoneAway(t, s.fault, from, to)
	}
	first, end := float64(t.store.replicas()), s.warmup+s.duration
	var extra []float64 // By second.
	for at := time.Second; at <= end; at += time.Second {
		t.at(t.zero.Add(at), func() { extra = append(extra, 100*(float64(t.store.replicas())/first-1)) })
	}
	t.run()

	part := func(name string, from, to time.Duration) string {
		var waits []time.Duration
		var misses int
		var worst float64
		from, to = from.Truncate(time.Second), to.Truncate(time.Second)
		for second := from; second < to; second += time.Second {
			waits, misses = append(waits, t.tally.seconds[second]...), misses+t.tally.misses[second]
			worst = max(worst, quantile(t.tally.seconds[second], 0.99))
		}
		return fmt.Sprintf("%s p99 %.1f worst %.1f missed %d of %d extra %.1f%%", name, quantile(waits, 0.99), worst, misses, len(waits),
			slices.Max(extra[from/time.Second:max(from+time.Second, to)/time.Second]))
	}
	line := fmt.Sprintf("%s %s %s %s %.0f/s: %s; %s; %s; copied %v", own.Spec.Shape, model, heat, rule, t.rate,
		part("before", s.warmup, from), part("during", from, to), part("after", to, end), t.store.copied)
	line += fmt.Sprintf("; local %.1f%%", 100*float64(t.tally.local)/float64(max(t.tally.requests, 1)))
	line += fmt.Sprint("; refused for ", t.blame)
	if slow, timed := t.placer.(*thinker); timed {
		line += fmt.Sprintf("; thought %.2f cores, and %.2f s at most", slow.spent.Seconds()/t.elapsed.Seconds(), slow.longest.Seconds())
	}
	if s.seconds {
		line += "\n#" + t.tally.bySecond(s.warmup, end)
	}
	fmt.Println(line)
	return nil
}

// takeZoneAway has the first zone's servers suffer a fault, which the store notices late. No router is lost.
func takeZoneAway(t *trial, fault string, from, to time.Duration) {
	var zone []*simServer
	for i := 0; i < len(t.servers); i += gen.Zones {
		zone = append(zone, t.servers[i])
	}
	mark := func(alive bool) {
		var delta placement.Delta
		for _, s := range zone {
			listing, _ := t.fleet.snapshot.Server(s.id)
			listing.Alive = alive
			delta.Servers = append(delta.Servers, listing)
		}
		t.store.seal(&delta)
	}
	t.at(t.zero.Add(from), func() {
		for _, s := range zone {
			s.suffer(fault, t.zero.Add(to))
		}
	})
	t.at(t.zero.Add(min(from+markedDownAfter[fault], to)), func() { mark(false) })
	t.at(t.zero.Add(to+time.Second), func() { mark(true) })
}
