package copies

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

func TestADryRunForeseesARefusalOverALastCopy(t *testing.T) {
	s := start(t, clustertest.Options{Stores: 1, Servers: 2})
	s.apply(`{"op":"server","server":"ext","state":"up"}`, addS)
	foreseen := func(what string, err error) {
		t.Helper()
		if err == nil || !strings.Contains(err.Error(), "last confirmed copy") {
			t.Errorf("%s gave %v", what, err)
		}
	}
	dryImport := func(file string, force bool) error {
		_, err := s.Store().Import(t.Context(), strings.NewReader(file), client.ImportOptions{Base: s.base(), DryRun: true, Force: force})
		return err
	}
	const away = `{"table":"t","segment":"s","rows":6,"replicas":["ext"]}` + "\n"
	var staged strings.Builder
	for i := range 8000 {
		fmt.Fprintf(&staged, `{"table":"t","segment":"%0100d","replicas":[%q]}`+"\n", i, b)
	}
	foreseen("an import", dryImport(away, false))
	foreseen("a large import", dryImport(staged.String()+away, false))
	s.must(dryImport(away, true))
	s.must(dryImport(staged.String()+servers.Replace(`{"table":"t","segment":"s","rows":6,"replicas":["B"]}`), false))
	s.must(is(s.holds(b), "[]"))

	s.change(http.StatusOK, false, `{"op":"add","table":"t","segment":"far","replicas":["ext"]}`)
	moved := clustertest.Apply(t, s.Cluster, client.Op{Op: client.OpReplicas, Segment: client.Segment{Table: "t", Name: "far", Replicas: []string{a}}})
	_, err := s.Store().Revert(t.Context(), client.Revert{From: moved, To: moved, DryRun: true})
	foreseen("a revert", err)

	_, err = s.Store().Revert(t.Context(), client.Revert{From: moved, To: moved})
	foreseen("the real revert", err)
	for _, file := range []string{away, staged.String() + away} {
		_, err = s.Store().Import(t.Context(), strings.NewReader(file), client.ImportOptions{Base: s.base()})
		foreseen("the real import", err)
	}
}

func TestADryRunOfAnImportThatOnlyAddsIsRefusedAsTheRealRunIs(t *testing.T) {
	s := start(t, clustertest.Options{Stores: 1, Servers: 2})
	s.apply(addS, `{"op":"server","server":"B","state":"draining"}`)
	for _, dry := range []bool{true, false} {
		file := servers.Replace(`{"table":"t","segment":"new","replicas":["B"]}`)
		if _, err := s.Store().Import(t.Context(), strings.NewReader(file), client.ImportOptions{Base: s.base(), DryRun: dry}); err == nil || !strings.Contains(err.Error(), "force") {
			t.Errorf("dry run %t: got %v", dry, err)
		}
	}
}

func TestADryRunForeseesThatStoppedServersConfirmNoMove(t *testing.T) {
	s := start(t, clustertest.Options{Stores: 1, Servers: 2})
	s.apply(`{"op":"add","table":"t","segment":"s","content":"c","replicas":["A"]}`)
	s.Node(b).Kill()
	file := servers.Replace(`{"table":"t","segment":"s","content":"c","replicas":["B"]}`)
	s.eventually(func() error {
		if _, err := s.Store().Import(t.Context(), strings.NewReader(file), client.ImportOptions{Base: s.base(), DryRun: true}); err == nil || !strings.Contains(err.Error(), "is running") {
			return fmt.Errorf("the dry run gave %w", err)
		}
		return nil
	})
}

// base returns the version for a file that is made now.
func (s *scene) base() uint64 {
	s.t.Helper()
	view, err := s.Store().CurrentCluster(s.t.Context())
	s.must(err)
	return view.Version
}
