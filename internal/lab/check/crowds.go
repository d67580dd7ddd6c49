package check

import (
	"sync"

	"github.com/tidemark/tidemark/client"
)

// A joiner's answer is held to every rule that any other is. So [Forward] catches a join on
// an old version, and [Freshness] an age that is not true. What is left to check is here.

// requestIDs has those of the answers to queries with a payload, which alone can share a run.
type requestIDs struct {
	mu   sync.Mutex
	seen map[[2]string]bool // by router and id
}

func (r *requestIDs) repeats(router, id string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.seen == nil {
		r.seen = map[[2]string]bool{}
	}
	key := [2]string{router, id}
	repeated := r.seen[key]
	r.seen[key] = true
	return repeated
}

func (j *judge) checkShared() {
	a, mayShare := &j.x.Answer, len(j.x.Query.Payload) > 0 && !j.x.Route
	if mayShare && a.RequestID != "" && j.requestIDs.repeats(j.x.Router, a.RequestID) {
		j.complain(Shared, "another answer has the request id %s too", a.RequestID)
	}
	if !a.Shared {
		return
	}
	j.judged[Shared]++
	switch q := &j.x.Query; {
	case !mayShare:
		j.complain(Shared, "a route, or a query with no payload, shared a run")
	case a.Status == client.Refused:
	case j.s.version < q.MinVersion:
		j.complain(Shared, "the run's version is below the query's min_version %d", q.MinVersion)
	case q.MaxAgeMS > 0 && a.AgeMS > q.MaxAgeMS:
		j.complain(Shared, "the age of %d ms is over the query's max_age_ms %d", a.AgeMS, q.MaxAgeMS)
	}
}
