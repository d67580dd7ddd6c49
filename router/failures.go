package router

import (
	"slices"
	"strings"

	"github.com/go-faster/jx"
)

// These bound what an answer says of failures, since many incomplete answers are remembered.
const keptFailures, failureBytes = 8, 1 << 10

// failure is what went wrong with a job's last failed request to a server.
type failure struct{ server, words string }

func (j *job) noteFailure(c *call, err error) {
	r := j.router
	c.failed = true
	r.metrics.failures.Inc()
	server, _ := j.scatter.Snapshot().Server(c.server)
	r.breakdown.failures.Get(server.Name).Add(1)
	r.logFailure.Do(func() {
		r.cfg.Logger.Warn("request to a server failed", "server", server.Name, "error", err)
	})

	words := err.Error()
	words = strings.Clone(strings.ToValidUTF8(words[:min(len(words), failureBytes)], "")) // JSON must be.
	j.failures = slices.DeleteFunc(j.failures, func(f failure) bool { return f.server == server.Name })
	if len(j.failures) == keptFailures {
		j.failures = slices.Delete(j.failures, 0, 1)
	}
	j.failures = append(j.failures, failure{server.Name, words})
}

// writeFailures writes the field "errors" of an answer's "missing".
func writeFailures(w *jx.Writer, failures []failure) {
	w.RawStr(`,"errors":{`)
	for i, f := range failures {
		comma(w, i)
		w.FieldStart(f.server)
		w.StrEscape(f.words)
	}
	w.ObjEnd()
}
