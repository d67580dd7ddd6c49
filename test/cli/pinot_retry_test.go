package cli

import (
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestARefusedRetryOfAPinotImportCommitsNoSettings(t *testing.T) {
	t.Parallel()
	c, _ := start(t, clustertest.Options{Stores: 1})
	sh := in(t, c.Dir())
	write := func(rows int64) {
		clustertest.Apply(t, c, client.Op{Op: client.OpPut, Segment: client.Segment{Table: "t_OFFLINE", Name: "s", Rows: rows, Replicas: []string{server(0)}}})
	}
	view := file(t, "view.json", `{"OFFLINE":{"s":{"elsewhere":"ONLINE"}}}`)
	command := []string{"import", view, "--table=t", "--ideal-state", view, "--lineage", file(t, "lineage.json", noLineage),
		"--metadata", file(t, "zk.json", `{"s":{"segment.total.docs":"5"}}`), "--partition-column=-"}
	write(1)
	command = append(command, "--base", sh.version())
	sh.fails("last confirmed copy", command...)
	write(2)
	sh.run("table", "set", "t_OFFLINE", "partition_count=4") // The import would clear it first.
	sh.fails("would undo", command...)
	for _, table := range testkit.Must(c.Store().CurrentCluster(t.Context())).Tables {
		if table.Name == "t_OFFLINE" && table.Settings["partition_count"] == "4" {
			return
		}
	}
	t.Error("the refused retry changed the table's settings")
}
