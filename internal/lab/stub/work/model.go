// Package work makes a stub take time as a real server would, by timers and without
// using the CPU. A [Machine] is a state machine with time as an input, so a
// simulation can run it too.
package work

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/pflag"
)

// Model describes how long requests take. internal/lab/README.md explains each parameter.
type Model struct {
	// Workers run requests at once. If Cores is not zero, they share so many cores.
	Workers, Cores int
	// InOrder serves each client's requests first come, first served.
	InOrder bool

	// A request takes Request, plus Segment for each segment, times two log-normal factors of
	// mean 1: one drawn anew each time, and one that is the query's own on every server.
	Request, Segment  time.Duration
	Sigma, QuerySigma float64
	// LongShare of queries take Long more on every server, with nothing to show which.
	LongShare float64
	Long      time.Duration

	// SlowShare of servers always run at SlowSpeed.
	SlowShare, SlowSpeed float64
	// In each NeighbourEvery, a server has NeighbourChance of running at NeighbourSpeed.
	NeighbourEvery                  time.Duration
	NeighbourChance, NeighbourSpeed float64
	// Each server stops for Pause once in each PauseEvery.
	Pause, PauseEvery time.Duration

	Seed uint64
}

var reference = Model{
	Workers: 4,
	Request: 500 * time.Microsecond, Segment: 50 * time.Microsecond, Sigma: 0.3,
	SlowShare: 0.3, SlowSpeed: 0.7,
	NeighbourEvery: 5 * time.Second, NeighbourChance: 0.03, NeighbourSpeed: 1.0 / 3,
	Pause: 100 * time.Millisecond, PauseEvery: 30 * time.Second,
}

// presets say how each named model differs from the reference.
var presets = map[string]string{
	"reference":  "",
	"heavy-tail": "sigma=1.2",
	"flat-cost":  "request=1.5ms,segment=0s,query-sigma=0.5",
	"mixed":      "request=1ms,segment=0s,long-share=0.0005,long=1s",
	"shared":     "workers=64,cores=4",
}

// Names lists the named models.
func Names() []string { return slices.Sorted(maps.Keys(presets)) }

// Parse reads a model's name, followed by any parameters that differ: "reference,workers=8".
func Parse(text string) (Model, error) {
	name, changes, _ := strings.Cut(text, ",")
	preset, known := presets[name]
	if !known {
		return Model{}, fmt.Errorf("work %q is not one of %s", name, strings.Join(Names(), ", "))
	}
	m := reference
	parameters := m.parameters()
	for setting := range strings.FieldsFuncSeq(preset+","+changes, func(r rune) bool { return r == ',' }) {
		key, value, _ := strings.Cut(setting, "=")
		parameter := parameters.Lookup(key)
		if parameter == nil {
			return Model{}, fmt.Errorf("work has no parameter %q", key)
		}
		if err := parameter.Value.Set(value); err != nil {
			return Model{}, fmt.Errorf("work parameter %q: %w", setting, err)
		}
	}
	if !m.valid() {
		return Model{}, fmt.Errorf("work %q: a parameter is out of range", text)
	}
	return m, nil
}

func (m *Model) parameters() *pflag.FlagSet {
	f := pflag.NewFlagSet("work", pflag.ContinueOnError)
	f.IntVar(&m.Workers, "workers", m.Workers, "")
	f.IntVar(&m.Cores, "cores", m.Cores, "")
	f.BoolVar(&m.InOrder, "in-order", m.InOrder, "")
	f.Uint64Var(&m.Seed, "seed", m.Seed, "")
	for name, d := range map[string]*time.Duration{
		"request": &m.Request, "segment": &m.Segment, "long": &m.Long,
		"neighbour-every": &m.NeighbourEvery, "pause": &m.Pause, "pause-every": &m.PauseEvery,
	} {
		f.DurationVar(d, name, *d, "")
	}
	for name, x := range map[string]*float64{
		"sigma": &m.Sigma, "query-sigma": &m.QuerySigma, "long-share": &m.LongShare, "slow-share": &m.SlowShare,
		"slow-speed": &m.SlowSpeed, "neighbour-chance": &m.NeighbourChance, "neighbour-speed": &m.NeighbourSpeed,
	} {
		f.Float64Var(x, name, *x, "")
	}
	return f
}

// valid is false for a NaN too, since every comparison with one is.
func (m *Model) valid() bool {
	return m.Workers >= 1 && m.Cores >= 0 &&
		min(m.Request, m.Segment, m.Long, m.Pause) >= 0 && m.NeighbourEvery > 0 && m.Pause < m.PauseEvery &&
		min(m.Sigma, m.QuerySigma) >= 0 && max(m.Sigma, m.QuerySigma) <= 5 &&
		min(m.LongShare, m.SlowShare, m.NeighbourChance) >= 0 && max(m.LongShare, m.SlowShare, m.NeighbourChance) <= 1 &&
		min(m.SlowSpeed, m.NeighbourSpeed) >= 0.001 && max(m.SlowSpeed, m.NeighbourSpeed) <= 1000
}
