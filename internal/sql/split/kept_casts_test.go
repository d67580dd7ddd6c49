package split_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/sql/split"
	"github.com/tidemark/tidemark/internal/sql/syntax"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestKeptCastsAreThoseThatDuckDBWouldList(t *testing.T) {
	r := newRig(t, map[string]string{"t": "SELECT 1::DECIMAL(38, 1) AS wide, 1::DECIMAL(9, 2) AS d, 1::TINYINT AS tiny, 1::UTINYINT AS u, 'a' AS s, now()::TIMESTAMP AS ts, 'a'::BLOB AS b"})
	var values []syntax.Node
	for text := range strings.FieldsSeq("7.10 7.25 7.50 9.75 0.00 0.01 100 127 128 255 256 2147483647 2147483648") {
		values = append(values, syntax.Number(text))
	}
	for text := range strings.SplitSeq("a|b|inf|7.10|7.25|2024-03-01|2024-03-02 10:00:00|2024-03-02 10:00:00+02|2024-03-02 10:00:00 PM|", "|") {
		values = append(values, syntax.String(text))
	}
	list := func(sql string, value syntax.Node, plans *split.Plans) string {
		conn := testkit.Must(r.whole.Connect())
		defer conn.Close()
		casts, err := split.Casts(t.Context(), conn, r.functions, split.Statement{SQL: sql, Parameters: []syntax.Node{value}, Find: r.find, Plans: plans})
		return fmt.Sprint(casts, err)
	}
	for _, condition := range []string{
		"wide > $1", "d BETWEEN 1 AND $1 AND tiny <> $1", "u IN (1, $1)", "ts >= $1 AND s = 'a'", "NOT b = $1 OR b = 'a'",
		"wide = $1::DECIMAL(9, 2)", "ts < $1::DATE", "round(d, $1) = wide",
	} {
		for _, value := range values {
			sql := "SELECT count(*) FROM t WHERE " + condition
			if kept, fresh := list(sql, value, r.plans), list(sql, value, nil); kept != fresh {
				t.Errorf("%s, with %s:\n kept %s\nfresh %s", sql, value.Child("literal"), kept, fresh)
			}
		}
	}
	// With no connection, it can only have been kept.
	again := split.Statement{SQL: "SELECT count(*) FROM t WHERE wide > $1", Parameters: []syntax.Node{syntax.Number("6.35")}, Find: r.find, Plans: r.plans}
	if casts := testkit.Must(split.Casts(t.Context(), nil, r.functions, again)); len(casts) == 0 {
		t.Error("it has no casts")
	}
}
