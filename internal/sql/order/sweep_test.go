package order

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/syntax"
	"github.com/tidemark/tidemark/internal/testkit"
)

// extremes has, for each type, two values that a tenant sees, and two on which many functions fail.
var extremes = map[string][4]string{
	"VARCHAR":                  {"7", "8", "(secret\\", "%zé{"},
	"BLOB":                     {"7", "8", `\xFF`, ""},
	"JSON":                     {"7", "8", `{"secret":1}`, "[[]]"},
	"INTEGER":                  {"1", "2", "-2147483648", "2147483647"},
	"BIGINT":                   {"1", "2", "-9223372036854775808", "9223372036854775807"},
	"UBIGINT":                  {"1", "2", "0", "18446744073709551615"},
	"DOUBLE":                   {"0.5", "1", "-1e308", "inf"},
	"DECIMAL(38,2)":            {"0.5", "1", "-" + strings.Repeat("9", 36), strings.Repeat("9", 36) + ".99"},
	"DATE":                     {"2024-03-01", "2024-03-02", "5877642-06-25 (BC)", "5881580-07-10"},
	"TIMESTAMP":                {"2024-03-01", "2024-03-02", "290309-12-22 (BC)", "294247-01-10"},
	"TIMESTAMP WITH TIME ZONE": {"2024-03-01", "2024-03-02", "290309-12-22 (BC)", "294247-01-10"},
	"TIMESTAMP_NS":             {"2024-03-01", "2024-03-02", "1677-09-22", "2262-04-11 23:47:16"},
	"INTERVAL":                 {"1 day", "2 days", "0 days", "2000000000 months"},
	"UUID":                     {"018e0000-0000-7000-8000-000000000000", "018e0000-0000-7000-8000-000000000001", strings.Repeat("0", 32), strings.Repeat("f", 32)},
}

// DuckDB may work out a function on a file's dictionary, or on its least and greatest values. Both have those of hidden rows.
func TestNoFunctionOrCastFailsForAHiddenRow(t *testing.T) {
	testkit.Slow(t)
	dir := t.TempDir()
	db := testkit.Must(duck.Open(duck.Config{Memory: 1 << 30, Dir: dir}))
	t.Cleanup(db.Close)
	conn := testkit.Must(db.Connect())
	t.Cleanup(conn.Close)
	filter, rows := Filter{"tenant": {"acme"}}, map[string][3]string{}
	for kind, values := range extremes {
		var quoted []string
		for _, value := range values {
			quoted = append(quoted, duck.Text(value))
		}
		var sources [3]string // Every row and acme's own, behind the filter, and every row with no filter.
		for i, kept := range []string{"true", "tenant = 'acme'"} {
			file := duck.Text(fmt.Sprint(dir, "/", len(rows), "-", i, ".parquet"))
			testkit.Check(conn.Exec(t.Context(), fmt.Sprintf(`COPY (SELECT if(range %% 4 < 2, 'acme', 'zeta') AS tenant, [%s][1 + range %% 4]::%s AS v
				FROM range(400) WHERE %s) TO %s`, strings.Join(quoted, ", "), kind, kept, file)))
			sources[2] = cmp.Or(sources[2], "FROM "+file)
			sources[i] = filter.Fence(testkit.Must(conn.Describe(t.Context(), "FROM "+file)), "FROM "+file+" WHERE "+filter.Condition(duck.Name))
		}
		rows[kind] = sources
	}
	atRisk := 0
	for kind, expressions := range expressionsOfV(t, db, conn) {
		for _, e := range expressions {
			run := func(rows string) error {
				return conn.Exec(t.Context(), "WITH t AS NOT MATERIALIZED ("+rows+") SELECT max(hash("+e+")) FROM t WHERE "+e+" IS NOT NULL")
			}
			isText := kind == "VARCHAR" // With no filter, some calls on the other extremes take minutes.
			switch err := run(rows[kind][0]); {
			case err == nil && isText && run(rows[kind][2]) != nil:
				atRisk++
			case err != nil && fmt.Sprint(run(rows[kind][1])) != err.Error():
				t.Errorf("%s, of a %s: %.200v", e, kind, err)
			}
		}
	}
	if atRisk < 20 {
		t.Errorf("only %d expressions fail on the hidden rows alone, which proves too little", atRisk)
	}
	t.Log(atRisk, " expressions fail on the hidden rows alone")
}

// expressionsOfV returns, for each type, every cast of a column v, and every call that a statement may make with it as one argument.
func expressionsOfV(t *testing.T, db *duck.DB, conn *duck.Conn) map[string][]string {
	functions, found := testkit.Must(syntax.ListFunctions(t.Context(), db)), map[string][]string{}
	for kind := range extremes {
		for _, other := range append(slices.Collect(maps.Keys(extremes)), "TINYINT", "FLOAT", "DECIMAL(4,1)", "TIME", "TIMESTAMP_S", "BIT", "INT[]", "VARIANT") {
			found[kind] = append(found[kind], "v::"+other)
		}
	}
	const list = "SELECT DISTINCT function_name, array_to_string(parameter_types, ';') FROM duckdb_functions() WHERE function_type = 'scalar' AND len(parameter_types) > 0"
	testkit.Check(conn.Texts(t.Context(), list, nil, func(row []*string) error {
		if functions.Of(syntax.Call(*row[0])) != 0 {
			return nil
		}
		kinds := strings.Split(strings.ReplaceAll(*row[1], "DECIMAL", "DECIMAL(38,2)"), ";")
		for _, word := range []string{"'7'", "'day'", "'%Y'"} {
			constants := make([]string, len(kinds))
			for i, kind := range kinds {
				switch values, known := extremes[kind]; {
				case kind == "VARCHAR":
					constants[i] = word
				case known:
					constants[i] = duck.Text(values[1]) + "::" + kind
				default:
					constants[i] = "2"
				}
			}
			for i, taken := range kinds {
				call := duck.Name(*row[0]) + "(" + strings.Join(slices.Replace(slices.Clone(constants), i, i+1, "v"), ", ") + ")"
				for kind := range extremes {
					if (kind == taken || taken == "ANY") && !slices.Contains(found[kind], call) {
						found[kind] = append(found[kind], call)
					}
				}
			}
		}
		return nil
	}))
	return found
}
