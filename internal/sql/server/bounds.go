package server

import (
	"context"
	"errors"

	"github.com/tidemark/tidemark/bounds"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/sql/order"
)

var _ client.Measurer = (*engine)(nil)

// Measure implements client.Measurer, with the DuckDB that ignores files' statistics.
func (e *engine) Measure(ctx context.Context, id uint64, columns []string) ([]bounds.Range, error) {
	r := e.replica(id)
	if r == nil {
		return nil, errors.New("it is not held")
	}
	conn, err := e.checker.Connect()
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	ranges := make([]bounds.Range, len(columns))
	for i, column := range columns {
		if r.whyBarred(column, new(order.Terms)) != "" { // Bounds of rounded values could skip the segment, and so its refusal.
			continue
		}
		if ranges[i], err = r.file.Bounds(ctx, conn, fromFiles(r), column); err != nil {
			return nil, err
		}
	}
	// The file may have been loaded long ago. Bounds from a damaged copy would hide the rows of sound ones.
	return ranges, r.checkBytes()
}
