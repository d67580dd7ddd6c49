package gateway

import (
	"slices"
	"testing"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/order"
	"github.com/tidemark/tidemark/internal/sql/schema"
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

func TestBoundsSkipNoHalfThatHasNumbersForTheOthersTimes(t *testing.T) {
	half := func(name, paid, seen string) placement.TableDelta {
		columns := schema.Table{Columns: []duck.Column{{Name: "paid", Type: paid}, {Name: "seen", Type: seen}}}
		settings := testkit.Must(columns.Settings())
		settings["bounds"] = "paid,seen"
		return placement.TableDelta{Name: name, Settings: settings}
	}
	s := testkit.Must(placement.Empty(0).Seal(&placement.Delta{Tables: []placement.TableDelta{
		half("numbers", "INTEGER", "DATE"), half("times", "TIMESTAMP", "TIMESTAMP"),
		{Name: "one", Settings: placement.Attrs{"history_table": "numbers", "live_table": "times"}},
		{Name: "other", Settings: placement.Attrs{"history_table": "times", "live_table": "numbers"}},
	}}))
	a := attempt{snapshot: s, Statement: Statement{Grant: tenant.Everything()}}
	for table, want := range map[string][]string{"one": {"seen"}, "other": {"seen"}, "numbers": {"paid", "seen"}} {
		if got := a.boundedIn(s.Table(table)); !slices.Equal(got, want) {
			t.Errorf("%s may be skipped by %q", table, got)
		}
	}
}
