package member_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestARepeatFromAnEarlierEpochIsNotCommittedAgain(t *testing.T) {
	s := newScene(t, clustertest.Options{Stores: 1})
	change := client.Change{ID: "once", Base: new(testkit.Must(s.Store().Base(s.patient()))), Ops: []client.Op{{Op: client.OpServer, Server: "x", State: client.Up}}}
	testkit.Must(s.Store().Apply(s.patient(), change))
	only := s.members[0]
	only.Kill()
	s.newEpoch("recover", "--dir", only.Dir, "--routers", urls(s.Nodes(cluster.Router)))
	s.start(only)
	if version, err := s.Store().Apply(s.patient(), change); !errors.Is(err, client.ErrOutcomeUnknown) || !strings.Contains(err.Error(), "HTTP 410") {
		t.Errorf("the repeat got version %d, %v", version, err)
	}
	s.add(only)
}
