package tally

import (
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/lab/check"
	"github.com/tidemark/tidemark/internal/lab/check/recording"
	"github.com/tidemark/tidemark/internal/lab/fleet/scene"
)

// The targets, in milliseconds.
const (
	overEcho, secondOverEcho = 25, 50
	changeLimit              = 100
)

// A run measured the lab or its hosts, and not Tidemark, if in its calm seconds queries left over mostLate
// milliseconds late at p99, or the machines of some role had over mostStolen of their cores stolen, or over mostBusy in use.
const (
	mostLate   = 5
	mostStolen = 0.05
	mostBusy   = 0.85
)

// The phases that are not events.
const warmup, calm = "warm-up", "calm"

// Whole is a run, joined from every machine's summary.
type Whole struct {
	all        []Summary
	run        scene.Run
	seconds    []Second
	phases     []string // By second.
	happenings []happening
	found      check.Found
	// unexcused has the troubles that no event accounts for.
	unexcused []Trouble
	excused   map[Ailment]int
}

// Join joins what [Read] returned.
func Join(all []Summary) *Whole {
	w := &Whole{all: all, run: all[0].Run, found: check.Found{ByRule: map[check.Rule]int{}}, excused: map[Ailment]int{}}
	w.seconds = make([]Second, w.run.Length)
	for _, s := range all {
		for i, second := range s.Seconds {
			w.seconds[i].Merge(second)
		}
		for rule, count := range s.ByRule {
			w.found.ByRule[rule] += count
		}
		w.found.Examples = append(w.found.Examples, s.Examples...)
	}
	w.phases = slices.Concat(slices.Repeat([]string{warmup}, int(w.run.Warmup)), slices.Repeat([]string{calm}, int(w.run.Length-w.run.Warmup)))
	for _, e := range w.run.Events {
		h := observe(e, all)
		if e.Kind == scene.StorePower && h.seen == h.wanted {
			w.judgeOutage(&h)
		}
		w.happenings = append(w.happenings, h)
		for i := int(w.run.Warmup); i < len(w.phases); i++ {
			if secondSpan(i).meets(h.outer.longer(recovery)) {
				w.phases[i] = string(e.Kind)
			}
		}
	}
	for _, s := range all {
		for _, t := range s.Troubles {
			w.judgeTrouble(t)
		}
	}
	return w
}

func secondSpan(i int) Span { return Span{scene.Seconds(i).Micros(), scene.Seconds(i+1).Micros() - 1} }

// judgeOutage holds routers to the fourth promise, and has the outage last until the store acknowledged again.
func (w *Whole) judgeOutage(h *happening) {
	// An absence starts before the power goes, and ends after the machine has started its member.
	const margin = recording.Second
	for i, second := range w.seconds {
		at := secondSpan(i)
		if at.From > h.inner.From+margin+maxFresh && at.To < h.inner.To-margin && second.Fresh > 0 {
			w.flag(check.Freshness, second.Fresh, fmt.Sprintf("the store had been gone for over 10 s in second %d, yet answers were not stale", i))
		}
		if at.To > h.inner.To && second.Acks > 0 {
			h.outer.To = max(h.outer.To, at.To)
			return
		}
	}
}

func (w *Whole) flag(rule check.Rule, count int, detail string) {
	w.found.ByRule[rule] += count
	w.found.Examples = append(w.found.Examples, check.Violation{Rule: rule, Detail: detail})
}

func (w *Whole) judgeTrouble(t Trouble) {
	switch {
	case slices.ContainsFunc(w.happenings, func(h happening) bool { return h.excuses(t) }):
		w.excused[t.Ailment] += t.Count
	case t.Ailment == Overdue:
		w.flag(check.Lag, t.Count, fmt.Sprintf("%s lacked a change acknowledged over 2 s before, in second %d: %s", t.Node, t.Second, t.Example))
	default:
		w.unexcused = append(w.unexcused, t)
		if t.Ailment == Missed {
			w.seconds[t.Second].Waits.Add(Timeout, t.Count)
		}
	}
}

// over adds up those of the seconds that are in the phases which keep accepts, and counts them.
func (w *Whole) over(seconds []Second, keep func(phase string) bool) (sum Second, n float64) {
	for i, second := range seconds {
		if keep(w.phases[i]) {
			sum.Merge(second)
			n++
		}
	}
	return sum, max(n, 1)
}

