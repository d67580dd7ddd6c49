package cli

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

func TestAGrowingSegmentIsFoundAtAnyTimeAndSurvivesEveryCommand(t *testing.T) {
	t.Parallel()
	_, sh := start(t, clustertest.Options{Stores: 1, Routers: 1})
	const first = `{"op":"add","table":"t","segment":"g0","growing":true,"start":1000,"end":2000,"partition":1}`
	sh.piping(first + `{"op":"table","table":"t","settings":{"replicas":"2","max_lag":"5s"}}`).run("apply")
	sh.answers(1, "t", "--start=1", "--end=2")
	sh.answers(0, "t", "--partitions=0")
	before := sh.run("export")
	contains(t, before, `"growing":true`)

	const commit = `{"op":"replace","table":"t","drop":["g0"],"add":[
		{"segment":"s0","start":1000,"end":2000,"partition":1,"rows":5},{"segment":"g1","growing":true,"partition":1}]}`
	version := ask[committed](sh.piping(commit), "apply").Version
	sh.answers(2, "t")
	sh.answers(1, "t", "--start=1", "--end=2")
	contains(t, sh.run("diff", fmt.Sprint(version-1)), "g1: growing")
	contains(t, sh.run("log", "--json"), `"segment":"g1","partition":1,"growing":true`)

	sh.run("revert", fmt.Sprint(version))
	if after := sh.run("export"); after != before {
		t.Errorf("a revert left %s, want %s", after, before)
	}
	sh.run("import", file(t, "copy.jsonl", strings.ReplaceAll(before, `"table":"t"`, `"table":"copy"`)))
	contains(t, sh.run("export"), `"table":"copy","segment":"g0","partition":1,"growing":true`)
}

func TestWritersGetPartitionsFromTheCommandLine(t *testing.T) {
	t.Parallel()
	_, sh := start(t, clustertest.Options{Stores: 1, Routers: 1})
	sh.piping(`{"op":"add","table":"t","segment":"s","partition":14,"replicas":["server-000"]}`).run("apply")
	sh.fails("partition_function", "partition", "--table=t", "foobar")
	sh.run("table", "set", "t", "partition_function=murmur2", "partition_count=16")
	sh.answers(1, "t", "--keys=foobar")
	for _, got := range []string{
		sh.run("partition", "--table=t", "foobar", "foobar"),
		sh.piping("\uFEFFfoobar\r\nfoobar").run("partition", "--function=murmur2", "--count=16"),
	} {
		if got != "14\n14\n" {
			t.Errorf("got %q", got)
		}
	}
	sh.piping("foobar\nfoobar \n").fails("line 2", "partition", "--table=t")
	sh.piping("foobar\nfoobar \n").run("partition", "--table=t", "--exact")
	sh.fails("whole number", "partition", "--function=modulo", "--count=4", "word")
}
