package cli

import (
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

func TestARefusedRetryOfAPinotImportCommitsNoSettings(t *testing.T) {
	t.Parallel()
	c, _ := start(t, clustertest.Options{Stores: 1})
	sh := in(t, c.Dir())
	write := func(rows int64) uint64 {
		return clustertest.Apply(t, c, client.Op{Op: client.OpPut, Segment: client.Segment{Table: "t_OFFLINE", Name: "s", Rows: rows, Replicas: []string{server(0)}}})
	}
	view := file(t, "view.json", `{"OFFLINE":{"s":{"elsewhere":"ONLINE"}}}`)
	command := []string{"import", view, "--table=t", "--ideal-state", view, "--lineage", file(t, "lineage.json", noLineage)}
	write(1)
	sh.fails("last confirmed copy", command...) // It stays open.
	written := write(2)
	upserts := file(t, "config.json", `{"tableName":"t","tableType":"OFFLINE","upsertConfig":{"mode":"FULL"}}`)
	sh.fails("would undo", append(command, "--table-config", upserts)...)
	if next := write(3); next != written+1 {
		t.Errorf("the refused retry made %d versions", next-written-1)
	}
}
