package fitness

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/testkit"
)

var seeds = flag.Uint64("seeds", 2, "how many times to run each story")

const (
	step        = 10 * time.Millisecond
	callPause   = 100 * time.Millisecond
	callTimeout = 2 * time.Second
	syncPause   = 200 * time.Millisecond
)

// ailment is what is wrong with one simulated member.
type ailment struct {
	link, disk time.Duration
	// It is stopped for this long, then runs for two steps, and so on.
	stopped time.Duration
	unfit   bool
	deaf    bool   // Its own calls fail, though it answers.
	cutFrom string // Calls fail both ways.
}

// try is a call or a sync, which is repeated after a pause.
type try struct {
	Stopwatch
	underWay, fails bool
	due             time.Time
}

type member struct {
	ailment
	takingOver bool
	name       string
	phase      time.Duration
	judge      Judge
	judged     time.Time
	verdict    Verdict
	sync       try
	calls      map[string]*try
	words      map[string]Word
}

// world runs members in simulated time. Whoever takes the lead has it at once.
type world struct {
	*testing.T
	rng       *rand.Rand
	now       time.Time
	members   []*member
	leader    *member
	elections []time.Time
	// burden is added to the answers of whoever leads, and jitter to everything, at random.
	burden, jitter time.Duration
}

func simulate(t *testing.T, story func(*world)) {
	for _, size := range []int{3, 5} {
		for seed := range *seeds {
			t.Run(fmt.Sprintf("%d members, seed %d", size, seed), func(t *testing.T) {
				t.Parallel()
				w := &world{T: t, rng: rand.New(rand.NewPCG(seed, 0)), now: time.Unix(1000, 0), jitter: step}
				for i := range size {
					phase := step * time.Duration(w.rng.IntN(100))
					w.members = append(w.members, &member{name: fmt.Sprint("m", i), phase: phase, calls: map[string]*try{}, words: map[string]Word{}})
				}
				w.leader = w.members[w.rng.IntN(size)]
				w.run(time.Second + w.leader.phase)
				story(w)
			})
		}
	}
}

// run returns how many elections there were.
func (w *world) run(d time.Duration) int {
	before := len(w.elections)
	for end := w.now.Add(d); w.now.Before(end); w.now = w.now.Add(step) {
		for _, m := range w.members {
			if w.awake(m) {
				w.measure(m)
				w.tick(m)
			}
		}
	}
	return len(w.elections) - before
}

func (w *world) awake(m *member) bool {
	return (time.Duration(w.now.UnixNano())+m.phase)%(m.stopped+2*step) < 2*step
}

// advance moves a try on, and reports whether it has just ended.
func (w *world) advance(t *try, takes, pause time.Duration, answered bool) bool {
	switch {
	case w.now.Before(t.due):
	case !t.underWay:
		t.Start(w.now)
		t.underWay, t.fails = true, takes > callTimeout
		t.due = w.now.Add(min(takes, callTimeout) + time.Duration(w.rng.ExpFloat64()*float64(w.jitter)))
	case answered || t.fails:
		t.Stop(w.now, !t.fails)
		t.underWay, t.due = false, w.now.Add(pause)
		return true
	}
	return false
}

func (w *world) measure(m *member) {
	w.advance(&m.sync, m.disk, syncPause, true)
	for _, other := range w.others(m) {
		if m.calls[other.name] == nil {
			m.calls[other.name] = new(try)
		}
		call, takes := m.calls[other.name], other.link
		if other == w.leader {
			takes += w.burden
		}
		if m.deaf || m.cutFrom == other.name || other.cutFrom == m.name {
			takes = Never
		}
		if !w.advance(call, takes, callPause, w.awake(other)) {
			continue
		}
		if m.words[other.name] = w.word(other); call.fails {
			delete(m.words, other.name)
		}
	}
}

func (w *world) word(m *member) Word {
	word := Word{TakingOver: m.takingOver, Sync: m.sync.Read(w.now), Trips: map[string]time.Duration{}}
	for name, call := range m.calls {
		word.Trips[name] = call.Read(w.now)
	}
	return word
}

func (w *world) tick(m *member) {
	if w.now.Sub(m.judged) < TickEvery {
		return
	}
	m.judged, m.words[m.name] = w.now, w.word(m)
	scene := Scene{Self: m.name, Leader: w.leader.name, Quorum: len(w.members)/2 + 1, Words: m.words}
	for _, each := range w.members {
		scene.Members = append(scene.Members, each.name)
		if each.unfit {
			scene.Unfit = append(scene.Unfit, each.name)
		}
	}
	if m.verdict = m.judge.Tick(w.now, scene); m.verdict.Take != "" {
		w.leader, w.elections = m, append(w.elections, w.now)
	}
}

func (w *world) others(m *member) []*member {
	return slices.DeleteFunc(slices.Clone(w.members), func(other *member) bool { return other == m })
}

func (w *world) expect(elections int, within time.Duration) {
	w.Helper()
	if got := w.run(within); got != elections {
		w.Fatalf("%d elections in %v, want %d", got, within, elections)
	}
}

