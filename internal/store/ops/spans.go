package ops

import (
	"iter"

	"github.com/tidemark/tidemark/internal/store/write/premise"
	"github.com/tidemark/tidemark/placement"
)

// Spans yields, with its index, the span of each replace that has unchanged_since.
func (c *Change) Spans(head *placement.Snapshot) iter.Seq2[int, premise.Span] {
	return func(yield func(int, premise.Span) bool) {
		for i, o := range c.ops {
			if o, is := o.(*replaceOp); is && o.unchangedSince != nil && !yield(i, o.span(head.Table(o.table))) {
				return
			}
		}
	}
}

// span runs from the earliest start to the latest end of the sealed segments that o drops or adds.
func (o *replaceOp) span(t *placement.Table) premise.Span {
	span := premise.Span{Table: o.table, Start: placement.NoEnd, End: placement.NoStart, Since: *o.unchangedSince}
	for _, name := range o.drop {
		if s, found := t.Lookup(name); s.Growing {
			span.Growing = append(span.Growing, name)
		} else if found {
			span.Start, span.End = min(span.Start, s.Start), max(span.End, s.End)
		}
	}
	for _, l := range o.add {
		if !l.Growing {
			span.Start, span.End = min(span.Start, l.Start), max(span.End, l.End)
		}
	}
	return span
}
