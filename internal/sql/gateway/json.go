package gateway

import (
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/go-faster/jx"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/schema"
	"github.com/tidemark/tidemark/internal/sql/split"
)

// isJSON reports whether DuckDB's text of a type is JSON, but for numbers that are not finite.
func isJSON(kind string) bool {
	return split.IsNested(kind) || schema.IsInteger(kind) || strings.HasPrefix(kind, "DECIMAL") ||
		slices.Contains([]string{"BOOLEAN", "HUGEINT", "UHUGEINT", "BIGNUM", "FLOAT", "DOUBLE"}, kind)
}

func jsonColumns(columns []duck.Column) []bool {
	bare := make([]bool, len(columns))
	for i, column := range columns {
		bare[i] = isJSON(column.Type)
	}
	return bare
}

// checkJSON finds any value that would spoil a reply, before its first byte is sent.
func checkJSON(columns []duck.Column, rows [][]*string) error {
	bare := jsonColumns(columns)
	for _, row := range rows {
		for i, value := range row {
			if value != nil && bare[i] && !json.Valid([]byte(StrictJSON(*value))) {
				return fmt.Errorf("column %.100q has a value that cannot be sent as JSON, so cast it to text", columns[i].Name)
			}
		}
	}
	return nil
}

func writeRows(e *jx.Encoder, columns []duck.Column, rows [][]*string) {
	bare := jsonColumns(columns)
	e.ArrStart()
	for _, row := range rows {
		e.ArrStart()
		for i, value := range row {
			switch {
			case value == nil:
				e.Null()
			case bare[i]:
				e.RawStr(StrictJSON(*value))
			default:
				e.StrEscape(*value)
			}
		}
		e.ArrEnd()
	}
	e.ArrEnd()
}

var stringOrWord = regexp.MustCompile(`"(?:[^"\\]|\\.)*"|(?i:-?nan|-?inf(?:inity)?)`)

// StrictJSON makes strings of NaN and Infinity, for which JSON has no words.
func StrictJSON(text string) string {
	// A DECIMAL with no digits before its point is written without the zero.
	if digits, found := strings.CutPrefix(strings.TrimPrefix(text, "-"), "."); found {
		return text[:len(text)-len(digits)-1] + "0." + digits
	}
	if !strings.ContainsAny(text, "nN") {
		return text
	}
	return stringOrWord.ReplaceAllStringFunc(text, func(found string) string {
		switch {
		case found[0] == '"':
			return found
		case strings.ContainsAny(found, "aA"):
			return `"NaN"`
		case found[0] == '-':
			return `"-Infinity"`
		}
		return `"Infinity"`
	})
}
