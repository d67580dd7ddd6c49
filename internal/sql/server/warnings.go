package server

// Whatever keeps a stream's rows or values out of answers is said in each answer that reads it, and in the store's status.

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/tidemark/tidemark/dataserver"
	"github.com/tidemark/tidemark/internal/sql/order"
)

// longSilence is how old a producer's word, or a server's last whole read, must be to get a warning. The progress shows any age.
const longSilence = 10 * time.Second

// trouble is one thing that is amiss with a growing replica. Its detail may quote any row.
type trouble struct{ what, detail string }

func (t trouble) String() string { return t.what + ": " + t.detail }

func dated(ms int64) string { return time.UnixMilli(ms).UTC().Format(time.RFC3339) }

func (r *replica) troubles() (all []trouble) {
	switch {
	case !r.Growing:
		return nil
	case r.topic != nil:
		return r.topicTroubles()
	case r.stall != nil:
		all = append(all, trouble{"it has stalled, so later rows are not read", r.stall.Error()})
	case time.Since(time.UnixMilli(r.readAt)) > longSilence:
		all = append(all, trouble{"a server has fallen behind", "it has not reached the end of its file since " + dated(r.readAt)})
	case r.waitsForNewline:
		all = append(all, trouble{"its last row is not read", fmt.Sprintf(`the line at byte %d does not end in \n`, r.cursor.Offset)})
	case r.readAt-r.progress > longSilence.Milliseconds():
		all = append(all, trouble{"its progress has stopped", "nothing has written or touched its file since " + dated(r.progress) + " (`tidemark-sql append` touches an idle one)"})
	}
	if unread := r.cursor.Unread; len(unread) > 0 {
		all = append(all, trouble{"its rows have fields that are not read", fmt.Sprintf("commit it to a new file whose first line names %q", unread)})
	}
	return all
}

// Warnings implements client.Warner.
func (e *engine) Warnings() map[uint64]string {
	warnings := map[uint64]string{}
	for r := range e.growingReplicas {
		var texts []string
		for _, t := range r.troubles() {
			texts = append(texts, t.String())
		}
		if texts != nil {
			warnings[r.ID] = strings.Join(texts, "; and ")
		}
	}
	return warnings
}

// withWarnings frames what writeRows writes, for a gateway that can read that.
func (e *engine) withWarnings(ctx context.Context, result *dataserver.Result, o *order.Order, read []*replica, writeRows func() error) error {
	var before, after []byte
	if o.Terms != nil {
		before, after = order.Frame(append(e.swappedWarnings(ctx, o, read), warningsFor(o, read)...))
	}
	_, _ = result.Write(before) // A result remembers a write that has failed.
	err := writeRows()
	_, _ = result.Write(after)
	return err
}

// warningsFor tells a client who may see only some rows nothing that could come from another's.
func warningsFor(o *order.Order, read []*replica) (warnings []string) {
	for _, r := range read {
		for _, t := range append(r.troubles(), r.notices()...) {
			if len(o.Filter) > 0 {
				warnings = append(warnings, "a stream of the table needs an operator: "+t.what)
			} else {
				warnings = append(warnings, fmt.Sprintf("stream %q of table %q: %s", r.Name, r.Table, t))
			}
		}
	}
	return order.FewWarnings(warnings)
}
