package steps

import (
	"github.com/tidemark/tidemark/internal/store/servers/ledger"
)

// ledgerStep opens the ledger of copies, and removes the labels that stood in for it.
//
// It needs no check. Whatever is at stake is recorded, and each server counts as keeping anything until
// it has reported. So neither a dead server nor a segment that nobody has confirmed holds up the upgrade.
var ledgerStep = step{migrate: func(m *Migration) {
	for _, f := range ledger.Open(m.Head, m.Version) {
		m.SetFact(f.Key, f.Value)
	}
	for s := range m.Head.Servers() {
		for key := range s.Attrs {
			if ledger.IsLabel(key) {
				delete(m.Server(s.ID).Attrs, key)
			}
		}
	}
}}
