package ledger

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tidemark/tidemark/internal/store/servers/copies"
	"github.com/tidemark/tidemark/placement"
)

// plainScales traces successors as the rule is stated: by recursion, and with a pass over every entry for each step.
type plainScales struct {
	*Scales // For the listing and the evidence.
	all     []Entry
	known   map[placement.Version]Verdict
	brought map[placement.Version][]successor
}

func newPlainScales(s *placement.Snapshot, evidence Evidence) plainScales {
	return plainScales{NewScales(s, evidence), slices.Collect(All(s)), map[placement.Version]Verdict{}, map[placement.Version][]successor{}}
}

func (p plainScales) covering(ref Ref, since placement.Version) []Entry {
	return slices.DeleteFunc(slices.Clone(p.all), func(e Entry) bool {
		return e.Version < since || !e.overlaps(ref) || !ref.IsRange() && !e.IsRange() && e.Name != ref.Name
	})
}

func (p plainScales) ends(ref Ref, since placement.Version) (ends []placement.Version) {
	for _, e := range p.covering(ref, since) {
		ends = append(ends, e.Ends...)
	}
	return ends
}

func (p plainScales) namesakeEnds(ref Ref, since placement.Version) (ends []placement.Version) {
	if ref.IsRange() {
		return nil
	}
	for _, e := range p.covering(ref, since) {
		ends = append(ends, e.NameEnds...)
	}
	for other := range Named(p.snapshot, ref.Table, ref.Name) {
		if other.ID != ref.ID {
			ends = append(ends, p.ends(other.Ref, since)...)
		}
	}
	return ends
}

func (p plainScales) weigh(of successor, since placement.Version) Verdict {
	v := Verdict{Reach: Whole}
	if of.IsRange() {
		v = p.weighRange(of)
	} else if seg, listed := of.In(p.snapshot); listed {
		waives := func(e Entry) bool { return e.Table == of.Table && e.Name == of.Name && e.Waived && e.Version >= since }
		v = Verdict{Ref: of.Ref, Reach: p.reach(seg.ID, seg.Growing, copies.Of(&seg), of.Waived || slices.ContainsFunc(p.all, waives))}
		if seg.Growing {
			v.Growing = of.Ref
		}
	}
	return v.with(p.weighEnds(p.ends(of.Ref, since))).reaching(of.ReadTo)
}

func (p plainScales) weighEnds(ends []placement.Version) Verdict {
	v := Verdict{Reach: Whole}
	for _, end := range ends {
		if _, known := p.known[end]; !known {
			list := Verdict{Reach: Whole}
			for _, of := range successorsOf(p.snapshot, end) {
				list = list.with(p.weigh(of, end+1))
			}
			p.known[end] = list
		}
		v = v.with(p.known[end])
	}
	return v
}

// weakest is for an entry that is on record.
func (p plainScales) weakest(e Entry) Verdict {
	v := p.weigh(successor{Ref: e.Ref, Waived: e.Waived}, e.Version)
	holder, found := p.snapshot.Table(e.Table).Lookup(e.Name)
	if found && holder.ID != e.ID {
		v = v.with(p.weigh(successor{Ref: RefOf(e.Table, &holder), Waived: e.Waived || p.succeedsOnWord(e, &holder)}, e.Version))
	}
	v = v.with(p.weighEnds(p.namesakeEnds(e.Ref, e.Version))).reaching(e.ReadTo)
	if e.IsRange() {
		for _, of := range e.laterSuccessors() {
			v = v.with(p.weigh(of, e.Version+1))
		}
		v = v.with(p.weighEnds(p.laterEnds(&e)))
	}
	return v
}

func (p plainScales) broughtSince(version placement.Version) []successor {
	if _, known := p.brought[version]; !known {
		all := successorsOf(p.snapshot, version)
		for _, of := range all {
			for _, end := range p.ends(of.Ref, version+1) {
				for _, s := range p.broughtSince(end) {
					all = append(all, s.owing(of.ReadTo))
				}
			}
		}
		p.brought[version] = condensed(all, maxHeirs)
	}
	return p.brought[version]
}

// bequeath returns the heirs of one server's copy, if that is written off.
func (p plainScales) bequeath(to Heirs, server placement.ServerID, e Entry) {
	ends := append(p.ends(e.Ref, e.Version), p.namesakeEnds(e.Ref, e.Version)...)
	if e.IsRange() {
		ends = append(ends, p.laterEnds(&e)...)
	}
	to.add(server, e.Ref, e.ReadTo, e.laterSuccessors()...)
	if holder, held := p.snapshot.Table(e.Table).Lookup(e.Name); held {
		to.add(server, e.Ref, e.ReadTo, successor{Ref: RefOf(e.Table, &holder), Growing: holder.Growing})
	}
	to.addTo(estate{server: server, from: e.Table, in: e.Table}, namesakesOf(e.Ref))
	for _, end := range ends {
		to.add(server, e.Ref, e.ReadTo, p.broughtSince(end)...)
	}
}

