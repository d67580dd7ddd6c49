package tally

import (
	"slices"

	"github.com/tidemark/tidemark/internal/lab/check"
	"github.com/tidemark/tidemark/internal/lab/check/recording"
	"github.com/tidemark/tidemark/internal/lab/fleet/scene"
)

const (
	// Drift is how late an event that comes from outside may be.
	Drift = 15 * recording.Second
	// recovery is how long an event's effects may outlast it.
	recovery = recording.Micros(check.DefaultRecovery / 1000)
)

// happening is a planned event as the machines saw it.
type happening struct {
	scene.Event
	// outer runs from the first node's loss to the last one's return. In inner all were away.
	outer, inner Span
	// routers has when each router that it hit was away.
	routers map[string]Span
	// seen of wanted nodes or machines showed it.
	seen, wanted int
}

func (h *happening) add(s Span) {
	if h.seen++; h.seen == 1 {
		h.outer, h.inner = s, s
	}
	h.outer, h.inner = h.outer.Joined(s), Span{max(h.inner.From, s.From), min(h.inner.To, s.To)}
}

// observe finds an event in the summaries. An absence that no event accounts for excuses nothing.
func observe(e scene.Event, all []Summary) happening {
	planned, sc := Span{e.At.Micros(), e.End().Micros()}, all[0].Scene
	h := happening{Event: e, outer: planned, routers: map[string]Span{}}
	for _, s := range all {
		switch m := s.Machine; {
		case e.Hits(m):
			h.wanted++
			h.addAbsence(s, planned.longer(Drift))
			continue
		case e.Kind == scene.LeaderDies && m.Role == scene.Member:
			h.wanted = 1
		case e.Kind == scene.RoutersRestart && m.Role == scene.Router:
			h.wanted += len(sc.RoutersOn(m))
		case e.Kind == scene.ServersRestart && m.Role == scene.Server:
			h.wanted += len(sc.StubsOn(m))
		default:
			continue
		}
		for node, away := range s.Restarts {
			h.add(away)
			h.routers[node] = away
		}
	}
	return h
}

// addAbsence takes the machine's longest absence about that time.
func (h *happening) addAbsence(s Summary, about Span) {
	near := slices.DeleteFunc(slices.Clone(s.Absences), func(a Span) bool { return !a.meets(about) })
	if len(near) == 0 {
		return
	}
	away := slices.MaxFunc(near, func(a, b Span) int { return int(a.To - a.From - (b.To - b.From)) })
	h.add(away)
	if s.Machine.Role == scene.Router {
		for _, r := range s.Scene.RoutersOn(s.Machine) {
			h.routers[scene.Name(scene.Router, r)] = away
		}
	}
}

// The limits in the third and fourth promises.
const maxLag, maxFresh = 2 * recording.Second, 10 * recording.Second

// excuses reports whether the event accounts for a trouble. Only its own router's loss excuses a miss. Only a router that
// is cut off or has no store may lag or be stale: one that restarts is down for over 2 s, so it is held to the fourth promise too.
func (h happening) excuses(t Trouble) bool {
	away, hit := h.routers[t.Node]
	switch {
	case t.Ailment == Missed:
		return hit && t.within(away.longer(recovery))
	case t.Ailment == Unacked:
		return false
	case h.Kind == scene.StorePower:
		away, hit = h.outer, h.seen > 0
	case h.Kind != scene.ZoneLost:
		return false
	}
	if t.Ailment == Overdue {
		return hit && t.within(away.longer(maxLag))
	}
	return hit && t.within(away.longer(recovery))
}
