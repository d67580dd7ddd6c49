package schema

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/placement"
)

// Unit is what an integer time counts, from the start of 1970 in UTC.
type Unit string

// The units.
const (
	Days         Unit = "d"
	Seconds      Unit = "s"
	Milliseconds Unit = "ms"
	Microseconds Unit = "us"
	Nanoseconds  Unit = "ns"
)

var nanosIn = map[Unit]int64{Days: 86400e9, Seconds: 1e9, Milliseconds: 1e6, Microseconds: 1e3, Nanoseconds: 1}

// Valid reports whether u is one of the units.
func (u Unit) Valid() bool { return nanosIn[u] != 0 }

// IsInteger reports whether a type is one of DuckDB's integers of up to 64 bits.
func IsInteger(kind string) bool {
	return slices.Contains([]string{"TINYINT", "SMALLINT", "INTEGER", "BIGINT"}, strings.TrimPrefix(kind, "U"))
}

// The types of instants, as DuckDB writes them.
const (
	Instant     = "TIMESTAMP WITH TIME ZONE"
	NanoInstant = "TIMESTAMPTZ_NS"
)

// HasNanoInstants reports whether any column has a [NanoInstant] in it. Some of DuckDB's casts of that type ignore the time zone.
func (t *Table) HasNanoInstants() bool {
	return slices.ContainsFunc(t.Columns, func(c duck.Column) bool { return strings.Contains(c.Type, NanoInstant) })
}

// IsZoned reports whether a type is an instant, whose date depends on the time zone.
func IsZoned(kind string) bool { return kind == Instant || kind == NanoInstant }

// IsTemporal reports whether a type is a date or a timestamp.
func IsTemporal(kind string) bool {
	return IsZoned(kind) || slices.Contains([]string{"DATE", "TIMESTAMP", "TIMESTAMP_S", "TIMESTAMP_MS", "TIMESTAMP_NS"}, kind)
}

func (t *Table) checkTime() error {
	switch column, ok := t.Column(t.Time); {
	case t.Time == "":
	case !ok:
		return fmt.Errorf("it has no column %q to be its time", t.Time)
	case IsInteger(column.Type) && !t.Unit.Valid():
		return fmt.Errorf("its time %q is an integer, so it needs a unit: d, s, ms, us or ns", t.Time)
	case !IsInteger(column.Type) && !IsTemporal(column.Type):
		return fmt.Errorf("its time %q is %s, and not a date, a timestamp or an integer", t.Time, column.Type)
	}
	return nil
}

// TimeUnit is what the time column counts, if it is an integer, a DATE, or a timestamp in microseconds.
func (t *Table) TimeUnit() Unit {
	switch column, _ := t.Column(t.Time); {
	case IsInteger(column.Type):
		return t.Unit
	case column.Type == "DATE":
		return Days
	}
	return Microseconds
}

// Millis returns SQL for the millisecond, as a HUGEINT, in which a value of the time column's type lies.
// A segment's range must hold that of each of its rows. Queries' ranges come from this function too,
// and it never falls as the value rises, which is all that pruning needs.
//
// A value with no zone is taken as UTC. Infinity is beyond every int64, so only an open side holds it.
func (t *Table) Millis(value string) string {
	column, _ := t.Column(t.Time)
	count, unit := t.count(value)
	// Division cuts toward zero, so the sum is first made positive.
	const far = "100000000000000000000000000000"
	millis := fmt.Sprintf("((%s)::HUGEINT * %d + %s000000) // 1000000 - %[3]s", count, nanosIn[unit], far)
	if IsTemporal(column.Type) {
		return fmt.Sprintf("CASE %s WHEN 'infinity' THEN %s WHEN '-infinity' THEN -%[2]s ELSE %s END", value, far, millis)
	}
	return "(" + millis + ")"
}

// During returns SQL for whether the [Table.Millis] of a value is in a range. It divides nothing, which would take most of a scan's time.
func (t *Table) During(value string, r Range) string {
	count, unit := t.count(value)
	first, last := unit.Counts(r)
	condition := "true"
	if r.Start != placement.NoStart {
		condition += fmt.Sprintf(" AND %s >= %d", count, first)
	}
	if r.End != placement.NoEnd {
		condition += fmt.Sprintf(" AND %s <= %d", count, last)
	}
	if column, _ := t.Column(t.Time); IsTemporal(column.Type) {
		return fmt.Sprintf("CASE %s WHEN 'infinity' THEN %t WHEN '-infinity' THEN %t ELSE %s END", value, r.End == placement.NoEnd, r.Start == placement.NoStart, condition)
	}
	return condition
}

// count returns SQL for a finite value of the time column's type as an integer, and what that counts.
func (t *Table) count(value string) (string, Unit) {
	switch column, _ := t.Column(t.Time); {
	case column.Type == "DATE":
		return "(" + value + " - DATE '1970-01-01')", Days
	case strings.HasSuffix(column.Type, "_NS"):
		return "epoch_ns(" + value + ")", Nanoseconds
	case IsTemporal(column.Type):
		return "epoch_us(" + value + ")", Microseconds
	}
	return value, t.Unit
}
