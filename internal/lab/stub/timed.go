package stub

import (
	"context"
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/bounds"
	"github.com/tidemark/tidemark/dataserver"
	"github.com/tidemark/tidemark/internal/lab/stub/timed"
)

func (s *shelf) timed(id uint64) (timed.Segment, error) {
	segment, ok := s.recall(id)
	if !ok {
		return timed.Segment{}, fmt.Errorf("segment %d was unloaded while it was read", id)
	}
	return timed.Segment{Name: segment.Name, Start: segment.Start, End: segment.End, Rows: segment.Rows}, nil
}

// Measure implements [client.Measurer].
func (s *shelf) Measure(_ context.Context, id uint64, columns []string) ([]bounds.Range, error) {
	segment, err := s.timed(id)
	ranges := make([]bounds.Range, len(columns))
	if i := slices.Index(columns, timed.Column); i >= 0 {
		least, most := segment.Values()
		ranges[i] = bounds.Numbers(float64(least), float64(most))
	}
	return ranges, err
}

// readTimed gives a result the rows that a payload asks for.
func (s *stub) readTimed(ids []uint64, asked payload, result *dataserver.Result) error {
	var segments []timed.Segment
	missing := result.Missing()
	for _, id := range ids {
		if slices.Contains(missing, id) {
			continue
		}
		segment, err := s.shelf.timed(id)
		if err != nil {
			return err
		}
		segments = append(segments, segment)
	}
	_, err := result.Write(timed.JSON(asked.timed.Rows(segments, asked.start, asked.end)))
	return err
}
