package gateway_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/netx/httpx"
	"github.com/tidemark/tidemark/internal/sql/gateway"
	"github.com/tidemark/tidemark/internal/testkit"
)

// drain reads a streamed answer to its end, and returns its first column.
func (r *rig) drain(a *gateway.Answer) (values []string) {
	for a.More() {
		for row := range a.Rows.Take(a.Rows.Len()) {
			values = append(values, string(row[0]))
		}
		a.Next(r.t.Context())
	}
	return values
}

// onlyStreams is the way to a router that finds every other result too large, before any server has met a row.
type onlyStreams struct{ http.RoundTripper }

func (o onlyStreams) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.GetBody == nil || bytes.Contains(testkit.Must(io.ReadAll(testkit.Must(r.GetBody()))), []byte(`"stream":true`)) {
		return o.RoundTripper.RoundTrip(r)
	}
	w := httptest.NewRecorder()
	httpx.JSON(w, http.StatusUnprocessableEntity, client.Answer{Status: client.Refused, Reason: gateway.TooLarge})
	return w.Result(), nil
}

func TestPostgreSQLsNumbersAndRefusalsHoldInAStreamedAnswer(t *testing.T) {
	r := newRig(t)
	r.exec("CREATE TABLE long AS SELECT range::INTEGER AS n FROM range(40000)")
	var ops []client.Op
	for i := range 20 {
		ops = append(ops, r.put("long", fmt.Sprintf("%02d", i), fmt.Sprint("FROM long WHERE n // 2000 = ", i), "a"))
	}
	r.apply(append(ops, r.describe("long", ""))...)
	toRouter := r.gateway.ToRouter()
	toRouter.Transport = onlyStreams{toRouter.Transport}
	ask := func(values string) gateway.Answer {
		return r.gateway.Ask(t.Context(), r.statement(inPostgreSQL, "SELECT "+values+" FROM long"))
	}

	a := ask("(n + 1)::numeric / 1e12 / 1e12")
	if !a.More() {
		t.Fatalf("quotients that need doubles are not streamed: %v", a.Refusal)
	}
	kind, values := a.Columns[0].Type, r.drain(&a)
	if a.Refusal != nil || len(values) != 40000 || !strings.HasPrefix(kind, "DECIMAL") || strings.Contains(fmt.Sprint(values), "e") {
		t.Errorf("got %d of %s, such as %q, with %v", len(values), kind, values[:min(len(values), 3)], a.Refusal)
	}

	// These rows are longer than a stream runs ahead of its client, so the last is met after the first has been sent.
	a = ask("1::numeric / CASE WHEN n = 39999 THEN 1000000000000000 ELSE 1 END, repeat('x', 3000 + n % 2)")
	if values = r.drain(&a); len(values) == 0 || a.Refusal == nil || a.Refusal.Reason != gateway.Unsupported || strings.Contains(a.Refusal.Message, "<tidemark") || !strings.Contains(a.Refusal.Message, "float8") {
		t.Errorf("a late quotient that needs doubles ended it after %d rows, the last %q, with %+v", len(values), values[max(0, len(values)-1):], a.Refusal)
	}
}
