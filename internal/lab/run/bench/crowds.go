package bench

import (
	"fmt"
	"iter"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/workload/trace"
)

const (
	// combinedCrowd is the size of crowds where every feature is combined.
	combinedCrowd = 12
	mostCrowd     = 100_000
	// A crowd arrives over longer than stubs take for its query, so that some
	// of it finds a run under way, and versions change meanwhile.
	crowdEvery, crowdLasts trace.Millis = 500, 100
	crowdWorkMS                         = 60
)

// withCrowds adds two crowds a second to queries. Each is size copies of one of them, with a
// payload that no other has. The copies differ in their client, and some in their priority.
func withCrowds(size int, queries iter.Seq2[trace.Query, error]) iter.Seq2[trace.Query, error] {
	if size == 0 {
		return queries
	}
	return func(yield func(trace.Query, error) bool) {
		var due []trace.Query
		var next trace.Millis
		for q, err := range queries {
			for ; len(due) > 0 && due[0].At <= q.At; due = due[1:] {
				if !yield(due[0], nil) {
					return
				}
			}
			if !yield(q, err) {
				return
			}
			if err == nil && q.At >= next {
				next, due = q.At+crowdEvery, crowdOf(q, size)
			}
		}
	}
}

func crowdOf(q trace.Query, size int) []trace.Query {
	rest := []byte("}")
	if len(q.Payload) > 2 && q.Payload[0] == '{' { // It may ask for rows, which are then checked.
		rest = append([]byte(","), q.Payload[1:]...)
	}
	q.Payload = fmt.Appendf(nil, `{"crowd":%v,"delay_ms":%d%s`, float64(q.At), crowdWorkMS, rest)
	crowd := make([]trace.Query, size)
	for i := range crowd {
		crowd[i] = q
		crowd[i].At += crowdLasts * trace.Millis(i) / trace.Millis(size)
		crowd[i].Client = fmt.Sprint("viewer-", i)
		if i%8 == 7 {
			crowd[i].Priority = client.High
		}
	}
	return crowd
}
