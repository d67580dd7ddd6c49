package server

// This file writes the WHERE that keeps hidden rows from a statement. No value of a hidden row may make it fail.

import (
	"fmt"
	"strings"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/order"
	"github.com/tidemark/tidemark/internal/sql/schema"
	"github.com/tidemark/tidemark/placement"
)

// anyTime is the range of a table that is read whole.
var anyTime = schema.Range{Start: placement.NoStart, End: placement.NoEnd}

// shown returns the clause for those of a segment's rows that a filter shows, or "".
//
// It also keeps to the range by which segments were skipped. A statement that saw other rows could fail on
// them, and so tell whether this segment was read, which depends on the times of its hidden rows.
func (r *replica) shown(table *schema.Table, filter order.Filter, during schema.Range, terms *order.Terms) string {
	if len(filter) == 0 {
		return ""
	}
	passes := filter.Condition(func(name string) string {
		column, _ := table.Column(name)
		return r.valueToFilter(table, column, filter[name], terms)
	})
	time, hasTime := table.Column(table.Time)
	if !hasTime || during == anyTime || during.Start >= during.End {
		return " WHERE " + passes
	}
	// DuckDB promises no order among conditions, and a hidden row's time may fail to convert. The first is there to skip row groups.
	return fmt.Sprintf(" WHERE %s AND CASE WHEN %[1]s THEN %s END", passes, table.During("("+r.value(table, time, terms)+")", during))
}

// valueToFilter is [replica.value], but a value that cannot be converted fails only if it could be one of some texts. Otherwise it is NULL.
func (r *replica) valueToFilter(table *schema.Table, want duck.Column, texts []string, terms *order.Terms) string {
	value := r.value(table, want, terms)
	if !strings.Contains(value, " THEN error(") {
		return value
	}
	stored, have := r.file.Value(want.Name)
	asText, asStored := make([]string, len(texts)), make([]string, len(texts))
	for i, text := range texts {
		asText[i] = duck.Text(text)
		asStored[i] = fmt.Sprintf("TRY_CAST(TRY_CAST(%s AS %s) AS %s)", asText[i], want.Type, have)
	}
	// A value converts only if the way back gives it again. So each row that the filter shows has one of asStored.
	return fmt.Sprintf("CASE WHEN %s IN (%s) OR %[1]s::VARCHAR IN (%[3]s) THEN %s END", stored, strings.Join(asStored, ", "), strings.Join(asText, ", "), value)
}
