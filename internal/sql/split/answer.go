package split

import (
	"context"
	"fmt"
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
			texts[i] = fmt.Sprintf("to_json(#%d)::VARCHAR", i+1)
		}
	}
	return conn.Texts(ctx, "SELECT "+strings.Join(texts, ", ")+" FROM ("+p.Last+")", nil, each)
}
