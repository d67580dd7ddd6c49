package gateway_test

import (
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/sql/gateway"
	"github.com/tidemark/tidemark/internal/sql/order"
	"github.com/tidemark/tidemark/internal/sql/tenant"
	"github.com/tidemark/tidemark/internal/synced"
)

func (r *rig) mark(table string, state synced.State) {
	mark := synced.Mark{Trouble: synced.Trouble{State: state, Since: 1, Why: "tenant=secret/a.parquet"}}
	r.apply(setTable(table, map[string]string{synced.SettingMark: mark.String()}))
}

func TestATablesTroubleShowsHoweverItIsReadAndNamesNoFileToATenant(t *testing.T) {
	r := hybridRig(t)
	filtered := tenant.Everything()
	filtered.Tables = map[string]order.Filter{"events": {"tenant": {"t1"}}, "tenants": {}, "*": {}}
	statements := []string{
		"SELECT count(*) FROM events", "SELECT count(*) FROM visits", "SELECT count(*) FROM events WHERE ts < '1900-01-01'",
		"SELECT count(*) FROM tenants JOIN events USING (tenant)", "SELECT (SELECT count(*) FROM events), (SELECT max(ts) FROM EVENTS)",
	}
	for _, state := range []synced.State{synced.Behind, synced.Broken} {
		r.mark("events", state)
		for grant, seesFiles := range map[*tenant.Grant]bool{tenant.Everything(): true, filtered: false} {
			for _, sql := range statements {
				a := r.gateway.Ask(t.Context(), gateway.Statement{SQL: sql, MinVersion: r.version, Grant: grant})
				said := a.AllWarnings()
				if a.Refusal != nil && a.Refusal.Reason == gateway.NeedsSync {
					said = []string{a.Refusal.Message}
				}
				if len(said) != 1 || !strings.Contains(said[0], string(state)+" since") || strings.Contains(said[0], "secret") != seesFiles || (a.Refusal != nil) != (state == synced.Broken) {
					t.Errorf("%s, when %s: got %q and %v", sql, state, said, a.Refusal)
				}
			}
		}
		if a := r.gateway.Ask(t.Context(), gateway.Statement{SQL: "FROM clicks", MinVersion: r.version, Grant: tenant.Everything()}); a.Refusal != nil || a.Sync != nil {
			t.Errorf("the other half has %v and %v", a.Sync, a.Refusal)
		}
	}
}
