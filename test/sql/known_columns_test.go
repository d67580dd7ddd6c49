package sql

import (
	"testing"

	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/sql/sqltest"
	"github.com/tidemark/tidemark/internal/testkit"
)

// A swap that brings a new column is refused, with the advice to run `columns`. That reads a stream's first line, which cannot name a list.
func TestAHistoryThatGainsAColumnKeepsItsOthers(t *testing.T) {
	t.Parallel()
	s := sceneOn(t, cluster.Options{}, "--time=history=ts")
	s.write("history/a.parquet", "SELECT TIMESTAMP '2024-03-01' AS ts, ['a'] AS tags")
	s.sync()
	s.set("history", map[string]string{"x_sync_base": "", "x_sync_mark": "", "x_sync_replicas": "", "x_sync_source": ""})
	tags := sqltest.Query{SQL: "SELECT tags FROM history"}
	if r := s.askOnce(tags); len(r.Rows) != 1 {
		t.Fatalf("got %+v", r)
	}
	s.save("_streams/columns", []byte(`{"#id":"the-columns-of-the-history","ts":"TIMESTAMP","browser":"VARCHAR"}`+"\n"))
	if out, err := s.command("columns", "history", s.path("_streams/columns"), "--time=ts").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	testkit.KnownBug(t, "`columns` takes from a history each column whose type a stream cannot have", s.askOnce(tags).Reason == "rejected")
}
