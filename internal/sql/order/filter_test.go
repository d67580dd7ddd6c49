package order

import (
	"testing"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestNoExpressionIsWorkedOutOnAHiddenRow(t *testing.T) {
	dir := t.TempDir()
	db := testkit.Must(duck.Open(duck.Config{Memory: 1 << 30, Dir: dir}))
	defer db.Close()
	conn, file := testkit.Must(db.Connect()), duck.Text(dir+"/rows.parquet")
	defer conn.Close()
	testkit.Check(conn.Exec(t.Context(), "COPY (SELECT range % 3 AS n, n::TEXT AS name, if(n = 1, 'secret', '7') AS code FROM range(9000)) TO "+file))
	for _, filter := range []Filter{{"name": {"0"}}, {"name": {"0", "2"}}, {"n": {"0"}}, {"n": {"0", "2"}, "name": {"0", "1", "2"}}} {
		for _, rest := range []string{
			"WHERE code::INT = 7", "WHERE code::INT + n > 0", "WHERE json_type(code) = 'UBIGINT'", "WHERE unhex(code) IS NOT NULL",
			"WHERE strptime(code, '%d') IS NOT NULL",
			"JOIN range(9) ON code::INT = range", "JOIN (SELECT unhex('7') AS b) ON unhex(code) = b", "ORDER BY code::INT LIMIT 1",
			"GROUP BY code HAVING unhex(code) IS NOT NULL",
		} {
			run := func(rows string) error {
				return conn.Exec(t.Context(), "WITH t AS NOT MATERIALIZED ("+rows+") SELECT code FROM t "+rest)
			}
			if err := run(filter.Fence("FROM " + file + filter.Where(duck.Name))); err != nil {
				t.Errorf("%v, %s: %v", filter, rest, err)
			}
			if run("FROM "+file) == nil {
				t.Errorf("%s does not fail on the hidden rows, so it proves nothing", rest)
			}
		}
	}
}
