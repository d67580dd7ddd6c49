package gateway

import (
	"slices"
	"testing"

	"github.com/tidemark/tidemark/internal/sql/order"
	"github.com/tidemark/tidemark/internal/sql/tenant"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

func TestATenantCannotProbeOthersValuesByBounds(t *testing.T) {
	s := testkit.Must(placement.Empty(0).Seal(&placement.Delta{Tables: []placement.TableDelta{{Name: "t", Settings: placement.Attrs{"bounds": "salary"}}}}))
	a := attempt{snapshot: s, Statement: Statement{Grant: tenant.Everything()}}
	if got := a.boundedIn(s.Table("t")); !slices.Equal(got, []string{"salary"}) {
		t.Errorf("a client that sees every row may skip by %q", got)
	}
	a.Grant = &tenant.Grant{Tables: map[string]order.Filter{"t": {"tenant": {"acme"}}}}
	if got := a.boundedIn(s.Table("t")); got != nil {
		t.Errorf("one that sees some may skip by %q", got)
	}
}
