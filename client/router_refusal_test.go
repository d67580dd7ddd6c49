package client_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/client"
)

func TestALongRefusalComesWithItsAnswer(t *testing.T) {
	body := `{"status":"refused","reason":"incomplete","plan":{"s":["` + strings.Repeat("x", 2<<20) + `"]}}`
	router := client.Router{URL: "http://router", HTTP: &http.Client{Transport: &attemptScript{replying(http.StatusServiceUnavailable, body)}}}
	if answer, err := router.Query(t.Context(), client.Query{Table: "t"}); err == nil || answer.Status != client.Refused {
		t.Errorf("got status %q, %v", answer.Status, err)
	}
}