var ailments = map[string]ailment{
	"link of 0.3 s": {link: 300 * time.Millisecond},
	"link of 1.2 s": {link: 1200 * time.Millisecond},
	"silent":        {link: Never},
	"disk of 0.3 s": {disk: 300 * time.Millisecond},
	"disk of 0.8 s": {disk: 800 * time.Millisecond},
	"starved":       {stopped: 500 * time.Millisecond},
	"unfit":         {unfit: true},
	"deaf":          {deaf: true},
}

func underEachAilment(t *testing.T, story func(*world, ailment)) {
	for name, a := range ailments {
		t.Run(name, func(t *testing.T) { simulate(t, func(w *world) { story(w, a) }) })
	}
}

func TestASickLeaderIsReplacedSoonAndOnce(t *testing.T) {
	underEachAilment(t, func(w *world, a ailment) {
		for range 3 { // Later faults are met as quickly as the first.
			sick := w.leader
			sick.ailment = a
			w.expect(1, 2500*time.Millisecond)
			w.expect(0, 11*time.Second)
			sick.ailment = ailment{}
			w.expect(0, 3*time.Second)
		}
	})
}

func TestALeaderThatIsTakingOverIsGivenLongerButNotForEver(t *testing.T) {
	simulate(t, func(w *world) {
		w.leader.takingOver, w.leader.link = true, 300*time.Millisecond
		w.expect(0, 3*time.Second)
		w.expect(1, 3*time.Second)
	})
}

func TestASickFollowerCausesNoElectionAndWouldGetNoVotes(t *testing.T) {
	underEachAilment(t, func(w *world, a ailment) {
		sick := w.others(w.leader)[0]
		sick.ailment, w.jitter = a, 0
		w.expect(0, 10*time.Second)
		for _, m := range w.others(sick) {
			if !slices.Equal(m.verdict.Outpaced, []string{sick.name}) || m.verdict.Trouble != "" {
				w.Errorf("%s is sick, and %s finds %+v", sick.name, m.name, m.verdict)
			}
		}
	})
}

func TestTheLeadStaysWhenAllMembersAreSickAlike(t *testing.T) {
	underEachAilment(t, func(w *world, a ailment) {
		for _, now := range []ailment{a, {}} {
			for _, m := range w.members {
				m.ailment = now
			}
			w.expect(0, 20*time.Second)
		}
	})
}

func TestASlowLeaderThatEveryQuorumNeedsStaysAndIsReported(t *testing.T) {
	simulate(t, func(w *world) {
		others := w.others(w.leader)
		for _, dead := range others[len(others)/2:] {
			dead.ailment = ailment{link: Never, deaf: true}
		}
		w.leader.disk = 600 * time.Millisecond
		w.expect(0, 10*time.Second)
		if others[0].verdict.Trouble == "" || w.leader.verdict.Trouble == "" {
			w.Error("no trouble is reported")
		}
		w.leader.disk = 0
		w.expect(0, 2*time.Second)
		if trouble := others[0].verdict.Trouble; trouble != "" {
			w.Errorf("after the fault: %s", trouble)
		}
	})
}

func TestOneBrokenLinkMovesNoLead(t *testing.T) {
	simulate(t, func(w *world) {
		w.leader.cutFrom = w.others(w.leader)[0].name
		w.expect(0, 20*time.Second)
	})
}

func TestABusyMachineMovesNoLead(t *testing.T) {
	simulate(t, func(w *world) {
		w.jitter = 60 * time.Millisecond
		w.expect(0, 2*time.Minute)
	})
}

func TestStallsThatRaftSitsOutMoveNoLead(t *testing.T) {
	simulate(t, func(w *world) {
		for _, stall := range []ailment{{link: 600 * time.Millisecond}, {disk: 600 * time.Millisecond}, {stopped: Never}} {
			for range 5 {
				w.leader.ailment = stall
				w.expect(0, 600*time.Millisecond)
				w.leader.ailment = ailment{}
				w.expect(0, 2*time.Second)
			}
		}
	})
}

func TestElectionsDieOutWhenLeadingIsWhatMakesAMemberSlow(t *testing.T) {
	simulate(t, func(w *world) {
		w.burden = 400 * time.Millisecond
		if elections := w.run(2 * time.Minute); elections > 7 {
			w.Fatalf("%d elections", elections)
		}
		w.burden = 0
		w.run(15 * time.Second)
		w.leader.link = 400 * time.Millisecond
		w.expect(0, 500*time.Millisecond) // Nothing is held against it from before.
		w.expect(1, 2*time.Second)
	})
}

func TestAThirdSlowLeaderInARowIsReplacedAsSoonAsTheFirst(t *testing.T) {
	simulate(t, func(w *world) {
		slow := ailments["link of 1.2 s"]
		for range 2 {
			sick := w.leader
			sick.ailment = slow
			w.expect(1, 3*time.Second)
			sick.ailment = ailment{}
			w.expect(0, 3*time.Second)
		}
		w.leader.ailment = slow
		inTime := w.run(3 * time.Second)
		w.expect(1-inTime, 2*time.Second)
		testkit.KnownBug(w, "the third slow leader in a row keeps the lead for over 4 s", inTime == 0)
	})
}
