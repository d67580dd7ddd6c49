package postgres

// This file refuses a time whose meaning would depend on which of two zones it is read in.

import (
	"context"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/internal/sql/gateway"
	"github.com/tidemark/tidemark/internal/sql/syntax"
)

// checkOneReading refuses a time that has a zone and no type, if it is an instant in one place, and a date or a clock in another.
// That could be the one that is written, or the instant's in the session's zone. PostgreSQL goes by which place comes first.
func (s *session) checkOneReading(ctx context.Context, p *portal, times []doubt) error {
	repeated := repeatedIn(p.sql)
	for _, d := range times {
		if p.parameters[d.index] != nil || !repeated[d.index] || !syntax.HasZone(d.text) {
			continue
		}
		answer, err := s.ask(ctx, func(ctx context.Context, st gateway.Statement) gateway.Answer {
			return s.server.gateway.InferPlaces(ctx, st, d.slot+1)
		}, p.sql, p.values)
		if err != nil {
			return err
		}
		kinds := answer.Parameters
		if !slices.ContainsFunc(kinds, isInstant) || !slices.ContainsFunc(kinds, isLocalTime) {
			continue
		}
		same, err := s.isSameLocally(ctx, d.text, slices.Contains(kinds, "DATE"))
		if err != nil {
			return err
		}
		if !same {
			return fail(invalidText, "parameter $%[1]d has a zone, and is an instant in one place and a date or a clock in another: "+
				"use two parameters, or write $%[1]d::timestamptz in each place, and $%[1]d::timestamptz::timestamp::time for a clock", d.index+1)
		}
	}
	return nil
}

func isInstant(kind string) bool { return strings.HasPrefix(kind, "TIMESTAMPTZ") }

func isLocalTime(kind string) bool {
	return timeTypes.MatchString(kind) && !isInstant(kind) && kind != "INTERVAL"
}

// isSameLocally reports whether a time is still the same instant without its zone, or with only its date. Both readings then agree.
func (s *session) isSameLocally(ctx context.Context, text string, onlyDate bool) (bool, error) {
	sql := "SELECT $1::TIMESTAMP::TIMESTAMPTZ = $1::TIMESTAMPTZ"
	if onlyDate {
		sql = "SELECT $1::DATE::TIMESTAMPTZ = $1::TIMESTAMPTZ"
	}
	answer, err := s.ask(ctx, s.server.gateway.Ask, sql, []syntax.Node{syntax.String(text)})
	defer answer.Release()
	for row := range answer.Rows.All() {
		return string(row[0]) == "true", err
	}
	return false, err
}

// noteZone is for Bind, which is when PostgreSQL reads a time by the session's zone. Here a value is read as its statement runs.
func (p *portal) noteZone(zone string) {
	if syntax.Has(syntax.List(p.values...), func(n syntax.Node) bool { return someTime.MatchString(n.Text("text")) }) {
		p.zone = zone
	}
}

func (p *portal) checkZone(zone string) error {
	if p.zone != "" && p.zone != zone {
		return fail(notSupported, "this portal has a time as a parameter, and was bound in the time zone %s: bind it again, or set the zone first", p.zone)
	}
	return nil
}
