package router

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/netx/httpx"
	"github.com/tidemark/tidemark/scatter"
)

// incompletes has the latest answers that were partial or refused.
type incompletes struct{ ring[record] }

// record is a client.Incomplete whose answer stays as it was sent.
type record struct {
	client.Incomplete
	Answer json.RawMessage `json:"answer"`
	id     string
}

// remember records and logs an incomplete answer, given without its closing brace.
func (r *Router) remember(id string, j *job, o scatter.Outcome, answer []byte) {
	latest := &record{
		Incomplete: client.Incomplete{
			At: j.began, Query: j.body.kept(),
			Requests: o.Effort.Requests, Retries: o.Effort.Retries, Hedges: o.Effort.Hedges, Restarts: o.Effort.Restarts,
		},
		Answer: slices.Concat(answer, closing), id: id,
	}
	if r.cfg.Secret != "" {
		latest.Answer = withoutServersWords(latest.Answer, o.Reason)
	}
	r.incompletes.add(latest)
	r.noteOutdated(&o)
	r.logIncomplete.Do(func() {
		r.cfg.Logger.Warn("incomplete answer", "request_id", latest.id, "table", latest.Query.Table,
			"status", o.Status, "reason", o.Reason, "version", o.Version, "missing", o.Missing.Count)
	})
}

// withoutServersWords makes an answer fit for a reader who may see no rows. A server's error can quote one.
func withoutServersWords(sent json.RawMessage, reason scatter.Reason) json.RawMessage {
	var a client.Answer
	_ = json.Unmarshal(sent, &a) // The router wrote it.
	a.Error = refusals[reason].text
	if a.Missing != nil {
		a.Missing.Errors = nil
	}
	kept, _ := json.Marshal(a) // It was JSON.
	return kept
}

func (l *incompletes) serveList(w http.ResponseWriter, _ *http.Request) {
	httpx.JSON(w, http.StatusOK, l.newest(listedRecords))
}

func (l *incompletes) serveOne(w http.ResponseWriter, r *http.Request) {
	id := r.PathValue("id")
	for _, record := range l.newest(keptRecords) {
		if record.id == id {
			httpx.JSON(w, http.StatusOK, record)
			return
		}
	}
	httpx.Error(w, http.StatusNotFound, fmt.Errorf("request %q is not among this router's last %d incomplete answers", id, keptRecords))
}
