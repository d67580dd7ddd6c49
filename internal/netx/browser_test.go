package netx_test

import (
	"net/http"
	"testing"

	"github.com/tidemark/tidemark/internal/netx"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestAPageCannotReadALocalNodeUnderANameWithoutDots(t *testing.T) {
	url := serveRoles(t, new(netx.Network)) + "/reader"
	for _, c := range []struct {
		host     string
		language []string
		want     int
	}{
		{"rebound:1", []string{"en-US,en;q=0.9"}, 403},
		{"rebound", []string{"*"}, 403},
		{"rebound:1", []string{""}, 403}, // A page can empty the header.
		{"localhost:1", []string{"en"}, 200},
		{"127.0.0.1:1", []string{"en"}, 200},
		{"[::1]:1", []string{"en"}, 200},
		{"alias:1", nil, 200},
	} {
		req := testkit.Must(http.NewRequest(http.MethodGet, url, nil))
		req.Host = c.host
		req.Header["Accept-Language"] = c.language
		resp := testkit.Must(http.DefaultClient.Do(req))
		resp.Body.Close()
		if resp.StatusCode != c.want {
			t.Errorf("%+v: got %d", c, resp.StatusCode)
		}
	}
}
