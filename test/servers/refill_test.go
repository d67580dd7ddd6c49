package servers

import (
	"context"
	"errors"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

// mustRun runs a tidemark command.
func (s *scene) mustRun(args ...string) {
	s.t.Helper()
	if out, err := exec.CommandContext(s.t.Context(), s.Binary(), args...).CombinedOutput(); err != nil {
		s.t.Fatalf("%v: %s", err, out)
	}
}

// awaitContentAlone waits until the first segment is listed as it was, but for its URI.
func (s *scene) awaitContentAlone(want client.Segment) {
	want.URI = ""
	s.eventually(func() error {
		listed, _ := s.placement()
		return is("placement", encode(listed[:1]), encode([]client.Segment{want}))
	})
}

func TestARestoreWithNoTrailBringsBackNoURIThatAWriterReplaced(t *testing.T) {
	for name, away := range map[string]bool{"its server is away": true, "its server answers": false} {
		t.Run(name, func(t *testing.T) {
			s, restore := backedUp(t)
			loaded := s.sourced("late", 0, 0)
			s.apply(put(loaded))
			moved := loaded
			moved.URI += ".moved"
			s.must(s.WaitVersion(t.Context(), s.apply(put(moved))))
			s.must(clustertest.LoseTrails(t.Context(), s.Cluster))
			stopped := []*cluster.Node{s.Node("store:0")}
			if away {
				stopped = append(stopped, s.server(0))
			}
			for _, node := range stopped {
				node.Kill()
			}
			if report := restore(); !away {
				s.must(is("withheld", encode(report.Withheld), encode([]client.Segment{loaded})))
				saved, err := os.ReadFile(report.WithheldFile)
				s.must(errors.Join(err, is("the file has the line", strings.Contains(string(saved), loaded.URI), "true")))
			}
			s.restart(stopped...)
			s.awaitContentAlone(loaded)
		})
	}
}

func TestAServerThatWasAwayDuringARestoreGivesBackItsSegmentsSources(t *testing.T) {
	s := start(t, 1, 2, segment(1, 1))
	file, members := filepath.Join(t.TempDir(), "backup"), s.Nodes(cluster.Store)
	s.mustRun("backup", file, "--stores", members[0].URL)
	late := s.sourced("late", 0, 0)
	s.must(s.WaitVersion(t.Context(), s.apply(put(late))))
	s.must(clustertest.LoseTrails(t.Context(), s.Cluster))
	for _, member := range members {
		s.must(member.Wipe())
	}
	s.server(0).Kill()
	s.mustRun("restore", file, "--dir", members[0].Dir, "--name", members[0].Name, "--above=1")
	s.restart(members...)
	if listed, _ := s.placement(); listed[0].URI != "" {
		t.Fatalf("the restore found the source after all: %+v", listed[0])
	}

	// The task outlasts the member that began it.
	for _, member := range members {
		member.Kill()
	}
	s.restart(append(members, s.server(0))...)
	s.awaitContentAlone(late)
	held, _ := collect(s, func(ctx context.Context) (*client.Stream[client.Holding], error) {
		return client.ListHoldings(ctx, s.HTTP(), s.server(0).URL)
	})
	s.must(is("the uri that the server gives an operator", held[0].URI, late.URI))
	s.apply(put(late))
	s.sourced("changed", 0)
	if status, reply := s.attempt(move(0, 0, 1)); status == http.StatusOK {
		t.Errorf("the data digest was lost: a move to a rewritten file gave %d %s", status, reply)
	}
	s.sourced("late", 0)
	s.apply(move(0, 0, 1))
}
