package split

import (
	"context"
	"fmt"
	"regexp"
	"strings"

	"github.com/tidemark/tidemark/internal/sql/duck"
)

// IsNested reports whether a type holds other values, so that [Plan.Rows] gives it as JSON.
func IsNested(kind string) bool {
	name, _, _ := strings.Cut(kind, "(")
	return strings.HasSuffix(kind, "]") || name == "STRUCT" || name == "TUPLE" || name == "MAP" || name == "UNION" || name == "VARIANT"
}

// Rows runs the last step. Each value is as DuckDB writes it, with every digit, or nil for NULL.
// A nested one is in DuckDB's JSON, which has bare words for NaN and Infinity.
func (p *Plan) Rows(ctx context.Context, conn *duck.Conn, each func(row []*string) error) error {
	texts := make([]string, len(p.Columns))
	for i, column := range p.Columns {
		texts[i] = fmt.Sprintf("#%d::VARCHAR", i+1)
		if IsNested(column.Type) {
			texts[i] = "to_json(" + jsonAsText(fmt.Sprint("#", i+1), column.Type) + ")::VARCHAR"
		}
	}
	return conn.Texts(ctx, "SELECT "+strings.Join(texts, ", ")+" FROM ("+p.Last+")", nil, each)
}

// quotedOrJSON matches a name or a label in quotes, or else the type JSON inside another.
var quotedOrJSON = regexp.MustCompile(`"[^"]*"|'[^']*'|\bJSON[\[,)]`)

// jsonAsText makes strings of the JSON values inside a nested one. to_json would parse them again, and round their fractions.
func jsonAsText(value, kind string) string {
	plain := quotedOrJSON.ReplaceAllStringFunc(kind, func(found string) string {
		if rest, ok := strings.CutPrefix(found, "JSON"); ok {
			return "VARCHAR" + rest
		}
		return found
	})
	if plain == kind {
		return value
	}
	return value + "::" + plain
}
