package client

import (
	"context"

	"github.com/tidemark/tidemark/bounds"
)

// Measurer is a [Storage] that can find the least and greatest value of a replica's columns. The store
// asks for those that a table's `bounds` setting names, and routers then skip the segment by [Query.Where].
// With any other storage, segments have no bounds and are always read.
type Measurer interface {
	// Measure returns a range for each column, which holds all its values but null. The replica is loaded and sealed, and
	// may be unloaded during the call. Read its rows: a file's own statistics can leave out NaN, or be wrong. In any doubt give the zero Range.
	// After an error the replica is confirmed all the same, with no bounds.
	Measure(ctx context.Context, id uint64, columns []string) ([]bounds.Range, error)
}

// measure calls the storage, without the lock, if the order asks for bounds.
func (h *Holder) measure(ctx context.Context, r SegmentInfo) bounds.Set {
	storage, can := h.cfg.Storage.(Measurer)
	if !can || r.Measure == "" || r.Growing {
		return ""
	}
	set, err := measureWith(ctx, storage, r)
	if err != nil {
		h.cfg.Logger.Warn("cannot measure a replica, so its segment may have no bounds", "table", r.Table, "segment", r.Name, "error", err)
	}
	return set
}

func measureWith(ctx context.Context, storage Measurer, r SegmentInfo) (bounds.Set, error) {
	columns, err := bounds.ParseColumns(r.Measure)
	if err != nil {
		return "", err
	}
	ranges, err := storage.Measure(ctx, r.ID, columns)
	if err != nil {
		return "", err
	}
	return bounds.NewSet(r.Measure, ranges)
}
