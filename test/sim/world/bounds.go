package world

import (
	"context"
	"errors"

	"github.com/tidemark/tidemark/bounds"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/backoff"
)

// onlyValue is all that a column of some data holds. No two share it, so bounds that have strayed show.
func onlyValue(uri, column string) string { return uri + "/" + column }

func (v *volume) Measure(ctx context.Context, id uint64, columns []string) (ranges []bounds.Range, _ error) {
	backoff.Sleep(ctx, v.delay())
	info, held := v.Lookup(id)
	if !held {
		return nil, errors.New("it has been unloaded")
	}
	for _, column := range columns {
		ranges = append(ranges, bounds.Texts(onlyValue(info.URI, column), onlyValue(info.URI, column)))
	}
	return ranges, nil
}

// CheckBounds fails the test if a segment has bounds that are not its data's. It reports whether there were any to judge.
func (w *World) CheckBounds(found client.Location) bool {
	if found.Segment == nil || found.Segment.URI == "" {
		return false
	}
	for _, b := range found.Bounds {
		if want := onlyValue(found.Segment.URI, b.Column); b.Min != want || b.Max != want || found.Segment.Growing {
			w.t.Errorf("in version %d, %+v has the bounds %+v", found.Version, found.Segment, b)
		}
	}
	return len(found.Bounds) > 0
}