// randomLedgers calls check after each version of some histories. They have reverts, ranges, streams, waivers and
// entries that have gone out of order. Every limit that changes how a ledger is read is also tried at its least.
func randomLedgers(t *testing.T, check func(t *testing.T, w *world, random *rand.Rand)) {
	defer func(named, depth, namesakes int) { maxNamed, maxDepth, maxNamesakes = named, depth, namesakes }(maxNamed, maxDepth, maxNamesakes)
	for seed := range uint64(*seeds) {
		maxNamed, maxDepth, maxNamesakes = []int{512, 2, 1}[seed%3], []int{1, 256}[seed/3%2], []int{2, 64}[seed/6%2]
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w, random := newWorld(t), rand.New(rand.NewPCG(seed, 1))
			for range 30 {
				w.randomVersion(random, true)
				if random.IntN(3) == 0 {
					w.randomOddity(random)
				}
				if random.IntN(4) == 0 {
					w.confirmAll()
				}
				if random.IntN(4) == 0 {
					w.revise(func(e *Entry) {
						if random.IntN(3) == 0 {
							e.Servers = nil
						}
					})
				}
				check(t, w, random)
			}
		})
	}
}

// randomOddity gives a name to a growing segment, or by force to one on the external server.
func (w *world) randomOddity(random *rand.Rand) {
	next, force := w.fresh("t", fmt.Sprint("s", random.IntN(5)), external), random.IntN(2) == 0
	if !force {
		next.Growing, next.Online = true, []placement.ServerID{1}
	}
	w.commit(force, placement.TableDelta{Name: "t", Put: []placement.Segment{next}})
}

// someProgress has growing segments that are behind any ReadTo, and others that are past it by different amounts.
func (w *world) someProgress() Evidence {
	return Within(copies.FleetOf(w.head), func(id placement.SegmentID, _ bool, _ copies.Replicas) Reach {
		return []Reach{1, Whole - 2, Whole - 1}[id%3]
	})
}

// gist leaves out which of some equally weak successors a verdict names.
func gist(v Verdict) string { return fmt.Sprint(v.Reach, v.Safe() && v.Growing != Ref{}) }

func TestScalesSayWhatPlainTracingSays(t *testing.T) {
	defer func(was int) { longTrace = was }(longTrace)
	reaches := map[Reach]bool{}
	randomLedgers(t, func(t *testing.T, w *world, random *rand.Rand) {
		longTrace = []int{-100, 0, 1 << 14}[random.IntN(3)]
		fast, plain := NewScales(w.head, w.someProgress()), newPlainScales(w.head, w.someProgress())
		for _, i := range random.Perm(len(plain.all)) { // What is known already depends on the order.
			e := plain.all[i]
			got, want := fast.Weakest(e), plain.weakest(e)
			if reaches[want.Reach] = true; gist(got) != gist(want) {
				t.Fatalf("the verdict on %+v is %+v, want %+v", e, got, want)
			}
			of, since := successor{Ref: e.Ref}, 1+random.Uint64N(w.head.Version())
			got, want = fast.weigh(of, since).with(fast.weighNamesakes(e.Ref, since)), plain.weigh(of, since).with(plain.weighEnds(plain.namesakeEnds(e.Ref, since)))
			if gist(got) != gist(want) {
				t.Fatalf("the verdict on %+v since %d is %+v, want %+v", of, since, got, want)
			}
		}
	})
	if !reaches[Nowhere] || !reaches[Whole] || len(reaches) == 2 {
		t.Errorf("the histories ask too little: the verdicts were %v", reaches)
	}
}

func TestCopiesThatAreWrittenOffLeaveTheHeirsThatPlainTracingFinds(t *testing.T) {
	records := func(w *world, edits []Edit) map[string]string {
		all := map[string]string{}
		for _, edit := range edits {
			f := edit(w.head)
			h := decode[heirs](f.Value)
			for i := range h.Segments { // These histories seal a segment under its id, and a record has either state.
				h.Segments[i].Growing = false
			}
			all[f.Key] = fmt.Sprint(h.Last, h.ReadTo, h.Names, h.Waived, h.IDs, h.Segments)
		}
		return all
	}
	randomLedgers(t, func(t *testing.T, w *world, random *rand.Rand) {
		fast, plain, heirs := newInheritance(w.head), newPlainScales(w.head, nil), Heirs{}
		for _, e := range plain.all {
			for _, server := range e.Servers {
				if random.IntN(4) == 0 {
					plain.bequeath(heirs, server, e)
					e.WriteOff(server)
				}
			}
			fast.bequeath(&e)
		}
		if got, want := records(w, fast.edits()), records(w, heirs.Missing(w.head)); !maps.Equal(got, want) {
			t.Fatalf("the heirs are\n%v, want\n%v", got, want)
		}
	})
}

func TestWithEveryNameCrowdedTheLedgerStillSaysWhatAPlainModelSays(t *testing.T) {
	defer func(namesakes, depth int) { maxNamesakes, maxDepth = namesakes, depth }(maxNamesakes, maxDepth)
	maxNamesakes, maxDepth = 1, 1
	TestTheLedgerSaysWhatAPlainModelSays(t)
}

// A revision may take in more than it must, as a range does. It may never lose a successor, wherever it stops.
func TestARevisionThatCanAffordLittleFreesNoCopyThatTheModelKeeps(t *testing.T) {
	defer func(least, each int) { leastSteps, stepsAnEntry = least, each }(leastSteps, stepsAnEntry)
	leastSteps, stepsAnEntry = 0, 0
	defer func(was int) { maxNamed = was }(maxNamed)
	maxNamed = 1
	runModel(t, true, func(t *testing.T, c modelCopy, model, ledger bool) {
		if ledger && !model {
			t.Fatalf("the ledger lets %+v go", c)
		}
	})
}
