package tally

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/tidemark/tidemark/internal/lab/check"
	"github.com/tidemark/tidemark/internal/lab/check/recording"
	"github.com/tidemark/tidemark/internal/lab/fleet/scene"
	"github.com/tidemark/tidemark/internal/testkit"
)

const second, ms = recording.Second, recording.Millisecond

// The machines of [sound].
const writer, load, member, firstRouter = 0, 1, 2, 3

// sound is a run that meets every target. It loses the zone of router 1 from 10 s to 15, and the store from 40 to 60.
func sound() (all []Summary) {
	sc := &scene.Scene{Routers: 3, StubsInProcess: 1}
	sc.Machines.Loads, sc.Machines.Members, sc.Machines.Routers, sc.Machines.Servers = 1, 1, 3, 3
	run := scene.Run{Warmup: 1, Length: 80, Events: []scene.Event{{Kind: scene.ZoneLost, Zone: 1, At: 10, For: 5}, {Kind: scene.StorePower, At: 40, For: 20}}}
	for _, m := range sc.All() {
		s := Summary{Scene: sc, Run: run, Machine: m, Cores: 1, Seconds: make([]Second, run.Length)}
		for _, e := range run.Events {
			if e.Hits(m) {
				s.Absences = append(s.Absences, Span{e.At.Micros(), e.End().Micros()})
			}
		}
		all = append(all, s)
	}
	for i := range all[load].Seconds {
		all[load].Seconds[i].Waits.Add(20*ms, 100)
		all[load].Seconds[i].Echoes.Add(ms, 100)
		if i < 40 || i >= 62 {
			all[writer].Seconds[i].Changes.Add(20*ms, 1)
			all[writer].Seconds[i].Acks = 1
		}
	}
	return all
}

func trouble(ailment Ailment, router string, at int) func([]Summary) {
	return func(all []Summary) {
		when := recording.Micros(at) * second
		all[load].Troubles = []Trouble{{TroubleKey: TroubleKey{Ailment: ailment, Node: router, Second: at}, Count: 1, LastSent: when, FirstDone: when}}
	}
}

func TestEachTargetCanBeMissedAndOnlyItsOwnFaultExcuses(t *testing.T) {
	const (
		events = iota
		promises
		failures
		p99
		eachSecond
		changes
	)
	for name, test := range map[string]struct {
		edit   func([]Summary)
		missed []int
	}{
		"sound":                           {func([]Summary) {}, nil},
		"a fault never came":              {func(all []Summary) { all[member].Absences = nil }, []int{events}},
		"a machine found a violation":     {func(all []Summary) { all[load].ByRule = map[check.Rule]int{check.Covers: 1} }, []int{promises}},
		"a lost router missed":            {trouble(Missed, "router-1", 12), nil},
		"it missed long after":            {trouble(Missed, "router-1", 21), []int{failures}},
		"another zone's router missed":    {trouble(Missed, "router-0", 12), []int{failures}},
		"a miss without the store":        {trouble(Missed, "router-0", 50), []int{failures}},
		"stale until the store is back":   {trouble(Stale, "router-0", 66), nil},
		"stale with the store":            {trouble(Stale, "router-0", 30), []int{failures}},
		"a lost router lagged":            {trouble(Overdue, "router-1", 16), nil},
		"it lagged 3 s after its return":  {trouble(Overdue, "router-1", 18), []int{promises}},
		"fresh for 9 s without the store": {func(all []Summary) { all[load].Seconds[49].Fresh = 1 }, nil},
		"fresh for 13 s":                  {func(all []Summary) { all[load].Seconds[53].Fresh = 1 }, []int{promises}},
		"one slow second":                 {func(all []Summary) { all[load].Seconds[12].Waits.Add(60*ms, 5) }, []int{eachSecond}},
		"a long tail":                     {func(all []Summary) { all[load].Seconds[30].Waits.Add(30*ms, 500) }, []int{p99}},
		"slow changes in a fault":         {func(all []Summary) { all[writer].Seconds[12].Changes.Add(second, 5) }, nil},
		"slow changes when calm":          {func(all []Summary) { all[writer].Seconds[30].Changes.Add(second, 5) }, []int{changes}},
		"an absence that nobody planned": {func(all []Summary) {
			all[firstRouter].Absences = []Span{{10 * second, 15 * second}}
			trouble(Missed, "router-0", 12)(all)
		}, []int{failures}},
	} {
		all := sound()
		test.edit(all)
		var missed []int
		verdicts := Join(all).Verdicts()
		for i, v := range verdicts {
			if !v.Met {
				missed = append(missed, i)
			}
		}
		if !slices.Equal(missed, test.missed) {
			t.Errorf("%s: missed %v, want %v: %+v", name, missed, test.missed, verdicts)
		}
	}
}

func TestALateSenderOrAStarvedMachineSpoilsARun(t *testing.T) {
	all := sound()
	for want, spoil := range []func(){
		func() { all[load].Seconds[12].Late.Add(second, 1) }, // A fault may hold up the sender.
		func() { all[load].Seconds[30].Late.Add(6*ms, 1) },
		func() { all[member].Seconds[30].Stolen = 4 },
		func() { all[firstRouter].Seconds[30].Busy = 120 },
	} {
		if spoil(); len(Join(all).Spoilers()) != want {
			t.Errorf("got %q, want %d", Join(all).Spoilers(), want)
		}
	}
}

func TestAReportNeedsEveryMachine(t *testing.T) {
	dir := t.TempDir()
	for _, s := range sound() {
		testkit.Check(s.Write(dir, "run"))
	}
	testkit.Check(Join(testkit.Must(Read(dir, "run"))).Print(t.Output(), false))
	testkit.Check(os.Remove(filepath.Join(dir, "run.8"+suffix)))
	if _, err := Read(dir, "run"); err == nil {
		t.Error("the last machine was not missed")
	}
}
