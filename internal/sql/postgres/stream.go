package postgres

import (
	"context"
	"maps"
	"math"
	"slices"

	"github.com/jackc/pgx/v5/pgproto3"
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

// warn sends the warnings that a portal's client has not had. A streamed answer may gain some with any fetch.
func (s *session) warn(p *portal) {
	for _, warning := range p.answer.AllWarnings() {
		if !slices.Contains(p.warned, warning) {
			p.warned = append(p.warned, warning)
			s.Send(&pgproto3.NoticeResponse{Severity: "WARNING", SeverityUnlocalized: "WARNING", Code: "01000", Message: oneField(warning)})
		}
	}
}
