package member_test

import (
	"maps"
	"slices"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

// putURI gives a segment a URI. Its content never changes, so only the first is loaded from.
func (s *scene) putURI(table, name, uri string, through ...*cluster.Node) {
	op := addOp(name)
	op.Op, op.Table, op.Content, op.URI = client.OpPut, table, name, uri
	s.apply(through, op)
}

func (s *scene) loseTrails() {
	s.must(s.WaitVersion(s.patient(), s.latest))
	s.must(clustertest.LoseTrails(s.patient(), s.Cluster))
}

func (s *scene) hasURIs(member *cluster.Node, want map[string]string) {
	s.t.Helper()
	lines, err := s.through(member).Placement(s.patient(), nil)
	s.must(err)
	defer lines.Close()
	got := map[string]string{}
	for line, err := range lines.All() {
		if s.must(err); line.URI != "" {
			got[line.Name] = line.URI
		}
	}
	if !maps.Equal(got, want) {
		s.t.Errorf("the URIs are %v, want %v", got, want)
	}
}

func TestARepeatedRestoreTakesNoOlderURIFromANewerBackup(t *testing.T) {
	s := newScene(t, clustertest.Options{Stores: 1})
	member, routers := s.members[0], s.Nodes(cluster.Router)
	for table, name := range map[string]string{"exact": "a", "mended": "b", "unmended": "d"} {
		s.putURI(table, name, "s3://first")
	}
	s.putURI("mended", "c", "s3://first")
	older := s.backup()
	s.putURI("mended", "b", "s3://second") // Only the newer backup has this.
	newer := s.backup()
	s.putURI("unmended", "d", "s3://second") // Nothing has this.
	s.loseTrails()
	s.putURI("exact", "a", "s3://third")
	s.putURI("mended", "c", "s3://third")
	s.must(s.WaitVersion(s.patient(), s.latest))
	s.wipe(member)
	restore := func(file string, inexact ...string) {
		t.Helper()
		if report := s.newEpoch("restore", file, "--dir", member.Dir, "--name", member.Name, "--routers", urls(routers)); !slices.Equal(report.Inexact, inexact) {
			t.Errorf("the report names %v as inexact, want %v", report.Inexact, inexact)
		}
		s.wipe(routers...)
	}
	restore(older, "mended", "unmended")
	restore(newer, "unmended")
	restore(older, "unmended")
	s.start(s.All()...)
	s.add()
	s.hasURIs(member, map[string]string{"a": "s3://third", "b": "s3://second", "c": "s3://third"})
}

func TestRecoveringALongerLogKeepsItsURIsBesideAnotherMembersSeed(t *testing.T) {
	s := newScene(t, clustertest.Options{Stores: 5})
	shortest, longer, rest := s.members[0], s.members[1], s.members[2:]
	s.putURI("moved", "a", "s3://first")
	clustertest.Settle(t, s.Cluster)
	shortest.Kill()
	s.putURI("moved", "a", "s3://second", rest...)
	s.loseTrails()
	s.add(rest...)
	clustertest.Settle(t, s.Cluster)
	longer.Kill()
	s.add(rest...)
	s.must(s.WaitVersion(s.patient(), s.latest))
	s.wipe(rest...)
	routers := s.Nodes(cluster.Router)
	if report := s.recoverAlone(shortest, "--routers", urls(routers), "--prefer-router"); !slices.Equal(report.Inexact, []string{"moved"}) {
		t.Fatalf("the first run's report is %+v", report)
	}
	s.wipe(routers...)
	s.start(shortest)
	s.givesReason(shortest, "must be up to start the restored store")
	if report := s.recoverAlone(longer); report.Using < s.latest || len(report.Inexact) > 0 {
		t.Errorf("after version %d, the report is %+v", s.latest, report)
	}
	s.start(longer) // First, or the others could start the first run's epoch.
	s.givesReason(longer, "must be up to start the restored store")
	s.start(s.All()...)
	s.add()
	s.hasURIs(longer, map[string]string{"a": "s3://second"})
}
