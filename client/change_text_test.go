package client_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/client"
)

func TestAChangeThatJSONWouldAlterIsNotSent(t *testing.T) {
	member := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusConflict) }))
	defer member.Close()
	store := &client.Store{URLs: []string{member.URL}}
	for text, want := range map[string]string{"a\xff": "not UTF-8", "a\ufffd": "HTTP 409", `a\ufffd`: "HTTP 409"} {
		for i, op := range []client.Op{
			{Segment: client.Segment{Table: text}}, {Segment: client.Segment{Name: text}}, {Segment: client.Segment{Replicas: []string{text}}},
			{Drop: []string{text}}, {Add: []client.Segment{{URI: text}}}, {Server: text},
			{Settings: map[string]string{text: "v"}}, {Settings: map[string]string{"k": text}},
		} {
			if _, err := store.Apply(t.Context(), client.Change{Ops: []client.Op{op}}); err == nil || !strings.Contains(err.Error(), want) {
				t.Errorf("%q in op %d: %v", text, i, err)
			}
		}
		if _, err := store.Apply(t.Context(), client.Change{ID: text}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q as an id: %v", text, err)
		}
		if _, err := store.Drain(t.Context(), client.Drain{Server: text}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q as a server to drain: %v", text, err)
		}
	}
}
