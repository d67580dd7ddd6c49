package copies

import (
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

func TestTheLogNamesNoServerThatADropOnlyLabels(t *testing.T) {
	s := start(t, clustertest.Options{Stores: 1, Servers: 1})
	s.apply(`{"op":"server","server":"ext","state":"up"}`, `{"op":"add","table":"t","segment":"s","replicas":["A","ext"]}`)
	s.apply(`{"op":"drop","table":"t","segment":"s"}`)
	out, err := s.command("log")
	s.must(err)
	if !strings.Contains(out+"\n", "removed t/s\n") || strings.Count(out, "up: ext") != 1 {
		t.Fatalf("the log is:\n%s", out)
	}
}
