package gateway_test

import (
	"slices"
	"testing"

	"github.com/tidemark/tidemark/internal/sql/gateway"
	"github.com/tidemark/tidemark/internal/sql/tenant"
)

func TestAKeywordOfTheSessionIsTheClientsWhereverItIsNoColumn(t *testing.T) {
	r, grant := newRig(t), tenant.Everything()
	grant.Client = "t1"
	for sql, want := range map[string]string{
		"SELECT concat_ws(' ', user, current_user, session_user, current_role, current_schema, current_catalog)": "t1 t1 t1 t1 public tidemark",
		"SELECT count(*) FROM information_schema.tables WHERE table_schema = current_schema":                     "2",
		"SELECT max(tenant) FROM events WHERE tenant = current_user":                                             "t1",
		"SELECT current_user, current_user()":                                                                    "t1",
		"SELECT current_user AS user, user FROM tenants":                                                         "t1",
		"SELECT to_json(t) FROM (SELECT Current_User, upper(user) FROM range(1)) t":                              `{"Current_User":"t1","upper(\"user\")":"T1"}`,
		"SELECT max(user) FROM (SELECT number AS user FROM tenants)":                                             "9",
		"SELECT max(user + 1) || current_user FROM (SELECT number AS user FROM tenants)":                         "10t1",
		"SELECT string_agg(user ORDER BY user) FROM (SELECT user UNION SELECT 'x')":                              "t1,x",
		"SELECT current_user, nothing FROM events":                                                               gateway.Rejected,
		"SELECT pol.polroles = 1 FROM (SELECT 1 AS polroles) pol":                                                "true",
	} {
		if got := r.valueFor(grant, sql); got != want {
			t.Errorf("%s: got %s, want %s", sql, got, want)
		}
	}
	// Nothing that one client's statement leaves behind has its name.
	for _, grant.Client = range []string{"t2", "t3"} {
		for _, sql := range []string{
			"SELECT max(tenant) FROM events WHERE tenant = current_user", "SELECT user, count(*) FROM events", "SELECT user FROM events",
			"SELECT tenant, count(*) FROM events WHERE tenant = current_user() GROUP BY 1", "SELECT tenant, count(*) FROM events WHERE tenant = user GROUP BY 1",
			"SELECT current_user(), count(*) FROM events", "SELECT tenant FROM events GROUP BY 1 HAVING tenant = session_user",
		} {
			if got := r.valueFor(grant, sql); got != grant.Client {
				t.Errorf("%s gave %s to %s", sql, got, grant.Client)
			}
		}
	}
	a := r.gateway.Infer(t.Context(), gateway.Statement{SQL: "SELECT current_user FROM events WHERE ms = $1 AND tenant = user", Grant: grant})
	if !slices.Equal(a.Parameters, []string{"INTEGER"}) {
		t.Errorf("the parameters are %q: %v", a.Parameters, a.Refusal)
	}
}
