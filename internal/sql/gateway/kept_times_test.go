package gateway_test

import (
	"testing"

	"github.com/tidemark/tidemark/internal/sql/gateway"
	"github.com/tidemark/tidemark/internal/sql/syntax"
	"github.com/tidemark/tidemark/internal/sql/tenant"
)

func TestAKeptPlanDoesNotSkipTheReadingOfATime(t *testing.T) {
	r := newRig(t)
	r.exec("CREATE TABLE hours AS SELECT TIMESTAMP '2024-03-01' + to_hours(range) AS ts FROM range(24)")
	r.apply(r.put("hours", "all", "FROM hours", "a"), r.describe("hours", ""))
	for _, text := range []string{"2024-03-01 22:00:00", "2024-03-01 10:00:00 PM"} {
		a := r.gateway.Ask(t.Context(), gateway.Statement{
			SQL: "SELECT count(DISTINCT ts) FROM hours WHERE ts >= $1::timestamp", Parameters: []syntax.Node{syntax.String(text)},
			Settings: map[string]string{}, MinVersion: r.version, Grant: tenant.Everything(),
		})
		if a.Refusal != nil {
			t.Fatal(a.Refusal)
		}
		for row := range a.Rows.All() {
			if string(row[0]) != "2" {
				t.Errorf("%s gave %s rows", text, row[0])
			}
		}
	}
}
