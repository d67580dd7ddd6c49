package cli

import (
	"testing"

	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

// noLineage is what `curl -i` saves for a table that has never replaced a segment.
const noLineage = "HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n"

func TestAFirstImportDoesNotTakeAFailedRequestForAnEmptyLineage(t *testing.T) {
	t.Parallel()
	c, _ := start(t, clustertest.Options{Stores: 1, Routers: 1})
	sh := in(t, c.Dir())
	with := func(table, lineage string, flags ...string) []string {
		view := file(t, "view.json", `{"OFFLINE":{"old":{"server-000":"ONLINE"},"new":{"server-000":"ONLINE"}}}`)
		return append([]string{"import", view, "--table", table, "--ideal-state", view, "--lineage", file(t, "lineage.json", lineage)}, flags...)
	}
	for lineage, cause := range map[string]string{
		"": "curl -i",
		"HTTP/1.1 200 Connection established\r\nContent-Length: 0\r\n\r\n": "curl -i",
		"HTTP/1.1 200 OK\r\nProxy-Agent: p\r\nContent-Length: 0\r\n\r\n":   "curl -i",
		"HTTP/1.1 200 OK\r\nContent-Length: 90\r\n\r\n":                    "curl -i",
		"HTTP/1.1 200 Connection established\r\n\r\n":                      "curl -i",
		"HTTP/1.1 200 OK\r\nContent-Length: 0\r\n":                         "cut short",
		"HTTP/1.1 502 Bad Gateway\r\nContent-Length: 0\r\n\r\n":            "502 Bad Gateway",
	} {
		sh.fails(cause, with("failed", lineage)...)
	}
	sh.run(with("replaced", "HTTP/2 200 \r\ncontent-type: application/json\r\n\r\n"+`{"id":"replaced_OFFLINE","listFields":{"1":["old","new","COMPLETED","1"]}}`)...)
	sh.answers(1, "replaced_OFFLINE")
	sh.run(with("none", "HTTP/1.1 200 Connection established\r\n\r\n"+noLineage)...)
	sh.answers(2, "none_OFFLINE")
	sh.run(with("chunked", "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n")...)
	sh.answers(2, "chunked_OFFLINE")
	sh.run(with("trusted", "", "--trust-view")...)
	sh.answers(2, "trusted_OFFLINE")
}
