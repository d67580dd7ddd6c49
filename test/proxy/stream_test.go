package proxy_test

import (
	"bytes"
	"net/http"
	"os/exec"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/dataserver"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/testkit"
)

// longNumber answers with a number that is longer than a router holds, so any part of it is JSON too.
// For the payload false it ends in a letter, which is found only after the start has been sent.
type longNumber struct{}

func (longNumber) Start(_ time.Time, call *dataserver.Call) {
	number := bytes.Repeat([]byte("1"), 9<<20)
	if number[1] = '.'; string(call.Payload) == "false" {
		number[len(number)-1] = 'x'
	}
	call.Result.SetSums(dataserver.Sums{Segments: uint64(len(call.IDs))})
	_, err := call.Result.Write(number)
	call.Finish(err)
}

func (longNumber) Stop(time.Time, *dataserver.Call) {}
func (longNumber) Turn(time.Time) time.Time         { return time.Time{} }

func addLongNumber(t *testing.T, c *cluster.Cluster) {
	listener := testkit.Must(c.Network().Listen("127.0.0.1:0"))
	data := dataserver.NewHandler(dataserver.HandlerConfig{Name: "long", Identity: c.Identity(), Engine: longNumber{}})
	server := &http.Server{Handler: data}
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() {
		_ = server.Close()
		data.Close()
	})
	clustertest.Must(t, c.WaitVersion(t.Context(), clustertest.Apply(t, c,
		client.Op{Op: client.OpServer, Server: "long", State: client.Up, Address: listener.Addr().String()},
		client.Op{Op: client.OpAdd, Segment: client.Segment{Table: "long", Name: "s", Replicas: []string{"long"}}},
	)))
}

func TestEveryCarelessClientFailsOnAStreamThatBreaksOff(t *testing.T) {
	// None of these looks at the verdict. $0 is the URL, and $1 the query.
	careless := []struct{ name, probe, script string }{
		{"curl", "curl -V", `curl -s -o /dev/null "$0" -d "$1"`},
		{"jq", "curl -V && jq -V", `curl -s --http1.0 "$0" -d "$1" | jq -e '.results | length'`},
		{"urllib", "python3 -V", `python3 -c 'import sys, urllib.request as u; u.urlopen(sys.argv[1], sys.argv[2].encode()).read()' "$0" "$1"`},
		{"requests", "python3 -c 'import requests'", `python3 -c 'import sys, requests; requests.post(sys.argv[1], sys.argv[2])' "$0" "$1"`},
	}
	for _, way := range ways {
		t.Run(way.name, func(t *testing.T) {
			t.Parallel()
			c := start(t, way.example)
			addLongNumber(t, c)
			url := way.open(t, c) + "/v1/query"
			for _, reader := range careless {
				t.Run(reader.name, func(t *testing.T) {
					if err := exec.CommandContext(t.Context(), "sh", "-c", reader.probe).Run(); err != nil {
						t.Skip(reader.probe, err)
					}
					for payload, whole := range map[string]bool{"true": true, "false": false} {
						out, err := exec.CommandContext(t.Context(), "sh", "-c", reader.script, url, `{"table":"long","stream":true,"payload":`+payload+`}`).CombinedOutput()
						if (err == nil) != whole {
							t.Errorf("with the payload %s it ended with %v: %.1000s", payload, err, out)
						}
					}
				})
			}
		})
	}
}
