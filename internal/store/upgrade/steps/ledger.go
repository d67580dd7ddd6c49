package steps

import (
	"fmt"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/store/servers/ledger"
)

// ledgerStep opens the ledger of copies, and removes the labels that stood in for it.
//
// Whatever the labels name is recorded, and each server counts as keeping anything until
// it has reported. So neither a dead server nor a segment that nobody has confirmed holds up the upgrade.
var ledgerStep = step{check: doubtfulTables, migrate: func(m *Migration) {
	for _, f := range append(ledger.Open(m.Head, m.Version), ledger.Takeover(m.Head, m.Now)) {
		m.SetFact(f.Key, f.Value)
	}
	if f := rollCallAfter(m).Fact(); f.Value != "" {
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

func rollCallAfter(m *Migration) ledger.RollCall {
	switch {
	case m.Restoring || ledger.LabelledRestored(m.Head):
		return ledger.SinceRestore
	case m.Head.NextServerID() > 0:
		return ledger.SinceUpgrade
	}
	return ledger.NotDue
}

// doubtfulTables asks the operator for the one thing that no record or report can show.
func doubtfulTables(s State) (unready []client.Unready) {
	for _, example := range ledger.Doubtful(s.Head) {
		unready = append(unready, client.Unready{Kind: "copies", Name: example.Table, Acceptable: true, Why: fmt.Sprintf(
			"segments such as %q are on external servers alone, and a registered server may keep an unrecorded last copy of one: "+
				"accept this if none ever had them, or if every server has its volume, so that it will report such copies", example.Name)})
	}
	return unready
}
