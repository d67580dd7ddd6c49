package stream

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestSavedRowsHaveTheTypesAndValuesThatDuckDBGivesTheirText(t *testing.T) {
	dir := t.TempDir()
	db := testkit.Must(duck.Open(duck.Config{Memory: 1 << 30, Dir: dir}))
	defer db.Close()
	conn := testkit.Must(db.Connect())
	defer conn.Close()
	const name = `a.b "c"`
	for kind, texts := range map[string]string{
		"TINYINT": "-128|127", "UTINYINT": "0|255", "SMALLINT": "-32768", "USMALLINT": "65535", "INTEGER": "-2147483648", "UINTEGER": "4294967295",
		"BIGINT": "-9223372036854775808|007", "UBIGINT": "18446744073709551615", "DOUBLE": "NaN|-0.0|-Infinity|5e-324",
		"DECIMAL(4,2)": "-99.99|0.1", "DECIMAL(9,9)": "-0.000000001", "DECIMAL(18,0)": "-999999999999999999", "DECIMAL(38,1)": "-" + strings.Repeat("9", 37) + ".9|1",
		"DATE": "0001-01-01|1969-12-31|9999-12-31", "TIMESTAMP": "1969-12-31 23:59:59.999999|9999-12-31T23:59:59", zoned: "1901-01-01T00:00:00+05:30",
		"TIMESTAMP_NS": "1677-09-22 00:00:00|2262-04-11 23:47:16.854775806|1969-12-31T23:59:59.999999999",
		zonedNanos:     "1969-12-31T23:59:59.999999999Z|2024-03-08T10:00:00.000000001+05:30",
		"UUID":         "ffffffff-0000-0000-0000-00000000000a|{0A000000000000000000000000000001}", "VARCHAR": "|ü",
	} {
		h := testkit.Must(ParseHeader(fmt.Appendf(nil, `{%q:%q}`, name, kind)))
		var rows Rows
		row, want := h.NewRow(), []string{"NULL"}
		h.Add(&rows, row, 1)
		for text := range strings.SplitSeq(texts, "|") {
			testkit.Check(h.ParseRow(row, fmt.Appendf(nil, `{%q:%q}`, name, text), new(Unread)))
			h.Add(&rows, row, 1)
			want = append(want, "CAST("+duck.Text(text)+" AS "+kind+")")
		}
		// A replica reads such a file beside those that DuckDB has merged.
		path := filepath.Join(dir, kind+".parquet")
		own, merged := duck.Text(path), duck.Text(path+".parquet")
		testkit.Check(h.Save(path, Rows{}, rows))
		testkit.Check(conn.Exec(t.Context(), "COPY (FROM "+own+") TO "+merged))
		for _, files := range []string{own + "," + merged, merged + "," + own} {
			list := strings.Join(want, ",")
			got := testkit.Must(conn.Row(t.Context(), fmt.Sprintf("SELECT list(%s)::VARCHAR, [%s,%[2]s]::VARCHAR, typeof(first(%[1]s)) FROM read_parquet([%[3]s])", duck.Name(name), list, files)))
			if got[0] != got[1] || got[2] != kind {
				t.Errorf("%s: got %s as %s, want %s", kind, got[0], got[2], got[1])
			}
		}
	}
}

func TestAFieldGetsTheFirstTypeThatHoldsAllItsValues(t *testing.T) {
	for values, want := range map[string]string{
		`1|null|-2`: "BIGINT", `1|2.0`: "DOUBLE", `1|1e3`: "DOUBLE", `18446744073709551615`: "UBIGINT", `-1|18446744073709551615`: "DECIMAL(38,0)", `true`: "BOOLEAN",
		`"1"`: "VARCHAR", `"2024-03-08"`: "DATE", `"2024-03-08T00:00:00Z"`: zoned, `"2024-03-08T10:00:00.123456789Z"`: zonedNanos, `"2024-03-08"|"soon"`: "VARCHAR",
		`0.5|9007199254740993`: "JSON", `1|"1"`: "JSON", `[1]`: "JSON", `{"a":1}`: "JSON", `null`: "", `1}{`: "",
	} {
		var rows [][]byte
		for value := range strings.SplitSeq(values, "|") {
			rows = append(rows, []byte(`{"known":1,"x":`+value+`}`))
		}
		got := ""
		for _, c := range testkit.Must(ParseHeader([]byte(`{"KNOWN":"INT"}`))).Infer(rows) {
			got += c.Type
		}
		if got != want {
			t.Errorf("%s: got %q, want %q", values, got, want)
		}
	}
}
