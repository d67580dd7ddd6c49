package postgres

// This file keeps a prepared statement to the columns that its client was told. Its values are literals, so they can change
// a column's type, and the name of one that has no alias.

import (
	"context"
	"math/big"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/tidemark/tidemark/internal/sql/catalog"
	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/gateway"
	"github.com/tidemark/tidemark/internal/sql/syntax"
)

// errColumnsChanged has words and a routine that drivers know. They prepare the statement again.
var errColumnsChanged = &fault{code: notSupported, message: "cached plan must not change result type", routine: "RevalidateCachedQuery"}

// findColumns makes up values. NULL comes last, since DuckDB forgets the type of some calls on it.
func (s *session) findColumns(ctx context.Context, st *statement) (err error) {
	if st.isLocal() {
		st.told = st.shown()
		return nil
	}
	orNumber := func(t *catalog.Type) syntax.Node {
		if t == nil {
			return syntax.String("1")
		}
		return sample(t)
	}
	for _, makeUp := range []func(*catalog.Type) syntax.Node{sample, orNumber, null} {
		var values []syntax.Node
		for _, t := range st.parameters {
			values = append(values, makeUp(t))
		}
		var answer gateway.Answer
		if answer, err = s.ask(ctx, s.server.gateway.Describe, st.sql, values); err == nil || len(values) == 0 {
			st.told = st.forAnyValues(answer.Columns)
			break
		}
	}
	return err
}

// forAnyValues leaves out each DECIMAL's scale, if a parameter could change it.
func (st *statement) forAnyValues(columns []duck.Column) []duck.Column {
	if !slices.ContainsFunc(st.parameters, func(t *catalog.Type) bool { return t == nil || isNumber(t) || t.Item != nil && isNumber(t.Item) }) {
		return columns
	}
	columns = slices.Clone(columns)
	for i, column := range columns {
		if catalog.Modifier(column.Type) >= 0 {
			columns[i].Type = catalog.TypeOf(column.Type).DuckDB[0]
		}
	}
	return columns
}

// tell takes the columns of a portal's own answer for those that the client knows.
func (p *portal) tell() {
	if p.columns = p.answer.Columns; p.named {
		p.columns = p.forAnyValues(p.columns)
	}
	p.told = p.columns
}

// fitColumns turns an answer into the columns that the client was told, or refuses it if the client would misread it.
func (s *session) fitColumns(ctx context.Context, p *portal) error {
	if p.columns = p.told; len(p.told) != len(p.answer.Columns) {
		return errColumnsChanged
	}
	for i, column := range p.answer.Columns {
		if !fitColumn(p.told[i].Type, column.Type, &p.answer, i) {
			return errColumnsChanged
		}
	}
	if slices.EqualFunc(p.told, p.answer.Columns, func(told, c duck.Column) bool { return told.Name == c.Name }) {
		return nil
	}
	steady, err := s.ask(ctx, s.server.gateway.SteadyNames, p.sql, p.values)
	if err == nil && !slices.EqualFunc(p.told, steady.Columns, func(told, c duck.Column) bool { return c.Name == "" || told.Name == c.Name }) {
		return errColumnsChanged
	}
	return err
}

// fitColumn reports whether each value in one column of an answer is exactly one of the type that was told, and writes it so.
func fitColumn(toldKind, kind string, a *gateway.Answer, column int) bool {
	told, t := catalog.TypeOf(toldKind), catalog.TypeOf(kind)
	if modifier := catalog.Modifier(toldKind); modifier >= 0 {
		return toldKind == kind
	}
	if holds(told, t) {
		return true
	}
	if a.More() { // Its later rows could not be judged before the first are sent.
		return false
	}
	var fitted duck.Rows
	for row := range a.Rows.All() {
		if row[column] != nil {
			text, exact := numberAs(told, string(row[column]))
			if !exact || !isNumber(t) {
				return false
			}
			row[column] = []byte(text)
		}
		if fitted.Add(row...) != nil {
			return false
		}
	}
	a.Rows = fitted
	return true
}

// widening has types of which each holds all the values of those before it.
var widening = []uint32{pgtype.Int2OID, pgtype.Int4OID, pgtype.Int8OID, pgtype.NumericOID}

// holds reports whether every value of one type can be sent as another.
func holds(told, t *catalog.Type) bool {
	place := slices.Index(widening, t.OID)
	return told == t || place >= 0 && place < slices.Index(widening, told.OID)
}

func isNumber(t *catalog.Type) bool {
	return slices.Contains(widening, t.OID) || t.OID == pgtype.Float4OID || t.OID == pgtype.Float8OID
}

// numberAs writes a number as one of some type, and reports whether that keeps every digit.
func numberAs(t *catalog.Type, text string) (_ string, exact bool) {
	if len(text) > longestNumber || !number.MatchString(text) {
		return text, t.OID == pgtype.NumericOID && notFinite.MatchString(text)
	}
	value, _ := new(big.Rat).SetString(strings.TrimSpace(text)) // It is a number.
	bits := 8 * int(t.Size)
	switch t.OID {
	case pgtype.NumericOID:
		places, _ := value.FloatPrec()
		return value.FloatString(places), true
	case pgtype.Int2OID, pgtype.Int4OID, pgtype.Int8OID:
		_, err := strconv.ParseInt(value.RatString(), 10, bits)
		return value.RatString(), err == nil
	case pgtype.Float4OID, pgtype.Float8OID:
		nearest, _ := strconv.ParseFloat(text, bits) // One that is too large is infinite, and so differs.
		back, ok := new(big.Rat).SetString(strconv.FormatFloat(nearest, 'g', -1, bits))
		return text, ok && back.Cmp(value) == 0
	}
	return text, false
}
