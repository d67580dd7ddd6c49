package member_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

func TestRoutersAndServersOutliveTheMembersThatTheyWereStartedWith(t *testing.T) {
	s := newScene(t, clustertest.Options{})
	added := &client.Store{HTTP: s.HTTP()}
	for _, n := range s.startNewcomers("store-3", "store-4", "store-5", "store-6") {
		s.member("add", n.name, "--url", n.url, "--peer-url", n.peerURL)
		added.URLs = append(added.URLs, n.url)
		s.countsMembers(n.url, 3+len(added.URLs))
	}
	s.add()
	kill(s.members...)

	version, err := added.Apply(s.patient(), client.Change{Ops: []client.Op{addOp("later")}})
	s.must(err)
	for i := range s.Nodes(cluster.Router) {
		clustertest.Eventually(t, clustertest.Patience, func() error {
			got, err := s.Router(i).Query(t.Context(), client.Query{Table: table})
			if err != nil || got.Version == nil || *got.Version < version || got.Status != client.Complete || got.Segments != len(s.segments)+1 {
				return errors.Join(err, fmt.Errorf("router %d answers %+v, after version %d", i, got, version))
			}
			return nil
		})
	}
}
