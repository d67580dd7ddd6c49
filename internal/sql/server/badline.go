package server

import (
	"context"
	"errors"
	"fmt"

	"github.com/tidemark/tidemark/internal/sql/stream"
)

// batchError is a failure to store the rows from a cursor up to an offset.
type batchError struct {
	from stream.Cursor
	to   int64
	err  error
}

func (b batchError) Unwrap() error { return b.err }

func (b batchError) Error() string {
	return fmt.Sprintf("a line between bytes %d and %d: %v", b.from.Offset, b.to, b.err)
}

// nameBadLine narrows a batchError to its first bad line, by halves. That is too slow for each poll of a stalled stream.
func (e *engine) nameBadLine(ctx context.Context, r *replica, failure error) error {
	store := func(rows stream.Rows) error {
		trial := &replica{SegmentInfo: r.SegmentInfo, growth: r.growth}
		err := e.addPiece(ctx, trial, rows)
		e.sweeper.discard(trial.pieces, nil)
		return err
	}
	bad, isBatch := errors.AsType[batchError](failure)
	if !isBatch || store(stream.Rows{}) != nil { // Then it is no line's fault.
		return failure
	}
	file, _, err := e.openStream(r.URI)
	if err != nil {
		return failure
	}
	defer file.Close()
	for sound := bad.from.Offset; bad.to-sound > 1; {
		middle := (sound + bad.to) / 2
		rows, next, err := bad.from.Next(file, middle)
		if err != nil {
			return failure
		}
		if err := store(rows); err != nil {
			bad.to, bad.err = next.Offset, err
		} else {
			bad.from, sound = next, middle
		}
	}
	// An operator skips the line that is named, so it must fail by itself.
	if rows, _, err := bad.from.Next(file, bad.to); err != nil || store(rows) == nil || store(stream.Rows{}) != nil {
		return failure
	}
	return fmt.Errorf("the line at byte %d: %w", bad.from.Offset, bad.err)
}
