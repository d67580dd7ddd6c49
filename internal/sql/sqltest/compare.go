package sqltest

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strconv"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/split"
)

// Null stands for NULL in an Answer.
const Null = "\x00null"

// Tolerance is how far two floats may differ, as a share of the larger or of 1. Their sums depend on their order.
const Tolerance = 1e-9

// Answer is a result, with each value as DuckDB writes it, or as JSON if it is nested.
type Answer struct {
	Columns []duck.Column
	Rows    [][]string
}

// Add appends a row.
func (a *Answer) Add(row []*string) error {
	texts := slices.Repeat([]string{Null}, len(row))
	for i, value := range row {
		if value != nil {
			texts[i] = *value
		}
	}
	a.Rows = append(a.Rows, texts)
	return nil
}

// AnswerOf takes all of some rows.
func AnswerOf(columns []duck.Column, rows duck.Rows) Answer {
	a := Answer{Columns: columns}
	for row := range rows.Take(rows.Len()) {
		texts := slices.Repeat([]string{Null}, len(row))
		for i, value := range row {
			if value != nil {
				texts[i] = string(value)
			}
		}
		a.Rows = append(a.Rows, texts)
	}
	return a
}

// Plain runs a query as it is written, on a database that has all the rows.
func Plain(ctx context.Context, db *duck.DB, q Query) (a Answer, err error) {
	conn, err := db.Connect()
	if err != nil {
		return a, err
	}
	defer conn.Close()
	if err := conn.SetZone(ctx, q.Zone); err != nil {
		return a, err
	}
	if a.Columns, err = conn.Describe(ctx, "("+q.SQL+"\n)"); err != nil {
		return a, err
	}
	err = conn.Texts(ctx, "SELECT COLUMNS(*)::VARCHAR FROM ("+split.AsText(q.SQL+"\n", a.Columns)+")", nil, a.Add)
	return a, err
}

// Compare says how got differs from want, if it does.
func Compare(got, want Answer, ordered bool) error {
	if !slices.Equal(got.Columns, want.Columns) {
		return fmt.Errorf("the columns are %v, and should be %v", got.Columns, want.Columns)
	}
	if len(got.Rows) != len(want.Rows) {
		return fmt.Errorf("there are %d rows, and should be %d", len(got.Rows), len(want.Rows))
	}
	if !ordered {
		got.Rows = slices.SortedFunc(slices.Values(got.Rows), want.compareRows)
		want.Rows = slices.SortedFunc(slices.Values(want.Rows), want.compareRows)
	}
	for i := range want.Rows {
		if want.compareRows(got.Rows[i], want.Rows[i]) != 0 {
			return fmt.Errorf("row %d is %q, and should be %q", i+1, got.Rows[i], want.Rows[i])
		}
	}
	return nil
}

func (a *Answer) compareRows(x, y []string) int {
	for i, column := range a.Columns {
		if x[i] != y[i] && (column.Type != "DOUBLE" || !near(x[i], y[i])) {
			if column.Type == "DOUBLE" {
				return slices.Compare(sortKey(x[i]), sortKey(y[i]))
			}
			return slices.Compare(x[i:i+1], y[i:i+1])
		}
	}
	return 0
}

// sortKey puts floats that are near each other side by side, which their texts would not.
func sortKey(text string) []float64 {
	if f, err := strconv.ParseFloat(unsigned(text), 64); err == nil {
		return []float64{f}
	}
	return nil
}

func unsigned(text string) string {
	if text == "-nan" {
		return "nan"
	}
	return text
}

func near(a, b string) bool {
	x, y := sortKey(a), sortKey(b)
	if x == nil || y == nil || math.IsInf(x[0], 0) || math.IsInf(y[0], 0) {
		return false
	}
	return math.IsNaN(x[0]) && math.IsNaN(y[0]) || math.Abs(x[0]-y[0]) <= Tolerance*max(1, math.Abs(x[0]), math.Abs(y[0]))
}
