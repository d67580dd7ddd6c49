package dialect_test

import (
	"testing"

	"github.com/tidemark/tidemark/internal/sql/dialect"
	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/syntax"
	"github.com/tidemark/tidemark/internal/testkit"
)

// The means are 8/3 and 3, so their ratio lies at a half. The answers are PostgreSQL 15's.
func TestEachUseOfAWithQueryCarriesItsOwnDigits(t *testing.T) {
	ctx := t.Context()
	db := testkit.Must(duck.Open(duck.Config{Memory: 1 << 28}))
	defer db.Close()
	postgres := dialect.New(testkit.Must(syntax.ListFunctions(ctx, db)))
	conn := testkit.Must(db.Connect())
	defer conn.Close()
	names := dialect.Names{Adapt: func(n syntax.Node) (syntax.Node, error) { return n, nil }}
	const with = "WITH s AS (SELECT k, avg(n) AS mean FROM (VALUES (1, 2), (1, 3), (1, 3), (2, 3)) v(k, n) GROUP BY k) "
	for sql, want := range map[string]string{
		"SELECT round(mean / earlier, 2)::text FROM s JOIN s e(j, earlier) ON j = k - 1": "1.13",
		`SELECT round(a / b, 2)::text FROM s "X"(i, a), s "Y"(j, b) WHERE i < j`:         "0.89",
	} {
		query := testkit.Must(syntax.Parse(ctx, conn, testkit.Must(dialect.Spell(with+sql))))
		query = testkit.Must(postgres.Rewrite(ctx, conn, query, names, dialect.InDecimals))
		if row, err := conn.Row(ctx, testkit.Must(syntax.Print(ctx, conn, query))); err != nil || row[0] != want {
			t.Errorf("%s\ngave %q and %v, want %s", sql, row, err, want)
		}
	}
}
