package readiness_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/tidemark/tidemark/internal/readiness"
	"github.com/tidemark/tidemark/placement"
)

type ids = []placement.ServerID

// ailment is what is wrong with one router. Each server has the only replica of some segment.
type ailment struct {
	fault string
	loses ids
}

type fleet struct {
	now    time.Time
	panels [7]readiness.Panel
}

// run gives each router so many rounds, and calls watch with those that are out after each one's.
func (f *fleet) run(rounds int, ailments []ailment, watch func(out []int)) (out []int) {
	for range rounds {
		f.now = f.now.Add(150 * time.Millisecond)
		for i, a := range ailments {
			found := readiness.Findings{Fault: a.fault}
			for _, id := range a.loses {
				found.Unreached = append(found.Unreached, readiness.Replicas{id})
			}
			found.Reached = slices.DeleteFunc(f.panels[i].Standing(f.now).Wanted, func(id placement.ServerID) bool { return slices.Contains(a.loses, id) })
			f.panels[i].Checked(f.now, found)
			out = nil
			for k := range ailments {
				if k != i {
					f.panels[k].Hear(f.now, readiness.Word{Name: fmt.Sprint(i), Findings: found, Blamed: f.panels[i].Standing(f.now).Blamed})
				}
				if f.panels[k].Standing(f.now).Out {
					out = append(out, k)
				}
			}
			watch(out)
		}
	}
	return out
}

func TestARouterIsOutOnlyForAFaultOfItsOwn(t *testing.T) {
	stuck, cut, dead := ailment{fault: "stuck"}, ailment{loses: ids{1, 2}}, ailment{loses: ids{1}}
	for name, c := range map[string]struct {
		routers []ailment
		out     []int
	}{
		"one is stuck":                   {[]ailment{stuck, {}, {}}, []int{0}},
		"one of two is cut":              {[]ailment{{}, cut}, []int{1}},
		"a zone's routers are cut":       {[]ailment{cut, cut, {}, {}, {}, {}}, []int{0, 1}},
		"one is cut, and a server dead":  {[]ailment{cut, dead, dead}, []int{0}},
		"one is stuck, a server is dead": {[]ailment{dead, stuck, dead}, []int{1}},
		"a server is dead":               {[]ailment{dead, dead, dead}, nil},
		"all are stuck":                  {[]ailment{stuck, stuck, stuck}, nil},
		"all but one of six are cut":     {[]ailment{cut, cut, cut, cut, cut, {}}, nil},
		"each lacks another server":      {[]ailment{{loses: ids{1}}, {loses: ids{2}}, {loses: ids{3}}}, nil},
		"the only router is cut":         {[]ailment{cut}, nil},
	} {
		f := fleet{now: time.Unix(1, 0)}
		noOther := func(out []int) {
			if slices.ContainsFunc(out, func(i int) bool { return !slices.Contains(c.out, i) }) {
				t.Errorf("%s: %v were out for a moment", name, out)
			}
		}
		if out := f.run(6, c.routers, noOther); !slices.Equal(out, c.out) {
			t.Errorf("%s: %v are out, want %v", name, out, c.out)
		}
		if out := f.run(1, make([]ailment, len(c.routers)), noOther); out != nil {
			t.Errorf("%s: %v are out after the fault", name, out)
		}
	}
}

func TestNoRunOfFaultsTakesEveryRouterOut(t *testing.T) {
	anyAilment := rapid.Custom(func(t *rapid.T) ailment {
		return ailment{
			rapid.SampledFrom([]string{"", "", "stuck"}).Draw(t, "fault"),
			rapid.SliceOfN(rapid.SampledFrom(ids{1, 2, 3}), 0, 3).Draw(t, "loses"),
		}
	})
	rapid.Check(t, func(t *rapid.T) {
		f, n := fleet{now: time.Unix(1, 0)}, rapid.IntRange(1, 7).Draw(t, "routers")
		for range 20 {
			f.run(rapid.IntRange(1, 6).Draw(t, "rounds"), rapid.SliceOfN(anyAilment, n, n).Draw(t, "ailments"), func(out []int) {
				if len(out) == n {
					t.Fatal("all are out")
				}
			})
		}
	})
}

func TestARouterReturnsOnceItsNeighboursFallSilent(t *testing.T) {
	f := fleet{now: time.Unix(1, 0)}
	out := f.run(6, []ailment{{loses: ids{1}}, {}}, func([]int) {})
	if later := f.panels[0].Standing(f.now.Add(2 * time.Second)); len(out) != 1 || later.Out {
		t.Errorf("%v were out, and then it stands so: %+v", out, later)
	}
}

func TestAnOutdatedRouterIsOutOnlyIfTheOthersHaveHadTheStoreForAWhile(t *testing.T) {
	var p readiness.Panel
	now := time.Unix(1, 0)
	outAfter := func(d time.Duration, neighbour readiness.Word) bool {
		for end := now.Add(d); now.Before(end); now = now.Add(100 * time.Millisecond) {
			p.Hear(now, neighbour)
			p.Checked(now, readiness.Findings{Outdated: true})
		}
		return p.Standing(now).Out
	}
	if outAfter(time.Minute, readiness.Word{CutOff: true}) {
		t.Error("it is out while the store is down")
	}
	if outAfter(1200*time.Millisecond, readiness.Word{}) {
		t.Error("it is out before it could have found that the store is back")
	}
	if !outAfter(500*time.Millisecond, readiness.Word{}) {
		t.Error("it stays in, though it alone is cut off")
	}
}
