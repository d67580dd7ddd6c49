package cli

import (
	"cmp"
	"fmt"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

func TestTrustingAViewIsApartFromForce(t *testing.T) {
	t.Parallel()
	_, sh := start(t, clustertest.Options{Stores: 1, Routers: 1})
	viewOf := func(segments int) string {
		states := make([]string, segments)
		for i := range states {
			states[i] = fmt.Sprintf(`"s%d":{"pinot":"ONLINE"}`, i)
		}
		return file(t, "view.json", `{"id":"t","mapFields":{`+strings.Join(states, ",")+`}}`)
	}
	sh.fails("--trust-view", "import", viewOf(1100), "--force")
	sh.run("import", viewOf(1100), "--trust-view")
	sh.fails("would shrink", "import", viewOf(1), "--prune", "--trust-view")
	contains(t, sh.run("import", viewOf(1), "--prune", "--trust-view", "--force"), "1,099 to remove")
}

func TestALoneTableThatPinotEmptiedIsPruned(t *testing.T) {
	t.Parallel()
	_, sh := start(t, clustertest.Options{Stores: 1, Routers: 1})
	command := func(states, metadata, lineage string, flags ...string) []string {
		view := file(t, "view.json", `{"id":"t","mapFields":{`+states+`}}`)
		return append([]string{"import", view, "--ideal-state", view, "--metadata", file(t, "zk.json", metadata), "--lineage", file(t, "lineage.json", cmp.Or(lineage, noLineage))}, flags...)
	}
	const (
		old, both = `"old":{"server-000":"ONLINE"}`, `"old":{"server-000":"ONLINE"},"new":{"server-000":"ONLINE"}`
		metadata  = `{"old":{"segment.total.docs":"5"},"new":{"segment.total.docs":"0"}}`
		replaced  = `{"id":"t","listFields":{"1":["old","new","COMPLETED","1"]}}`
	)
	sh.run(command(old, metadata, "")...)

	// A table that is only switched off still has its rows.
	sh.fails("holds no segments", command(`"old":{"server-000":"OFFLINE"}`, metadata, "", "--prune")...)
	sh.fails("give --prune", command(both, metadata, replaced)...)
	contains(t, sh.run(command(both, metadata, replaced, "--prune", "--dry-run")...), "1 to remove")
	sh.answers(1, "t")
	contains(t, sh.run(command(both, metadata, replaced, "--prune")...), "1 to remove")
	sh.answers(0, "t")
}
