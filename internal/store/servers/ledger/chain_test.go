package ledger

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"syscall"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

// chains are the ways in which each version can replace what the one before brought. Each makes so many entries, on servers 0 and 1.
var chains = map[string]func(w *world, entries int){
	"refreshes": func(w *world, entries int) {
		for range entries + 1 {
			w.put("t", nil, w.fresh("t", "s", 0, 1))
		}
	},
	"two contents in turn": func(w *world, entries int) {
		w.put("t", nil, w.fresh("t", "s", 0, 1))
		contents := []placement.Segment{w.fresh("t", "s", 0, 1), w.fresh("t", "s", 0, 1)}
		for i := range entries {
			w.put("t", nil, contents[i%2])
		}
	},
	"compactions": func(w *world, entries int) {
		var last []string
		for i := range entries/10 + 1 {
			var names []string
			var next []placement.Segment
			for j := range 10 {
				names = append(names, fmt.Sprint("s", i, "_", j))
				next = append(next, w.fresh("t", names[j], 0, 1))
			}
			w.put("t", last, next...)
			last = names
		}
	},
	"compactions of any segments": func(w *world, entries int) {
		random, listed := rand.New(rand.NewPCG(1, 1)), make([]string, 100)
		for i := range entries/10 + len(listed)/10 {
			var last []string
			var next []placement.Segment
			for j, slot := range random.Perm(len(listed))[:10] {
				if listed[slot] != "" {
					last = append(last, listed[slot])
				}
				listed[slot] = fmt.Sprint("s", i, "_", j)
				next = append(next, w.fresh("t", listed[slot], 0, 1))
			}
			w.put("t", last, next...)
		}
	},
}

// chores are what a leader does with a whole chain.
var chores = map[string]func(w *world){
	"a drain": func(w *world) {
		if !w.mayRetire(0) {
			w.t.Fatal("the server is needed")
		}
	},
	"unloads in any order": func(w *world) {
		for wave := range placement.SegmentID(4) {
			scales := w.scales()
			w.reviseAtOnce(func(e *Entry) {
				if len(e.Servers) > 0 && (e.ID+2)%4 == wave && scales.Weakest(*e).Safe() {
					e.Servers = nil
				}
			})
		}
		w.wantNoEntries()
	},
	"a lost disk": func(w *world) {
		w.reviseAtOnce(func(e *Entry) {
			if e.Remove(1); e.Has(0) {
				e.WriteOff(0)
			}
		})
		w.wantNoEntries()
	},
}

func (w *world) reviseAtOnce(judge func(*Entry)) {
	var revision placement.Delta
	for _, edit := range Revise(w.head, judge) {
		revision.Facts = append(revision.Facts, edit(w.head))
	}
	w.seal(&revision)
}

func (w *world) wantNoEntries() {
	for e := range All(w.head) {
		w.t.Fatalf("%+v is left", e)
	}
}

// allocated returns the bytes that a chore takes from the heap. Unlike its time, they do not depend on the machine.
func (w world) allocated(chore func(*world)) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	chore(&w)
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

func TestAChainCostsInProportionToItsLength(t *testing.T) {
	defer func(was int) { leastSteps = was }(leastSteps)
	leastSteps = 0 // It would hide the growth of ledgers as small as these.
	for shape, chain := range chains {
		short, long := newWorld(t), newWorld(t)
		chain(short, 200)
		chain(long, 800)
		for name, chore := range chores {
			if few, many := short.allocated(chore), long.allocated(chore); many > 6*few {
				t.Errorf("%s, after %s: 200 entries took %d bytes, and 800 took %d", name, shape, few, many)
			}
		}
	}
}

func TestAChainOfAnyLengthNeedsLittleStack(t *testing.T) {
	w := newWorld(t)
	chains["refreshes"](w, 5000)
	defer debug.SetMaxStack(debug.SetMaxStack(2 << 20)) // Past that, the process ends.
	for _, chore := range chores {
		chore(new(*w))
	}
	w.put("t", nil, placement.Segment{ID: w.nextID, Name: "s", Start: placement.NoStart, End: placement.NoEnd, Offline: []placement.ServerID{1}})
	if w.mayUnload(0, Ref{Table: "t", Name: "s", ID: 1}) {
		t.Error("the first copy may go, though the end of its chain is lost")
	}
}

