package premise

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/protocol/logentry"
	"github.com/tidemark/tidemark/internal/store/log/history"
	"github.com/tidemark/tidemark/placement"
)

// Span is a time range of a table, whose data must not have changed since a version.
type Span struct {
	Table      string
	Start, End int64
	Since      uint64
	// Growing names the growing segments that count. No other does: they have no range, and each commit of a stream changes two.
	Growing []string
}

func (s *Span) holds(segment *placement.Segment) bool {
	switch {
	case segment == nil:
		return false
	case segment.Growing:
		return slices.Contains(s.Growing, segment.Name)
	}
	return segment.Start < s.End && s.Start < segment.End
}

// changedBy reports whether an edit gives a query of the span other rows.
func (s *Span) changedBy(e Edit) bool {
	if e.Table != s.Table || !s.holds(e.Before) && !s.holds(e.After) {
		return false
	}
	return !e.SameData() || e.Before.Start != e.After.Start || e.Before.End != e.After.End || e.Before.Partition != e.After.Partition
}

// SpanGuard checks a [Span] against the log. Like a [Guard], it remembers how far it has read. The zero value is ready.
type SpanGuard struct {
	span Span
	read uint64
}

// Check says why the span's data may have changed by tip, which the history reaches with the recent entries.
func (g *SpanGuard) Check(span Span, h *history.History, recent []logentry.Entry, tip *placement.Snapshot) error {
	if span.Since > tip.Version() {
		return fmt.Errorf("unchanged_since %d is ahead of the head, %d", span.Since, tip.Version())
	}
	if g.read < span.Since || span.Start != g.span.Start || span.End != g.span.End || !slices.Equal(span.Growing, g.span.Growing) {
		g.read = span.Since
	}
	g.span = span
	if DataOf(tip, span.Table).Changed() <= g.read {
		g.read = max(g.read, min(tip.Version(), h.Extent().Head))
		return nil
	}
	entries, head, err := h.Since(g.read)
	if errors.Is(err, history.ErrTrimmed) {
		return fmt.Errorf("unchanged_since %d is older than the log, and table %q has changed since; read its placement again, "+
			"and give that version if the range has the same segments", span.Since, span.Table)
	}
	if err := g.checkEach(entries); err != nil {
		return err
	}
	g.read = max(g.read, head.Version()) // Recent entries may never commit.
	return g.checkEach(recent)
}

func (g *SpanGuard) checkEach(entries []logentry.Entry) error {
	for _, e := range entries {
		if e.Version <= g.read {
			continue
		}
		step, err := history.Decode(e)
		if err != nil {
			return err
		}
		for edit := range Edits(step) {
			if g.span.changedBy(edit) {
				return fmt.Errorf("%v, which is in its time range, changed in version %d, after unchanged_since %d", Segment(edit.Table, edit.Name), e.Version, g.span.Since)
			}
		}
	}
	return nil
}
