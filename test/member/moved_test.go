package member_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

func TestRoutersAndServersFollowTheStoreOnceItsFirstMembersHaveGone(t *testing.T) {
	s := newScene(t, clustertest.Options{})
	store := &client.Store{HTTP: s.HTTP()}
	for i, n := range s.startNewcomers("store-3", "store-4") {
		store.URLs = append(store.URLs, n.url)
		s.member("add", n.name, "--url", n.url, "--peer-url", n.peerURL)
		s.member("remove", s.members[1+i].Name)
		s.members[1+i].Kill()
	}
	for _, n := range append(s.Nodes(cluster.Router), s.Nodes(cluster.Server)...) {
		clustertest.Eventually(t, clustertest.Patience, func() error {
			if strings.Count(n.Tail(10_000), "a member has left the store") < 2 {
				return errors.New(n.Name + " has not heard of both new members")
			}
			return nil
		})
	}
	s.members[0].Kill()

	version, err := store.Apply(s.patient(), client.Change{Ops: []client.Op{addOp("later")}}) // Both servers must confirm it.
	s.must(err)
	for _, router := range s.Nodes(cluster.Router) {
		clustertest.Eventually(t, clustertest.Patience, func() error {
			status, err := router.Status(t.Context())
			if err == nil && status.Version < version {
				err = errors.New(router.Name + " lacks the change")
			}
			return err
		})
	}
}
