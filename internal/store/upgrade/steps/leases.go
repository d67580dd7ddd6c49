package steps

import "github.com/tidemark/tidemark/internal/store/servers/ledger"

// leasesStep ends a backup's leases, since a restored log has no earlier version to name. No store has any before format 7.
var leasesStep = step{migrate: func(m *Migration) {
	if len(ledger.LeasesOf(m.Head)) > 0 {
		m.SetFact(ledger.Leases{}.Fact().Key, "")
	}
}}