func measured(phase string) bool { return phase != warmup }

func only(phase string) func(string) bool { return func(p string) bool { return p == phase } }

func (w *Whole) troubles(ailment Ailment, keep func(second int) bool) (n int) {
	for _, t := range w.unexcused {
		if t.Ailment == ailment && keep(t.Second) {
			n += t.Count
		}
	}
	return n
}

// Verdict is the judgement on one target.
type Verdict struct {
	Target, Measured string
	Met              bool
}

// Verdicts judges each target. Missing evidence is a miss.
func (w *Whole) Verdicts() []Verdict {
	all, _ := w.over(w.seconds, measured)
	quiet, _ := w.over(w.seconds, only(calm))
	always := func(int) bool { return true }
	missed, stale, unacked := w.troubles(Missed, always), w.troubles(Stale, always), w.troubles(Unacked, always)
	var unseen []string
	for _, h := range w.happenings {
		if h.seen != h.wanted {
			unseen = append(unseen, fmt.Sprintf("%s showed on %d of %d", h.Kind, h.seen, h.wanted))
		}
	}
	slow, worst := 0, 0.0
	for _, s := range w.seconds[w.run.Warmup:] {
		gap := s.Waits.Quantile(0.99) - s.Echoes.Quantile(0.99)
		if worst = max(worst, gap); gap > secondOverEcho || s.Waits.Count() == 0 {
			slow++
		}
	}
	p99, echo, change := all.Waits.Quantile(0.99), all.Echoes.Quantile(0.99), quiet.Changes.Quantile(0.99)
	return []Verdict{
		{"Every event happened, and its nodes came back", fmt.Sprint(len(w.happenings)-len(unseen), " of ", len(w.happenings), " ", unseen), len(unseen) == 0},
		{"No answer is wrong, no change is lost, and the promises hold", fmt.Sprint("violations: ", w.found.ByRule), len(w.found.ByRule) == 0},
		{"No query fails or is stale, unless its router did or lost the store", fmt.Sprintf("%d missed, %d stale; excused: %v", missed, stale, w.excused), missed+stale == 0},
		{fmt.Sprintf("The p99 is within %d ms of the echo's", overEcho), fmt.Sprintf("%.1f ms against %.1f", p99, echo), p99 > 0 && p99 <= echo+overEcho},
		{fmt.Sprintf("Each second's is within %d ms", secondOverEcho), fmt.Sprintf("%d of %d seconds are not; the worst is %.1f ms over", slow, w.run.Length-w.run.Warmup, worst), slow == 0},
		{fmt.Sprintf("A change's p99 is under %d ms when calm, and all are acknowledged", changeLimit), fmt.Sprintf("%.1f ms; %d were not", change, unacked), change > 0 && change < changeLimit && unacked == 0},
	}
}

// usage is the share of a role's machines' cores, in the calm seconds.
type usage struct{ busy, stolen, busiest float64 }

func (w *Whole) usage(role scene.Role) (u usage) {
	machines := w.all[0].Scene.Of(role)
	for _, m := range machines {
		sum, n := w.over(w.all[m.Index].Seconds, only(calm))
		cores := n * float64(w.all[m.Index].Cores)
		u.busy += sum.Busy / cores / float64(len(machines))
		u.stolen += sum.Stolen / cores / float64(len(machines))
		u.busiest = max(u.busiest, sum.Busy/cores)
	}
	return u
}

var machineRoles = []scene.Role{scene.Writer, scene.Load, scene.Member, scene.Router, scene.Server}

// Spoilers returns the reasons, if any, why the run's waits measure only the lab or its hosts. They excuse no miss.
func (w *Whole) Spoilers() (reasons []string) {
	if quiet, _ := w.over(w.seconds, only(calm)); quiet.Late.Quantile(0.99) > mostLate {
		reasons = append(reasons, fmt.Sprintf("queries left %.1f ms late at p99", quiet.Late.Quantile(0.99)))
	}
	for _, role := range machineRoles {
		if u := w.usage(role); u.stolen > mostStolen || u.busy > mostBusy {
			reasons = append(reasons, fmt.Sprintf("%s machines were %.0f%% busy and %.0f%% stolen", role, 100*u.busy, 100*u.stolen))
		}
	}
	return reasons
}