func TestALongChainIsNotTracedWhileItsWholeTableIsSound(t *testing.T) {
	defer func(was int) { longTrace = was }(longTrace)
	longTrace = 50
	first := Ref{Table: "t", Name: "s0_0", ID: 1}
	for name, test := range map[string]struct {
		then func(*world)
		safe bool
	}{
		"sound":           {func(*world) {}, true},
		"its end is lost": {func(w *world) { w.put("t", []string{"s100_0"}, w.fresh("t", "lost", external)) }, false},
		"its end is lost in another table": {func(w *world) {
			w.commit(false, placement.TableDelta{Name: "t", Remove: []string{"s100_0"}}, placement.TableDelta{Name: "u", Put: []placement.Segment{w.fresh("u", "lost", external)}})
		}, false},
	} {
		w := newWorld(t)
		chains["compactions"](w, 1000)
		test.then(w)
		scales := w.scales()
		e, _ := scales.Find(0, first)
		if safe := scales.Weakest(e).Safe(); safe != test.safe || safe && scales.traced > 100 {
			t.Errorf("%s: safe is %t, after %d successors were traced", name, safe, scales.traced)
		}
	}
}

func TestALongChainIsNotTracedBesideAGrowingSegment(t *testing.T) {
	defer func(was int) { longTrace = was }(longTrace)
	longTrace = 50
	w := newWorld(t)
	chains["compactions"](w, 1000)
	stream := w.fresh("t", "stream", 1)
	stream.Growing = true
	w.put("t", nil, stream)
	scales := w.scales()
	if e, _ := scales.Find(0, Ref{Table: "t", Name: "s0_0", ID: 1}); !scales.Weakest(e).Safe() {
		t.Fatal("the first copy is needed")
	}
	testkit.KnownBug(t, "beside a growing segment, each round traces a whole chain, and millions of entries take longer than its answers last", scales.traced > 100)
}

func TestADeadServersCopyOfAnOftenRefreshedNameGivesWayToHeirs(t *testing.T) {
	w := newWorld(t)
	w.put("t", nil, w.fresh("t", "s", 0))
	w.seal(&placement.Delta{Servers: []placement.Server{{ID: 0, Name: "a"}}})
	var last placement.Segment
	for range 3 * maxNamesakes {
		last = w.fresh("t", "s", 1)
		w.put("t", nil, last)
		w.reviseAtOnce(func(e *Entry) { e.Remove(1) })
	}
	if w.wantNoEntries(); !w.mayRetire(0) {
		t.Error("the server is needed, though its heir is confirmed")
	}
	last.Online, last.Offline = nil, last.Online
	if w.put("t", nil, last); w.mayRetire(0) {
		t.Error("the server may be retired, though its heir is lost")
	}
}

func BenchmarkChains(b *testing.B) {
	for shape, chain := range chains {
		for _, entries := range []int{2000, 20_000, 200_000} {
			if shape == "two contents in turn" && entries > 20_000 { // Each such change passes over its segment's entries, so to make them takes minutes.
				continue
			}
			b.Run(fmt.Sprint(shape, "/entries=", entries), func(b *testing.B) {
				w := newWorld(b)
				chain(w, entries)
				for name, chore := range chores {
					b.Run(name, func(b *testing.B) {
						b.ReportAllocs()
						runtime.GC()
						began := userTime(b)
						for b.Loop() {
							chore(new(*w))
						}
						b.ReportMetric((userTime(b)-began).Seconds()*1000/float64(b.N), "cpu-ms/op")
					})
				}
			})
		}
	}
}

func userTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		b.Fatal(err)
	}
	return time.Duration(usage.Utime.Nano())
}
