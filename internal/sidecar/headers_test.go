package sidecar

import (
	"testing"

	"github.com/tidemark/tidemark/dataserver"
	"github.com/tidemark/tidemark/internal/sidecar/enginetest"
)

func TestAnIDThatIsNoHeaderValueIsLeftOut(t *testing.T) {
	stand := enginetest.Start(t, "s1")
	client, err := newHTTPClient(stand.URL)
	if err != nil {
		t.Fatal(err)
	}
	defer client.closeIdle()
	e := &engine{http: client}
	if _, err := e.query(t.Context(), nil, &dataserver.Request{Table: "t", IDs: []uint64{1}, RequestID: "a\r\nOther: b", TraceParent: "kept"}); err != nil {
		t.Fatal(err)
	}
	if got := stand.Queries()[0].Header; got["Other"] != nil || got["X-Request-Id"] != nil || got.Get("Traceparent") != "kept" {
		t.Errorf("the engine got %q", got)
	}
}
