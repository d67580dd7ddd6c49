package postgres

import (
	"cmp"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/syntax"
	"github.com/tidemark/tidemark/internal/testkit"
)

// Each wanted value is PostgreSQL's, as DuckDB prints it. PostgreSQL has no TIMESTAMP_NS.
func TestATimestampParameterIsRoundedToTheMicrosecond(t *testing.T) {
	db := testkit.Must(duck.Open(duck.Config{Memory: 1 << 28}))
	defer db.Close()
	conn := testkit.Must(db.Connect())
	defer conn.Close()
	for _, c := range []struct{ kind, text, want string }{
		{"TIMESTAMP", "2024-03-01 00:00:00.0000011", "2024-03-01 00:00:00.000001"},
		{"TIMESTAMP", "2024-03-01 00:00:00.0000019", "2024-03-01 00:00:00.000002"},
		{"TIMESTAMP", "2024-03-01 00:00:00.0000015", "2024-03-01 00:00:00.000002"},
		{"TIMESTAMP", "2024-03-01 00:00:00.0000025", "2024-03-01 00:00:00.000002"},
		{"TIMESTAMP", "2024-12-31 23:59:59.999999999", "2025-01-01 00:00:00"},
		{"TIMESTAMP_NS", "2024-12-31 23:59:59.999999999", "2024-12-31 23:59:59.999999999"},
		{"DATE", "2024-12-31 23:59:59.999999999", "2024-12-31"},
		{"TIME", "10:59:59.9999999", "11:00:00"},
		{"TIME", "23:59:59.9999999", "24:00:00"},
		{"TIMESTAMPTZ", "2024-10-27 01:59:59.9999999 Europe/Berlin", "2024-10-27 00:00:00"}, // 02:00 comes twice there.

		{"INTERVAL", "0.3333333333333333 hours", "00:20:00"},
		{"INTERVAL", "-0.0000019", "-00:00:00.000002"},
		{"INTERVAL", "2 days -00:00:01.0000009", "2 days -00:00:01.000001"},
		{"INTERVAL", "0.0019 ms", "00:00:00.000002"},
		{"INTERVAL", "1.5 days 1.5m", "1 day 12:01:30"},
		{"INTERVAL", "@ 1.3 weeks ago", "-9 days -02:24:00"},
		{"INTERVAL", "1.55 Months 2 days", "1 month 18 days 12:00:00"},
		{"INTERVAL", "1.99 years", "2 years"},
		{"INTERVAL", "-1.5 years", "-1 year -6 months"},
	} {
		typed := testkit.Must(new(session).scalar(parameterType(c.kind), c.text))
		untyped := syntax.Cast(testkit.Must(syntax.TimeLiteral([]string{c.kind}, c.text)), c.kind)
		for _, value := range []syntax.Node{typed, untyped} {
			if c.kind == "TIMESTAMPTZ" {
				value = syntax.Call("timezone", syntax.String("UTC"), value)
			}
			query := syntax.Select([]syntax.Node{syntax.Cast(value, "VARCHAR")}, syntax.NoSource())
			if got, err := conn.Row(t.Context(), testkit.Must(syntax.Print(t.Context(), conn, query))); err != nil || got[0] != c.want {
				t.Errorf("the %s %s is read as %v (%v), want %s", c.kind, c.text, got, err, c.want)
			}
		}
	}
}

func TestATimeThatItsPlacesWouldRoundDifferentlyIsRefused(t *testing.T) {
	kinds := []string{"TIMESTAMP", "TIMESTAMP_NS"}
	testkit.Must(syntax.TimeLiteral(kinds, "2024-03-01 00:00:00.0000011"))
	if _, err := syntax.TimeLiteral(kinds, "2024-03-01 00:00:00.0000019"); err == nil {
		t.Error("one value was taken for both")
	}
}

func TestTextThatIsLeftToDuckDBIsReadAsAParameterWouldBe(t *testing.T) {
	db := testkit.Must(duck.Open(duck.Config{Memory: 1 << 28}))
	defer db.Close()
	conn := testkit.Must(db.Connect())
	defer conn.Close()
	if err := conn.SetZone(t.Context(), "America/New_York"); err != nil {
		t.Fatal(err)
	}
	var texts []string
	for _, date := range []string{"", "2024-07-04 ", " 2024/7/4T", "2024 07 04 ", "2024-07-04t"} {
		for _, clock := range []string{"", "3:04", "00:04:05", "12:4:5.25", "23:59:59.9999994", "23:59:59.9999996"} {
			for _, end := range []string{"", "Z", "z", "+00", "+09", "-0930", " +0900", " -09:30", "+09:30:15", " ", " Z", " UTC ", " GMT+02", " AM", " pm", " utc", " EST", " JST", " PST", " PDT", " CET", " Japan", " europe/Berlin"} {
				texts = append(texts, strings.TrimRight(date+clock, " Tt")+end)
			}
		}
	}
	for kind, as := range map[string]string{
		"DATE": "", "TIME": "", "TIMETZ": "", "TIMESTAMP": "", "TIMESTAMPTZ": "", "TIMESTAMP_NS": "", "TIMESTAMPTZ_NS": "", "TIMESTAMP_MS": "TIMESTAMP", "TIMESTAMP_S": "TIMESTAMP",
	} {
		var left []string
		var same []syntax.Node
		for _, text := range texts {
			if value, err := syntax.TimeValue(cmp.Or(as, kind), text); err == nil && syntax.ReadAlike(kind).MatchString(text) {
				own := syntax.Cast(syntax.String(text), kind).With(syntax.Node{"try_cast": true})
				left, same = append(left, text), append(same, syntax.Call("concat", syntax.In(own, syntax.Cast(value, kind))))
			}
		}
		got := testkit.Must(conn.Row(t.Context(), testkit.Must(syntax.Print(t.Context(), conn, syntax.Select(same, syntax.NoSource())))))
		for i, text := range left {
			if got[i] != "true" {
				t.Errorf("as a %s, DuckDB does not read %q alike: %q", kind, text, got[i])
			}
		}
	}
}
