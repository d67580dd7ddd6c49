package roster

import (
	"github.com/tidemark/tidemark/internal/bounds"
	"github.com/tidemark/tidemark/placement"
)

// EngineFacts returns the record of having had an engine for a router's placement, which has no facts.
// Its backup may have that record, and a table with SQL columns shows the same.
func EngineFacts(backup, later *placement.Snapshot) []placement.Fact {
	had := backup.Fact(hadEngine.Key) != ""
	for t := range later.Tables() {
		had = had || bounds.Description(t.Settings()) != nil
	}
	if !had {
		return nil
	}
	return []placement.Fact{hadEngine}
}
