package member_test

import (
	"maps"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

func TestRepeatedRestoreHasTheURIsOfTheNewestBackupGiven(t *testing.T) {
	for name, order := range map[string][]string{
		"newer last":  {"older", "newer"},
		"newer first": {"newer", "older", "older"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t, clustertest.Options{})
			first, routers := s.members[0], s.Nodes(cluster.Router)
			want := map[string]string{}
			put := func(name, uri string) {
				op := addOp(name)
				op.Op, op.Content, op.URI = client.OpPut, name, uri
				s.apply(nil, op)
				s.segments[name], want[name] = true, uri
			}
			put("moved", "s3://old/moved")
			s.hasEverything() // Its servers know the old URI.
			files := map[string]string{"older": s.backup()}
			put("moved", "s3://new/moved")
			put("added", "s3://new/added")
			files["newer"] = s.backup()
			s.add()
			s.must(s.WaitVersion(s.patient(), s.latest))
			s.wipe(s.members...)
			for _, file := range order {
				s.newEpoch("restore", files[file], "--dir", first.Dir, "--name", first.Name, "--routers", urls(routers))
				s.wipe(routers...)
			}
			s.start(s.All()...)
			s.add()
			s.hasEverything()

			lines, err := s.through(first).Placement(s.patient(), nil)
			s.must(err)
			defer lines.Close()
			got := map[string]string{}
			for line, err := range lines.All() {
				if s.must(err); line.URI != "" {
					got[line.Name] = line.URI
				}
			}
			if !maps.Equal(got, want) {
				t.Errorf("the URIs are %v, want %v", got, want)
			}
		})
	}
}
