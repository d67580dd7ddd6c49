package gateway

// This file has the scan find a statement's selections, if their rows are few enough for the gateway's DuckDB to do all the rest.

import (
	"context"
	"strconv"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/split"
)

// selector runs narrow statements on behalf of another, on its version and with its grant.
type selector struct {
	outer *attempt
	// answer is the outer statement's, with what the selections have read counted in.
	answer Answer
}

// rowsOf is a [split.Statement.Select]. It declines after any error, which the usual plan may not meet, or will explain.
func (s *selector) rowsOf(ctx context.Context, conn *duck.Conn, selections []split.Selection) ([]duck.Rows, error) {
	a := s.outer
	var uncounted []split.Selection
	for _, selection := range selections {
		switch hides := a.hidesRows(selection.Table); {
		case !hides && a.isSmall(selection.Table):
		case !hides && selection.HasEveryRow:
			return nil, nil
		default:
			uncounted = append(uncounted, selection)
		}
	}
	// To learn a narrow statement takes a worker. If each statement kept one meanwhile, all could wait for ever.
	conn.Release()
	var rows []duck.Rows
	if s.areFew(ctx, uncounted) {
		rows = s.read(ctx, selections)
	}
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	return rows, conn.SetZone(ctx, a.Zone)
}

// areFew counts their rows, which costs little and decodes only the columns that they test.
func (s *selector) areFew(ctx context.Context, selections []split.Selection) bool {
	left := s.outer.sizes.fewRows
	for _, selection := range selections {
		counted, ok := s.scan(ctx, selection.CountSQL, s.outer.answer)
		if !ok {
			return false
		}
		for row := range counted.Rows.All() {
			rows, _ := strconv.ParseInt(string(row[0]), 10, 64) // It is a count.
			left -= rows
		}
		if left < 0 {
			return false
		}
	}
	return true
}

func (s *selector) read(ctx context.Context, selections []split.Selection) (rows []duck.Rows) {
	s.answer = s.outer.answer
	for _, selection := range selections {
		var ok bool
		if s.answer, ok = s.scan(ctx, selection.SQL, s.answer); !ok {
			return nil
		}
		rows = append(rows, s.answer.Rows)
	}
	return rows
}

// scan returns an answer with a statement's rows, and its segments added to those of another.
func (s *selector) scan(ctx context.Context, sql string, before Answer) (_ Answer, ok bool) {
	a := s.outer
	inner := attempt{Gateway: a.Gateway, snapshot: a.snapshot, otherHalves: a.otherHalves, answer: before}
	inner.Statement = Statement{SQL: sql, Zone: a.Zone, MinVersion: a.MinVersion, Version: a.Version, Now: a.Now, Grant: a.Grant}
	err := inner.scan(ctx)
	return inner.answer, err == nil
}
