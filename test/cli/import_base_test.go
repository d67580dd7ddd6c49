package cli

import (
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

func TestAPinotImportNeedsABaseOnlyOnceItsTableHasData(t *testing.T) {
	t.Parallel()
	c, sh := start(t, clustertest.Options{Stores: 1, Routers: 1})
	sh = sh.asTyped()
	command := func(states, lineage string, flags ...string) []string {
		view := file(t, "view.json", `{"id":"t","mapFields":{`+states+`}}`)
		metadata := file(t, "zk.json", `{"a":{"segment.total.docs":"5"},"b":{"segment.total.docs":"5"},"none":{"segment.total.docs":"0"}}`)
		lineage = file(t, "lineage.json", `{"id":"t","listFields":{"1":[`+lineage+`,"COMPLETED","1"]}}`)
		return append([]string{"import", view, "--prune", "--ideal-state", view, "--metadata", metadata, "--lineage", lineage}, flags...)
	}
	const a, b, none = `"a":{"server-000":"ONLINE"}`, `"b":{"server-000":"ONLINE"}`, `"none":{"server-000":"ONLINE"}`
	// A table with a lineage is made by a stand-in, and must still count as new, even once another has been dropped.
	clustertest.Apply(t, c, client.Op{Op: client.OpDropTable, Segment: client.Segment{Table: "events"}})
	sh.run(command(a, `"earlier","a"`)...)

	base := sh.version()
	sh.fails("--base VERSION", command(b, `"a","b"`)...)
	sh.run(command(b, `"a","b"`, "--base", base)...)
	sh.fails("would undo", command(a, `"earlier","a"`, "--base", base)...)

	sh.fails("could undo", command(b+","+none, `"b","none"`)...)
	sh.fails("newer than base", command(b+","+none, `"b","none"`, "--base", base)...)
	sh.answers(1, "t")
	sh.run(command(b+","+none, `"b","none"`, "--base", sh.version())...)
	sh.answers(0, "t")
}
