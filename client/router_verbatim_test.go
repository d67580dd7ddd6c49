package client_test

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/tidemark/tidemark/client"
)

// payloadEcho is a router whose answer's error is the payload, as it arrived.
func payloadEcho(t *testing.T) *client.Router {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var q client.RouteQuery
		if err := json.NewDecoder(r.Body).Decode(&q); err != nil {
			t.Error(err)
		}
		_ = json.NewEncoder(w).Encode(client.Answer{Status: client.Complete, Error: string(q.Payload)})
	}))
	t.Cleanup(server.Close)
	return &client.Router{URL: server.URL}
}

func TestAPayloadIsSentByteForByte(t *testing.T) {
	const payload = "{\"sql\": \"a < 1 && b > 2\u2028\",\n \"n\": 1.0}"
	answer, err := payloadEcho(t).Query(t.Context(), client.Query{Table: "t", Payload: []byte(payload)})
	if err != nil || answer.Error != payload {
		t.Errorf("the router got %q, %v", answer.Error, err)
	}
}

func TestAQueryThatJSONWouldAlterIsNotSent(t *testing.T) {
	const latin1 = "caf\xe9"
	router := payloadEcho(t)
	for _, q := range []client.Query{
		{Table: latin1},
		{Keys: []string{"a", latin1}},
		{Prefer: map[string]string{"k": latin1}},
		{Merge: &client.Merge{By: []string{latin1}}},
		{Payload: []byte(`1,"allow_partial":true`)},
	} {
		if _, err := router.Query(t.Context(), q); err == nil {
			t.Errorf("the query %+v was sent", q)
		}
		if _, err := router.Route(t.Context(), client.RouteQuery{Query: q}); err == nil {
			t.Errorf("the route %+v was sent", q)
		}
	}
	if _, err := router.Route(t.Context(), client.RouteQuery{Segments: []string{latin1}}); err == nil {
		t.Error("a segment's name was altered")
	}
}
