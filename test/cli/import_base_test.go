package cli

import (
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

// pinotPrunes returns a maker of commands that import a view of table "t", with one completed replacement.
func pinotPrunes(t *testing.T) func(states, lineage string, flags ...string) []string {
	return func(states, lineage string, flags ...string) []string {
		view := file(t, "view.json", `{"id":"t","mapFields":{`+states+`}}`)
		metadata := file(t, "zk.json", `{"a":{"segment.total.docs":"5"},"b":{"segment.total.docs":"5"},"none":{"segment.total.docs":"0"}}`)
		lineage = file(t, "lineage.json", `{"id":"t","listFields":{"1":[`+lineage+`,"COMPLETED","1"]}}`)
		return append([]string{"import", view, "--prune", "--ideal-state", view, "--metadata", metadata, "--lineage", lineage}, flags...)
	}
}

func TestAPinotImportNeedsABaseOnlyOnceItsTableHasData(t *testing.T) {
	t.Parallel()
	c, sh := start(t, clustertest.Options{Stores: 1, Routers: 1})
	sh = sh.asTyped()
	command := pinotPrunes(t)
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

func TestAPinotPruneNeitherSparesAReplacedSegmentNorEmptiesARefreshedOne(t *testing.T) {
	t.Parallel()
	c, sh := start(t, clustertest.Options{Stores: 1, Routers: 1})
	command := pinotPrunes(t)
	write := func(name string, rows int64) (base string) {
		base = sh.version()
		clustertest.Apply(t, c, client.Op{Op: client.OpPut, Segment: client.Segment{Table: "t", Name: name, Rows: rows, Replicas: []string{server(0)}}})
		return base
	}
	const b, none = `"b":{"server-000":"ONLINE"}`, `"none":{"server-000":"ONLINE"}`
	sh.fails("newer than base", command(b, `"a","b"`, "--base", write("a", 5))...)
	sh.run(command(b, `"a","b"`)...)
	sh.answers(1, "t")

	sh.fails("newer than base", command(b+","+none, `"b","none"`, "--base", write("b", 6))...)
	sh.answers(1, "t")

	write("b", 5)
	write("a", 5)
	sh.run(command(b, `"a","b"`, "--base", write("unrelated", 1))...)
	sh.answers(2, "t")
}
