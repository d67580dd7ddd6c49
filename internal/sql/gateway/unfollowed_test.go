package gateway

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/netx/httpx"
)

func TestAMemberWithNoQuorumVouchesOnlyForItsOwnVersion(t *testing.T) {
	member := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		httpx.JSON(w, http.StatusOK, client.Cluster{Version: 7, Tables: []client.Table{}})
	}))
	defer member.Close()
	u := &unfollowed{store: &client.Store{URLs: []string{member.URL}}}
	for version, want := range map[uint64]error{7: nil, 8: errHalves} {
		if _, err := u.halves(t.Context(), version, 0); !errors.Is(err, want) {
			t.Errorf("at version %d: %v", version, err)
		}
	}
}
