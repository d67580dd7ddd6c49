package check

import (
	"net/http"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/check/model"
)

// explain looks for the fault behind a stale or incomplete answer. Without
// this, a router that refused everything would keep all five promises.
func (j *judge) explain() {
	x, s, router := j.x, &j.s, j.schedule.nodes[j.x.Router]
	cutOff := func() bool {
		return router.troubled.meets(s.due, s.done) || j.schedule.outages.meets(s.due-j.schedule.recovery, s.done)
	}
	// An election can outlast a lease, though a quorum is up throughout.
	electing := func() bool { return s.age >= maxLag && s.age < maxFresh && j.schedule.elections.meets(s.due, s.done) }
	if s.stale && s.versioned && !cutOff() && !electing() {
		j.complain(Unexplained, "the answer is stale (%d ms old), yet the router could reach a quorum", x.Answer.AgeMS)
	}
	switch missing := x.Answer.Missing; {
	case s.outcome == complete, x.HTTP == http.StatusNotFound && s.versioned:
	case router.silent.meets(s.due, s.done):
	case j.Overload && (x.HTTP == 0 || x.HTTP == http.StatusTooManyRequests || timedOut(x.Answer)):
	case j.Greedy != "" && x.Query.Client == j.Greedy && (x.HTTP == http.StatusTooManyRequests || timedOut(x.Answer)):
	case x.Query.MaxAgeMS > 0 && s.outcome == refused && missing == nil && cutOff():
	case x.HTTP == http.StatusTooManyRequests && slices.ContainsFunc(j.matches, j.needsFullServer):
	case missing == nil || missing.Count == 0:
		j.complain(Unexplained, "no fault explains HTTP %d after %.0f ms: %s%s", x.HTTP, s.wait.Millis(), x.Answer.Reason, x.Error)
	case j.sourced(): // Its data changes behind the store's back, which rightly keeps replicas offline.
	case s.stale && s.age >= maxFresh: // Servers may by now have unloaded what its version lists.
	default:
		j.explainMissing(missing)
	}
}

// timedOut reports whether the router ran out of time, and of nothing else.
func timedOut(a client.Answer) bool {
	if a.Missing == nil || a.Missing.Count == 0 {
		return a.Reason == "timeout"
	}
	return !slices.ContainsFunc(a.Missing.Segments, func(m client.MissingSegment) bool { return m.Reason != "timeout" })
}

func (j *judge) explainMissing(missing *client.Missing) {
	for _, named := range missing.Segments {
		if server := j.couldServe(j.missingSegment(named)); server != nil {
			j.complain(Unexplained, "%s is missing (%s) after %.0f ms, yet its replica on %s had no fault", named.Name, named.Reason, j.s.wait.Millis(), server.Name)
			return
		}
	}
	lost := 0
	for _, m := range j.matches {
		if j.couldServe(m.Segment) == nil {
			lost++
		}
	}
	j.s.unservable = missing.Count <= lost
	if !j.s.unservable {
		j.complain(Unexplained, "%d segments are missing, and faults explain only %d", missing.Count, lost)
	}
}

// needsFullServer reports whether a match can be had only from servers that had a fault, and the refusal names one as full.
// A server whose engine hangs, or that wakes to a backlog, says that it is full. The query
// is then refused, where a server that said nothing would have left the segment missing.
func (j *judge) needsFullServer(m *model.Match) bool {
	named := slices.ContainsFunc(m.Segment.At(j.s.version).Replicas, func(server *model.Server) bool {
		return j.wasTroubled(server) && strings.HasPrefix(j.x.Answer.Error, "server "+server.Name+" is full")
	})
	return named && (j.s.stale || j.couldServe(m.Segment) == nil)
}

func (j *judge) wasTroubled(server *model.Server) bool {
	// The version tells of the world as it was when it was proved fresh.
	return j.schedule.nodes[server.Name].troubled.meets(j.s.due-min(j.s.age, maxFresh), j.s.done)
}

// couldServe returns a server that lists s, had no fault, and was not taken out
// of service by a writer. That the store marked it down is no excuse in itself.
func (j *judge) couldServe(s *model.Segment) *model.Server {
	state := s.At(j.s.version)
	if state == nil {
		return nil
	}
	for i, server := range slices.Concat(state.Replicas, state.Offline) {
		switch said := server.At(j.s.version); {
		case server.External: // The lab runs nothing at its address.
		case j.splitsPartition(s.Table, state, server):
		case j.wasTroubled(server):
		case i >= len(state.Replicas) && state.Growing && j.lagged(server.Name, s.Table, j.s.version, span{j.s.due - j.s.age, j.s.done}):
		case said.State == client.Down && j.asked.written[said.Since]:
		case i >= len(state.Replicas) && j.asked.offline[replicaRef{s, server}]:
		default:
			return server
		}
	}
	return nil
}
