package postgres

import (
	"context"
	"maps"
	"math"
	"slices"
)

// sendUpTo sends so many of a portal's rows, or all for 0, and returns how many there were.
func (s *session) sendUpTo(ctx context.Context, p *portal, most int) (sent int, _ error) {
	if most <= 0 {
		most = math.MaxInt
	}
	if p.answer.More() {
		var stop func()
		ctx, stop = s.bound(ctx)
		defer stop()
	}
	for {
		count := min(most-sent, p.answer.Rows.Len())
		err := s.sendRows(p.columns, p.formats, &p.answer.Rows, count)
		if sent += count; err != nil || sent == most || !p.answer.More() {
			return sent, err
		}
		if p.answer.Next(ctx); p.answer.Refusal != nil {
			return sent, faultOf(p.answer)
		}
	}
}

// stopUnwanted stops the streams of portals that are no longer open, whichever way they were closed.
func (s *session) stopUnwanted() {
	s.streaming = slices.DeleteFunc(s.streaming, func(p *portal) bool {
		if !slices.Contains(slices.Collect(maps.Values(s.portals)), p) {
			p.answer.Close()
		}
		return !p.answer.More()
	})
}
