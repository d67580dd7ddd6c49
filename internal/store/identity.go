package store

import (
	"fmt"
	"net/http"
	"strings"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/netx/httpx"
)

// forStore turns away a client that means another store. Nodes' own paths check that in their handshakes.
func forStore(identity string, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasPrefix(r.URL.Path, "/v1/") || r.URL.Path == "/readyz" {
			w.Header().Set(client.IdentityHeader, identity)
			if meant := r.Header.Get(client.IdentityHeader); meant != "" && meant != identity {
				httpx.Error(w, http.StatusMisdirectedRequest, fmt.Errorf("this is a member of another store than %.100q", meant))
				return
			}
		}
		next.ServeHTTP(w, r)
	})
}
