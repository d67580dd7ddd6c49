package gateway_test

import (
	"encoding/json"
	"net/http"
	"path/filepath"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/sql/gateway"
	"github.com/tidemark/tidemark/internal/sql/tenant"
	"github.com/tidemark/tidemark/internal/testkit"
)

// tap keeps the last query that it passed on.
type tap struct {
	http.RoundTripper
	last client.Query
}

func (t *tap) RoundTrip(r *http.Request) (*http.Response, error) {
	t.last = client.Query{}
	testkit.Check(json.NewDecoder(testkit.Must(r.GetBody())).Decode(&t.last))
	return t.RoundTripper.RoundTrip(r)
}

func TestATokensPriorityReachesTheRouter(t *testing.T) {
	r, path := newRig(t), filepath.Join(t.TempDir(), "key")
	key, toRouter := testkit.Must(tenant.TrialKey(path)), r.gateway.ToRouter()
	verifier, sent := testkit.Must(tenant.NewVerifier(path+".pub", tenant.DefaultAudience)), &tap{RoundTripper: toRouter.Transport}
	toRouter.Transport = sent
	defer func() { toRouter.Transport = sent.RoundTripper }()
	for _, priority := range []client.Priority{client.Low, client.High, ""} {
		given := tenant.Grant{Client: "acme", Priority: priority, Tables: tenant.Everything().Tables, Expiry: time.Now().Add(time.Hour)}
		grant := testkit.Must(verifier.Verify(testkit.Must(tenant.Sign(key, tenant.DefaultAudience, &given))))
		answer := r.gateway.Ask(t.Context(), gateway.Statement{SQL: "SELECT count(*) FROM events", Grant: grant})
		if answer.Refusal != nil || sent.last.Priority != priority || sent.last.Client != "acme" {
			t.Errorf("for %q the router was sent %q from %q: %v", priority, sent.last.Priority, sent.last.Client, answer.Refusal)
		}
	}
}
