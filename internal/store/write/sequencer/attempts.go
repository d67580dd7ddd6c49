package sequencer

import (
	"errors"
	"net/http"
	"strconv"
	"strings"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/store/log/history"
	"github.com/tidemark/tidemark/internal/store/refusal"
	"github.com/tidemark/tidemark/internal/store/servers/roster"
	"github.com/tidemark/tidemark/placement"
)

// An attempt that a writer has given up may still be on its way, as in the socket of a paused
// member. It could commit after a later attempt was refused, and the writer told that nothing
// was changed. So that refusal leaves a fence: an empty version, which every later term finds.
//
//	attempt 1 ─▶ paused member ············································▶ finds the fence
//	attempt 2 ─▶ refused, and fenced ─▶ another writer makes the head suit it
//
// A fence on a request stops all of its attempts for good. An earlier run of the writer had another
// request, so a writer can ask for a fence on its id. That stops each attempt that does not name
// the fence's version, which only a writer that is still there can have been told.

var errFenced = refusal.New(refusal.Changed, "another attempt of this request was refused, so nothing was changed")

// Attempt is what a request id says of one attempt at a change.
type Attempt struct {
	// Request is empty unless the attempt is numbered.
	Request string
	// Follows is set if other attempts of the request came before it.
	Follows bool
	// after is the last fence that the writer knows of, or nil unless it asks for fences on its id.
	after *uint64
}

// AttemptOf reads a request id.
func AttemptOf(requestID string) (a Attempt) {
	request, number, numbered := strings.Cut(requestID, client.AttemptMark)
	if !numbered {
		return a
	}
	a.Request, a.Follows = request, number != "1"
	_, text, _ := strings.Cut(request, client.AfterMark)
	if after, err := strconv.ParseUint(text, 10, 64); err == nil {
		a.after = &after
	}
	return a
}

// judge builds j's delta, unless its request has been refused before.
func (t *term) judge(g *group, j *job) (*placement.Delta, error) {
	delta, err := t.buildInFormat(g, j)
	attempt := AttemptOf(j.meta.RequestID)
	if attempt.Request == "" || j.meta.ID == "" {
		return delta, err
	}
	// It is the store's own version, and no change of the writer's.
	fence := history.Meta{Token: attempt.Request + " " + j.meta.ID, Writer: roster.Writer, RequestID: j.meta.RequestID}
	onID := attempt.after != nil
	if onID {
		fence.Token = client.AfterMark + " " + j.meta.ID
	}
	last, fenced := t.find(g, fence.Key())
	no, refused := errors.AsType[*refusal.Error](err)
	// A 503 invites a retry, which a fence would stop.
	final := refused && no.Code.Status() < http.StatusInternalServerError
	switch {
	case err == nil && fenced && !onID:
		return nil, errFenced
	case err == nil && fenced && last.Version > *attempt.after:
		again := refusal.New(refusal.Unavailable, "a change with this id was refused in version %d; send it again as after that", last.Version)
		again.After = last.Version
		return nil, again
	case final && (onID || attempt.Follows && !fenced):
		v, sealErr := t.seal(g.tip, g.snapshot, new(placement.Delta), fence)
		if sealErr != nil {
			return nil, errNoTerm
		}
		t.touched.Note(v.Delta)
		g.append(v, fence.Key(), j.queue)
	}
	return delta, err
}
