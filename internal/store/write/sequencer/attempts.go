package sequencer

import (
	"errors"
	"net/http"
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

var errFenced = refusal.New(refusal.Changed, "another attempt of this request was refused, so nothing was changed")

// fenceOf returns the account of the fence for a change's request, if that numbers its attempts,
// and whether this attempt has others before it.
func fenceOf(change history.Meta) (fence *history.Meta, follows bool) {
	request, number, numbered := strings.Cut(change.RequestID, client.AttemptMark)
	if !numbered || change.ID == "" {
		return nil, false
	}
	// It is the store's own version, and no change of the writer's.
	return &history.Meta{Token: request + " " + change.ID, Writer: roster.Writer, RequestID: change.RequestID}, number != "1"
}

// judge builds j's delta, unless its request has been refused before.
func (t *term) judge(g *group, j *job) (*placement.Delta, error) {
	delta, err := j.build(g.snapshot, g.recent)
	// The roster's own changes are not a writer's, and cannot be left unmade.
	if err == nil && delta != nil && j.ids != nil && t.cfg.CheckReadable != nil {
		err = t.cfg.CheckReadable(delta)
	}
	fence, follows := fenceOf(j.meta)
	if fence == nil {
		return delta, err
	}
	_, fenced := t.find(g, fence.Key())
	switch no, refused := errors.AsType[*refusal.Error](err); {
	case fenced && err == nil:
		return nil, errFenced
	case !fenced && follows && refused && no.Code.Status() < http.StatusInternalServerError:
		v, sealErr := t.seal(g.tip, g.snapshot, new(placement.Delta), *fence)
		if sealErr != nil {
			return nil, errNoTerm
		}
		t.touched.Note(v.Delta)
		g.append(v, fence.Key(), j.queue)
	}
	return delta, err
}
