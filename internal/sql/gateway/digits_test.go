package gateway_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/testkit"
)

func TestJSONInsideAListKeepsEveryDigit(t *testing.T) {
	const long = "1.10000000000000000001"
	status, reply := newRig(t).post(`{"sql":"SELECT ['` + long + `'::JSON] AS list"}`)
	if status != http.StatusOK {
		t.Fatal(reply)
	}
	testkit.KnownBug(t, "DuckDB's to_json reads the fractions of a nested JSON value as doubles", !strings.Contains(reply, long))
}
