package run

import (
	"errors"
	"net/http"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/netx"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestAShardOfTheNextRunCannotJoinOneThatHasBegun(t *testing.T) {
	r := &runner{Options: Options{Network: new(netx.Network), Sharding: Sharding{Shards: 2, Meet: testkit.Address(t)}}, http: new(http.Client)}
	m, err := r.convene()
	clustertest.Must(t, err)
	defer m.close()
	ask := func(method, path string) error {
		_, err := r.ask(t.Context(), method, path, nil, nil)
		return err
	}
	clustertest.Must(t, ask(http.MethodGet, openPath))
	joined := make(chan error)
	go func() { joined <- ask(http.MethodPost, joinPath+"1/2") }()
	_, err = m.start(t.Context())
	clustertest.Must(t, errors.Join(err, <-joined))

	for path, method := range map[string]string{openPath: http.MethodGet, joinPath + "1/2": http.MethodPost} {
		if reply, ok := errors.AsType[*client.Error](ask(method, path)); !ok || reply.StatusCode != http.StatusConflict {
			t.Errorf("%s after the start gave %v", path, reply)
		}
	}
	clustertest.Must(t, ask(http.MethodGet, clockPath))
}
