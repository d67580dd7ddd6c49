package client_test

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
)

// membersWith starts a member for each view.
func membersWith(t *testing.T, views ...client.Cluster) *client.Store {
	store := new(client.Store)
	for _, view := range views {
		member := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(w).Encode(view) }))
		t.Cleanup(member.Close)
		store.URLs = append(store.URLs, member.URL)
	}
	return store
}

func TestTheClusterIsShownByTheMemberThatKnowsMost(t *testing.T) {
	waiting, cutOff := client.Cluster{Identity: "a"}, client.Cluster{Identity: "a", Version: 7}
	serving, foreign := client.Cluster{Identity: "a", Version: 9, Quorum: true}, client.Cluster{Identity: "b", Version: 50, Quorum: true}
	for name, c := range map[string]struct {
		views []client.Cluster
		want  uint64
	}{
		"one with a quorum":     {[]client.Cluster{waiting, cutOff, serving}, 9},
		"or else the furthest":  {[]client.Cluster{waiting, cutOff, waiting}, 7},
		"never another store's": {[]client.Cluster{cutOff, foreign, waiting}, 7},
	} {
		if got, err := membersWith(t, c.views...).Cluster(t.Context()); err != nil || got.Version != c.want {
			t.Errorf("%s: got version %d, %v", name, got.Version, err)
		}
	}
}

func TestNoTablesAreListedWithoutAQuorum(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if got, err := membersWith(t, client.Cluster{Version: 7}).CurrentCluster(ctx); err == nil || !strings.Contains(err.Error(), "quorum") {
		t.Errorf("got %+v, %v", got, err)
	}
}
