// Package steps has what it takes to bring a store from the previous format to this build's.
// Each part of the store that has changed has a file here, with a check and a migration.
package steps

import (
	"cmp"
	"slices"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/build"
	"github.com/tidemark/tidemark/internal/store/log/history"
	"github.com/tidemark/tidemark/internal/store/servers/roster"
	"github.com/tidemark/tidemark/internal/store/upgrade"
	"github.com/tidemark/tidemark/placement"
)

// toFormat8 has the steps that follow those of [toFormat7].
var toFormat8 = []step{}

// toFormat7 has the steps that follow those of [toFormat6]. One finish may run both lists.
var toFormat7 = []step{
	leasesStep,
	bandsStep,
}

// toFormat6 has the steps from format 5, in the order in which they migrate.
var toFormat6 = []step{
	accountsStep,
	formerHalvesStep,
	streamsStep,
	conversionStep,
	listedStep,
	dialectStep,
	syncedStep,
}

// toFormat5 has those for what earlier releases stored. They run as such a store opens, so none has a check.
var toFormat5 = []step{
	ledgerStep,
	importsStep,
	dateStep,
	hybridStep,
}

// step is one part's share of an upgrade. Either function may be nil.
type step struct {
	// check names what is not ready. It also runs in the sequencer's builder, so it does no I/O.
	check func(State) []client.Unready
	// migrate runs when an upgrade finishes, for a new store's first version, and in every restore.
	// A restore makes no check, and its placement may be migrated already, with its facts or without.
	migrate func(*Migration)
}

// State is what the sequencing member knows.
type State struct {
	Head    *placement.Snapshot
	History *history.History
	Roster  *roster.Roster
}

// due returns the steps that bring a store to some format.
func due(head *placement.Snapshot, format uint64) (list []step) {
	for i, steps := range [][]step{toFormat5, toFormat6, toFormat7, toFormat8} {
		if to := upgrade.Format5 + uint64(i); to <= format && !upgrade.Has(head, to) {
			list = append(list, steps...)
		}
	}
	return list
}

// Check returns all that any step finds not ready, by kind and name.
func Check(s State) (unready []client.Unready) {
	for _, each := range due(s.Head, build.Format) {
		if each.check != nil {
			unready = append(unready, each.check(s)...)
		}
	}
	slices.SortStableFunc(unready, func(a, b client.Unready) int { return cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Name, b.Name)) })
	return unready
}
