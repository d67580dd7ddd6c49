package steps

import (
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/partition"
)

// samplesStep lists the tables that the previous release's routers prune by keys, and this one's do not.
// It has no migration, since nothing in the store shows that a function is the producer's.
var samplesStep = step{check: func(s State) (unready []client.Unready) {
	for t := range s.Head.Tables() {
		if layout, err := partition.ParseLayout(t.Settings()); err == nil && layout.Places() && !layout.Prunes() {
			unready = append(unready, client.Unready{Kind: "table", Name: t.Name(), Acceptable: true,
				Why: "queries by keys read all of its partitions: give its producer's keys with `tidemark table set --samples`, or give --from-rows if it came from Pinot"})
		}
	}
	return unready
}}
