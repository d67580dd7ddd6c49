package gateway_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/sql/gateway"
)

// drain reads a streamed answer to its end, and returns its first column.
func (r *rig) drain(a *gateway.Answer) (values []string) {
	for a.More() {
		for row := range a.Rows.Take(a.Rows.Len()) {
			values = append(values, string(row[0]))
		}
		a.Next(r.t.Context())
	}
	return values
}

func TestPostgreSQLsNumbersAndRefusalsHoldInAStreamedAnswer(t *testing.T) {
	r := newRig(t)
	// One server has every row, in this order. It meets the limit on a result before it comes to the last rows.
	r.exec("CREATE TABLE long AS SELECT range::INTEGER AS n FROM range(300000)")
	for i := range 3 {
		r.apply(r.put("long", fmt.Sprint(i), fmt.Sprint("FROM long WHERE n // 100000 = ", i), "a"))
	}
	r.apply(r.describe("long", ""))
	ask := func(value string) gateway.Answer {
		return r.gateway.Ask(t.Context(), r.statement(inPostgreSQL, "SELECT "+value+", repeat('x', 300 + n % 2) FROM long"))
	}

	a := ask("(n + 1)::numeric / 1e12 / 1e12")
	if !a.More() {
		t.Fatalf("quotients that need doubles are not streamed: %v", a.Refusal)
	}
	kind, values := a.Columns[0].Type, r.drain(&a)
	if a.Refusal != nil || len(values) != 300000 || !strings.HasPrefix(kind, "DECIMAL") || strings.Contains(fmt.Sprint(values), "e") {
		t.Errorf("got %d of %s, such as %q, with %v", len(values), kind, values[:min(len(values), 3)], a.Refusal)
	}

	a = ask("1::numeric / CASE WHEN n = 299999 THEN 1000000000000000 ELSE 1 END")
	if len(r.drain(&a)) == 0 || a.Refusal == nil || a.Refusal.Reason != gateway.Unsupported || strings.Contains(a.Refusal.Message, "<tidemark") || !strings.Contains(a.Refusal.Message, "float8") {
		t.Errorf("a late quotient that needs doubles ended it with %+v", a.Refusal)
	}
}
