package bounds

import (
	"fmt"
	"iter"
	"slices"
	"strings"
)

// Setting is the table setting that lists the columns to keep bounds of, with commas between.
const Setting = "bounds"

// Limits on a table's [Setting].
const (
	MaxColumns   = 8
	MaxListBytes = 255
)

// ParseColumns reads a table's [Setting].
func ParseColumns(list string) ([]string, error) {
	if list == "" {
		return nil, nil
	}
	columns := strings.Split(list, ",")
	if len(columns) > MaxColumns || len(list) > MaxListBytes {
		return nil, fmt.Errorf("%s %.100q is over the limit of %d columns and %d bytes", Setting, list, MaxColumns, MaxListBytes)
	}
	for i, name := range columns {
		if name == "" || name != strings.TrimSpace(name) || slices.Contains(columns[:i], name) {
			return nil, fmt.Errorf("%s %q is not the names of different columns with only commas between", Setting, list)
		}
	}
	return columns, nil
}

// Set is one segment's bounds: a [Range] for each of some columns. The zero value has no columns.
//
//	set = length:u8 names range…      the names as in a Setting
type Set string

// NewSet pairs the columns of a [Setting] with their ranges.
func NewSet(list string, ranges []Range) (Set, error) {
	columns, err := ParseColumns(list)
	if err == nil && len(columns) != len(ranges) {
		err = fmt.Errorf("%d ranges for %d columns", len(ranges), len(columns))
	}
	if err != nil || list == "" {
		return "", err
	}
	return setOf(list, ranges), nil
}

func setOf(list string, ranges []Range) Set {
	b := append([]byte{byte(len(list))}, list...)
	for _, r := range ranges {
		b = r.append(b)
	}
	return Set(b)
}

func (s Set) split() (list, ranges string) {
	if s == "" || int(s[0]) >= len(s) {
		return "", ""
	}
	end := 1 + int(s[0])
	return string(s[1:end]), string(s[end:])
}

// Columns returns the [Setting] that s was measured under.
func (s Set) Columns() string {
	list, _ := s.split()
	return list
}

// All yields each column with its range.
func (s Set) All() iter.Seq2[string, Range] {
	return func(yield func(string, Range) bool) {
		for list, ranges := s.split(); list != ""; {
			var name string
			var r Range
			name, list, _ = strings.Cut(list, ",")
			r, ranges = cutRange(ranges)
			if !yield(name, r) {
				return
			}
		}
	}
}

// Of returns a column's range, which is [Unknown] if s lacks the column.
func (s Set) Of(column string) Range {
	list, ranges := s.split()
	return rangeAt(ranges, placeOf(list, column))
}

// placeOf returns -1 if the list lacks the column.
func placeOf(list, column string) int {
	for place := 0; list != ""; place++ {
		var name string
		if name, list, _ = strings.Cut(list, ","); name == column {
			return place
		}
	}
	return -1
}

func rangeAt(ranges string, place int) (r Range) {
	for ; place >= 0; place-- {
		r, ranges = cutRange(ranges)
	}
	return r
}

// Valid reports whether [NewSet] could have made s.
func (s Set) Valid() bool {
	if s == "" {
		return true
	}
	ranges := make([]Range, 0, MaxColumns)
	for _, r := range s.All() {
		if !r.valid() {
			return false
		}
		ranges = append(ranges, r)
	}
	again, _ := NewSet(s.Columns(), ranges) // After an error it is empty, and so differs.
	return again == s
}

// Hull returns the least bounds that hold all of sets, for the columns of the first that has any.
func Hull(sets []Set) Set {
	first := slices.IndexFunc(sets, func(s Set) bool { return s != "" })
	if first < 0 {
		return ""
	}
	ranges := make([]Range, 0, MaxColumns)
	for column, r := range sets[first].All() {
		for _, s := range sets {
			r = r.With(s.Of(column))
		}
		ranges = append(ranges, r)
	}
	return setOf(sets[first].Columns(), ranges)
}
