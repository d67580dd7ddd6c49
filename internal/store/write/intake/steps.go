package intake

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// step is one of the waits between a change's arrival at the leader and its acknowledgement.
type step string

// The steps, in order.
const (
	stepCommit  step = "commit"  // The door, servers' loads, the builder and the append.
	stepQuorum  step = "quorum"  // Until a quorum serves it.
	stepMembers step = "members" // Until each member has named its routers.
	stepRouters step = "routers" // Until none of those can get it late.
	stepNotice  step = "notice"  // Until a quorum knows that it will be acknowledged.
)

type steps struct{ seconds *prometheus.HistogramVec }

func newSteps(r prometheus.Registerer) steps {
	return steps{promauto.With(r).NewHistogramVec(prometheus.HistogramOpts{
		Name: "tidemark_store_change_step_seconds", Help: "Time that a change spent in each step on the leader.", Buckets: prometheus.ExponentialBuckets(250e-6, 4, 9),
	}, []string{"step"})}
}

// start returns a function to call as each step ends.
func (s steps) start() (ended func(step)) {
	last := time.Now()
	return func(step step) {
		now := time.Now()
		s.seconds.WithLabelValues(string(step)).Observe(now.Sub(last).Seconds())
		last = now
	}
}
