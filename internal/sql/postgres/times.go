package postgres

// This file reads text as a time in each place where a statement converts it with no cast. In its other places it stays as it came.

import (
	"context"

	"github.com/tidemark/tidemark/internal/sql/gateway"
)

// separate gives each use of a time a value of its own. It returns the doubts in groups that take one type.
func (s *session) separate(ctx context.Context, p *portal, times []doubt) (groups [][]doubt, _ error) {
	if len(times) == 0 {
		return nil, nil
	}
	chosen, doubts := map[int]bool{}, map[int]doubt{}
	for _, d := range times {
		chosen[d.slot+1], doubts[d.slot+1] = true, d
	}
	answer, err := s.ask(ctx, func(ctx context.Context, st gateway.Statement) gateway.Answer {
		return s.server.gateway.Separate(ctx, st, chosen)
	}, p.sql, p.values)
	if err != nil {
		return nil, err
	}
	p.sql, p.values = answer.Separated.SQL, answer.Separated.Parameters
	for _, places := range answer.Separated.Groups {
		group := make([]doubt, len(places))
		for i, place := range places {
			group[i] = doubts[place.Written]
			group[i].slot = place.Number - 1
		}
		groups = append(groups, group)
	}
	return groups, nil
}
