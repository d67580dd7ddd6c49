package gateway_test

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/testkit"
)

func TestAnAnswerIsEncodedAsItIsSent(t *testing.T) {
	r := newSerialRig(t)
	before := testkit.Held()
	response := testkit.Must(http.Post(r.gateway.URL()+"/v1/sql", "application/json", strings.NewReader(`{"sql":"SELECT repeat(chr(1), 10000) FROM range(1000)"}`)))
	defer response.Body.Close()
	if held := testkit.Held(); held > before+40<<20 {
		t.Errorf("an answer of 10 MB holds %d MiB", (held-before)>>20)
	}
	if size := testkit.Must(io.Copy(io.Discard, response.Body)); size < 60_000_000 {
		t.Errorf("got %s with %d bytes", response.Status, size)
	}
}
