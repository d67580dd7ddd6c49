package cli

import (
	"testing"

	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestAFirstImportDoesNotTakeAFailedRequestForAnEmptyLineage(t *testing.T) {
	t.Parallel()
	c, _ := start(t, clustertest.Options{Stores: 1})
	sh := in(t, c.Dir())
	// Pinot has replaced "old" with "new".
	imported := func(table, lineage string) int {
		h := half{segments: map[string]pinotSegment{"old": {days: 1}, "new": {days: 1}}, lineage: lineage}
		sh.run(importOf(t, table, map[string]half{"OFFLINE": h})...)
		var segments int
		for _, stored := range testkit.Must(c.Store().CurrentCluster(t.Context())).Tables {
			if stored.Name == table+"_OFFLINE" {
				segments = stored.Segments
			}
		}
		return segments
	}
	if n := imported("sound", `{"id":"sound_OFFLINE","listFields":{"1":["old","new","COMPLETED","1"]}}`); n != 1 {
		t.Fatalf("with its lineage, the table has %d segments", n)
	}
	testkit.KnownBug(t, "a first import takes an empty lineage file at its word, and counts replaced rows twice", imported("blank", "") == 2)
}
