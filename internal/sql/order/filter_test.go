package order

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/testkit"
)

// tenantsFile has rows on which many expressions fail, if their n is 1.
func tenantsFile(t *testing.T) (*duck.Conn, string, []duck.Column) {
	dir := t.TempDir()
	db := testkit.Must(duck.Open(duck.Config{Memory: 1 << 30, Dir: dir}))
	t.Cleanup(db.Close)
	conn, file := testkit.Must(db.Connect()), duck.Text(dir+"/rows.parquet")
	t.Cleanup(conn.Close)
	testkit.Check(conn.Exec(t.Context(), `COPY (SELECT range % 3 AS n, n::TEXT AS name, if(n = 1, 'secret', '7') AS code, [code] AS codes,
		[1, nullif(n, 1)]::DOUBLE[] AS x, {'x': x, 'code': code} AS within, [x] AS twice, MAP {code: x} AS keyed, {'code': code} AS plain,
		codes::VARIANT AS loose FROM range(9000)) TO `+file))
	return conn, file, testkit.Must(conn.Describe(t.Context(), "FROM "+file))
}

func TestNoExpressionIsWorkedOutOnAHiddenRow(t *testing.T) {
	conn, file, columns := tenantsFile(t)
	for _, filter := range []Filter{{"name": {"0"}}, {"name": {"0", "2"}}, {"n": {"0"}}, {"n": {"0", "2"}, "name": {"0", "1", "2"}}} {
		for _, rest := range []string{
			"WHERE code::INT = 7", "WHERE code::INT + n > 0", "WHERE json_type(code) = 'UBIGINT'", "WHERE unhex(code) IS NOT NULL",
			"WHERE strptime(code, '%d') IS NOT NULL",
			"JOIN range(9) ON code::INT = range", "JOIN (SELECT unhex('7') AS b) ON unhex(code) = b", "ORDER BY code::INT LIMIT 1",
			"GROUP BY code HAVING unhex(code) IS NOT NULL",
			"WHERE x <-> [1, 2] > 0", "WHERE within.x <-> [1, 2] > 0", "WHERE twice[1] <-> [1, 2] > 0", "WHERE map_values(keyed)[1] <-> [1, 2] > 0",
			"WHERE codes::INT[] = [7]", "WHERE cardinality(keyed::MAP(INT, DOUBLE[])) = 1", "WHERE plain::STRUCT(code INT) = {'code': 7}",
			"WHERE loose::INT[] = [7]",
		} {
			run := func(rows string) error {
				return conn.Exec(t.Context(), "WITH t AS NOT MATERIALIZED ("+rows+") SELECT code FROM t "+rest)
			}
			if err := run(filter.Fence(columns, "FROM "+file+" WHERE "+filter.Condition(duck.Name))); err != nil {
				t.Errorf("%v, %s: %v", filter, rest, err)
			}
			if run("FROM "+file) == nil {
				t.Errorf("%s does not fail on the hidden rows, so it proves nothing", rest)
			}
		}
	}
}

func TestDuckDBKnowsNoBoundsOfFilteredRows(t *testing.T) {
	conn, file, columns := tenantsFile(t)
	filter := Filter{"name": {"0"}}
	filtered := "FROM " + file + " WHERE " + filter.Condition(duck.Name)
	for rows, known := range map[string]bool{filtered: true, filter.Fence(columns, filtered): false} {
		bounds := testkit.Must(conn.Row(t.Context(), "SELECT concat(stats(code), stats(codes), stats(plain), stats(within), stats(keyed)) FROM ("+rows+") LIMIT 1"))[0]
		if strings.Contains(bounds, "secret") != known {
			t.Errorf("%s\n%s", rows, bounds)
		}
	}
}

// No statement is known to fail on a hidden row without the fence, so this reads DuckDB's plan.
func TestAUsersConditionIsPlannedAfterTheFilter(t *testing.T) {
	conn, file, columns := tenantsFile(t)
	filter := Filter{"name": {"0", "acme"}}
	fenced := filter.Fence(columns, "FROM "+file+" WHERE "+filter.Condition(duck.Name))
	plan := testkit.Must(conn.Row(t.Context(), "EXPLAIN (FORMAT json) FROM ("+fenced+") WHERE code = 'probe'"))[1]
	input := plan
	for strings.Contains(input, "probe") {
		var step [1]struct{ Children json.RawMessage }
		testkit.Check(json.Unmarshal([]byte(input), &step))
		input = string(step[0].Children)
	}
	if input == plan || !strings.Contains(input, "acme") {
		t.Error(plan)
	}
}
