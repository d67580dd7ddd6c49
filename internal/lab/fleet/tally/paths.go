package tally

import (
	"slices"

	"github.com/tidemark/tidemark/internal/lab/check/recording"
)

// partNames are the steps of a query's wait, in the order of a [Path]. Those from the router on follow its last result.
var partNames = [...]string{"sender late", "client's link", "router, before", "earlier requests", "server's link", "server's queue", "work", "router, after"}

// Path adds up the steps of some queries' waits.
type Path struct {
	Queries int                              `json:"n,omitempty"`
	Parts   [len(partNames)]recording.Micros `json:"us,omitzero"`
}

// PathOf divides a complete answer's wait by its timings.
func PathOf(x *recording.Exchange) Path {
	t := x.Answer.Timings
	p := Path{Queries: 1}
	rest := t.Total - t.Earlier - t.Link - t.Queue - t.Work - t.After // All of it, if no server was asked.
	for i, us := range [...]int64{int64(x.Sent - x.Due), int64(x.Done-x.Sent) - t.Total, rest, t.Earlier, t.Link, t.Queue, t.Work, t.After} {
		p.Parts[i] = recording.Micros(us)
	}
	return p
}

func (p *Path) merge(other Path) {
	p.Queries += other.Queries
	for i, us := range other.Parts {
		p.Parts[i] += us
	}
}

func (p *Path) total() (sum recording.Micros) {
	for _, us := range p.Parts {
		sum += us
	}
	return sum
}

// Paths has a Path for each [pathBuckets] of a [Histogram]'s buckets, so that slow queries' steps can be told from others'.
type Paths []Path

const pathBuckets = 4

// Add counts one query.
func (p *Paths) Add(one Path) { p.add(bucketOf(one.total())/pathBuckets, one) }

func (p *Paths) add(bucket int, path Path) {
	if short := bucket + 1 - len(*p); short > 0 {
		*p = append(*p, make([]Path, short)...)
	}
	(*p)[bucket].merge(path)
}

// Merge adds other's queries.
func (p *Paths) Merge(other Paths) {
	for bucket, path := range other {
		p.add(bucket, path)
	}
}

// between returns each step's mean, in milliseconds, over the queries between two quantiles of the whole wait.
// A bucket that a quantile cuts counts by the share of it that is inside.
func (p Paths) between(from, to float64) []float64 {
	var all Path
	for path := range slices.Values(p) {
		all.merge(path)
	}
	from, to = from*float64(all.Queries), to*float64(all.Queries)
	means, before := make([]float64, len(partNames)), 0.0
	for _, path := range p {
		n := float64(path.Queries)
		if inside := min(before+n, to) - max(before, from); inside > 0 {
			for i, us := range path.Parts {
				means[i] += us.Millis() * inside / n / (to - from)
			}
		}
		before += n
	}
	return means
}

// Share is the queries that one machine routed, or whose last result it sent, between the warm-up and the first event.
type Share struct {
	Waits Histogram `json:"waits"`
	Links Histogram `json:"links"` // Between the router and that last server.
}
