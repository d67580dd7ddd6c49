package dialect

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/syntax"
	"github.com/tidemark/tidemark/internal/testkit"
)

// The rewriter runs in the gateway's own process, where no limit on memory would stop it.
func TestColumnsThatDoubleAtEachStepAreRefused(t *testing.T) {
	db := testkit.Must(duck.Open(duck.Config{Memory: 1 << 30}))
	defer db.Close()
	conn := testkit.Must(db.Connect())
	defer conn.Close()
	postgres := New(testkit.Must(syntax.ListFunctions(t.Context(), db)))
	names := Names{
		Columns: func(string) []duck.Column {
			return []duck.Column{{Name: "id", Type: "BIGINT"}, {Name: "n", Type: "BIGINT"}}
		},
		Adapt: func(n syntax.Node) (syntax.Node, error) { return n, nil },
	}
	chain := func(steps int, query string) string {
		var with []string
		for i := range steps {
			with = append(with, fmt.Sprintf("t%d AS (%s)", i+1, strings.ReplaceAll(query, "last", fmt.Sprint("t", i))))
		}
		return "WITH " + strings.Join(with, ", ") + fmt.Sprint(" SELECT count(*) FROM t", steps)
	}
	for _, sql := range []string{
		chain(17, "SELECT * FROM last a, last b"),
		chain(17, "SELECT *, * FROM last"),
		strings.Repeat("SELECT *, *, *, * FROM (", 9) + "SELECT * FROM t" + strings.Repeat(") t", 9),
		chain(12, "SELECT *, * FROM last") + strings.Repeat(" UNION ALL SELECT 1 FROM t12", 100),
	} {
		_, err := postgres.Rewrite(t.Context(), conn, testkit.Must(syntax.Parse(t.Context(), conn, sql)), names, InDecimals)
		if refusal, ok := errors.AsType[*syntax.Unsupported](err); !ok || !strings.Contains(refusal.Construct, "so many columns") {
			t.Errorf("%.100s\ngot %v", sql, err)
		}
	}
}
