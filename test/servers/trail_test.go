package servers

import (
	"path/filepath"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

func TestARestoreKeepsAURIThatWasCorrectedAfterTheBackup(t *testing.T) {
	s := start(t, 1, 1)
	first := s.sourced("data", 0, 0)
	s.apply(put(first))
	corrected := first
	corrected.URI = s.sourced("data", 1, 0).URI
	file, members := filepath.Join(t.TempDir(), "backup"), s.Nodes(cluster.Store)
	s.mustRun("backup", file, "--stores", members[0].URL)
	s.must(s.WaitVersion(t.Context(), s.apply(put(corrected))))
	for _, member := range members {
		s.must(member.Wipe())
	}
	s.mustRun("restore", file, "--dir", members[0].Dir, "--name", members[0].Name, "--above=1")
	s.restart(members...)
	listed, _ := s.placement()
	s.must(is("placement", encode(listed), encode([]client.Segment{corrected})))
}

func TestARestoreBringsBackNoURIThatAWriterReplaced(t *testing.T) {
	s, restore := backedUp(t)
	moved := s.sourced("late", 0, 0)
	s.apply(put(moved))
	moved.URI += ".moved"
	s.must(s.WaitVersion(t.Context(), s.apply(put(moved))))
	member := s.Node("store:0")
	member.Kill()
	s.server(0).Kill()
	s.must(is("tables not recovered", restore().Inexact, "[]"))
	s.restart(member, s.server(0))
	clustertest.Settle(t, s.Cluster)
	listed, _ := s.placement()
	s.must(is("placement", encode(listed[:1]), encode([]client.Segment{moved})))
}

func TestARestoreKeepsTheSourceOfASegmentWhoseServersLostTheirDisks(t *testing.T) {
	s, restore := backedUp(t)
	late := s.sourced("late", 0, 0)
	s.must(s.WaitVersion(t.Context(), s.apply(put(late))))
	member := s.Node("store:0")
	member.Kill() // Or it would have the server load the segment again.
	s.must(s.server(0).Wipe())
	restore()
	s.restart(member, s.server(0))
	listed, _ := s.placement()
	s.must(is("source", listed[0].Content+" "+listed[0].URI, late.Content+" "+late.URI))
}
