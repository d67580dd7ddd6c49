package gateway_test

import (
	"errors"
	"io"
	"net/http"
	"regexp"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/testkit"
)

// hasCounted reports whether any of the gateway's metrics has counted a refusal for the reason.
func (r *rig) hasCounted(reason string) bool {
	response := testkit.Must(http.Get(r.gateway.RouterURL() + "/metrics"))
	defer response.Body.Close()
	metrics := string(testkit.Must(io.ReadAll(response.Body)))
	if !strings.Contains(metrics, "tidemark_router_answers_total") {
		r.t.Fatalf("its metrics are %.300q", metrics)
	}
	return regexp.MustCompile(`reason="` + reason + `".*\} [1-9]`).MatchString(metrics)
}

func TestCompleteAnswersFromColdColumnsAreNotCountedAsIncomplete(t *testing.T) {
	r := newRig(t)
	r.exec("CREATE TABLE long AS SELECT range::INTEGER AS n FROM range(200000)") // No statement waits for so many values to be decoded.
	r.apply(r.put("long", "all", "FROM long", "a"), r.describe("long", ""))
	clustertest.Eventually(t, clustertest.Patience, func() error {
		a := r.gateway.Ask(t.Context(), r.statement(overHTTP, "SELECT sum(n) FROM long"))
		defer a.Release()
		if a.Refusal != nil {
			t.Fatal(a.Refusal)
		}
		if !a.Scanned {
			return errors.New("the column is still cold")
		}
		return nil
	})
	testkit.KnownBug(t, "the first statement on a cold column counts as incomplete, which fires a critical alert", r.hasCounted("incomplete"))
}

func TestAStatementThatAGatewayRefusesAsOverloadedIsCounted(t *testing.T) {
	r := newRig(t)
	give := r.gateway.TakeEveryPlace()
	status, reply := r.post(`{"sql": "SELECT count(*) FROM events"}`)
	give()
	if status != http.StatusTooManyRequests {
		t.Fatalf("got %d: %s", status, reply)
	}
	testkit.KnownBug(t, "no metric counts the statements that a gateway itself refuses", !r.hasCounted("overloaded"))
}

func TestAParameterThatIsCastToDecimalIsRoundedAsItsLiteralIs(t *testing.T) {
	r := newRig(t)
	isRounded := func(body string) bool {
		status, reply := r.post(body)
		if status != http.StatusOK {
			t.Fatalf("got %d: %s", status, reply)
		}
		return strings.Contains(reply, `["50.250"]`)
	}
	if !isRounded(`{"sql": "SELECT 50.2504::DECIMAL::VARCHAR AS price"}`) {
		t.Fatal("the literal is not rounded to three places")
	}
	testkit.KnownBug(t, "over HTTP, a parameter that is cast to DECIMAL keeps places that its literal loses", !isRounded(`{"sql": "SELECT $1::DECIMAL::VARCHAR AS price", "parameters": [50.2504]}`))
}
