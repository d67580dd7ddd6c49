package engine

import (
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/dataserver"
	"github.com/tidemark/tidemark/internal/cli"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/sidecar/enginetest"
)

// startAnswering starts a cluster with one segment of table t, on an engine whose queries go to answer.
func startAnswering(t *testing.T, answer http.HandlerFunc, routerFlags ...string) (c *cluster.Cluster, version uint64) {
	c = clustertest.Start(t, clustertest.Options{Stores: 1, Routers: 1, RouterFlags: routerFlags})
	listener, err := net.Listen("tcp", addSidecar(t, c))
	clustertest.Must(t, err)
	mux := http.NewServeMux()
	mux.Handle("/", enginetest.Start(t, server(0)))
	mux.Handle("/query", answer)
	engine := &http.Server{Handler: mux}
	go func() { _ = engine.Serve(listener) }()
	t.Cleanup(func() { engine.Close() })
	clustertest.Settle(t, c)
	return c, clustertest.Apply(t, c, client.Op{Op: client.OpAdd, Segment: client.Segment{Table: "t", Name: "a", Replicas: []string{server(0)}}})
}

// misbehave replies wrongly to the queries whose payload asks it to.
func misbehave(w http.ResponseWriter, r *http.Request) {
	var query struct{ Payload string }
	_ = json.NewDecoder(r.Body).Decode(&query) // The test sends only strings.
	switch query.Payload {
	case "fail":
		http.Error(w, `{"error":"the disk is on fire"}`, http.StatusInternalServerError)
	case "huge":
		fmt.Fprintf(w, `{"result":"%s"}`, strings.Repeat("x", dataserver.MaxResult))
	case "empty":
		_, _ = io.WriteString(w, `{}`)
	default:
		_, _ = io.WriteString(w, `{"result":1}`)
	}
}

func TestTheClientLearnsWhatWasWrongWithAnEnginesReply(t *testing.T) {
	c, version := startAnswering(t, misbehave)
	expectResult(t, c, fmt.Sprintf(`{"table":"t","min_version":%d,"payload":"fine"}`, version), "")

	for _, want := range []struct{ payload, reason, words string }{
		{`"huge"`, "result_too_large", "over the limit of 67108864 bytes"},
		{`"fail"`, "incomplete", "status 500: the disk is on fire"},
		{`"empty"`, "incomplete", `has no field "result"`},
	} {
		_, reply, err := post(t.Context(), c.Node("router:0").URL+"/v1/query", `{"table":"t","timeout_ms":120000,"payload":`+want.payload+`}`)
		clustertest.Must(t, err)
		var answer client.Answer
		clustertest.Must(t, json.Unmarshal([]byte(reply), &answer))
		why := cli.Explain(t.Context(), c.Store(), "t", answer).String()
		if answer.Reason != want.reason || !strings.Contains(why, want.words) || strings.Contains(why, "no answer") {
			t.Errorf("%s gave %s, explained as\n%s", want.payload, reply, why)
		}
	}
}

func TestAnAnswerOverAGrowingSegmentHasItsEnginesProgressOrIsRefused(t *testing.T) {
	c, _ := startAnswering(t, func(w http.ResponseWriter, r *http.Request) {
		var query struct{ Payload json.RawMessage }
		_ = json.NewDecoder(r.Body).Decode(&query) // The test sends only numbers.
		fmt.Fprintf(w, `{"result":1,"progress":%s}`, query.Payload)
	})
	version := clustertest.Apply(t, c, client.Op{Op: client.OpAdd, Segment: client.Segment{Table: "t", Name: "g", Growing: true, Replicas: []string{server(0)}}})
	for _, want := range [][2]string{{"1234", `"progress":1234,`}, {"0", "gives no progress"}} {
		clustertest.Eventually(t, clustertest.Patience, func() error {
			_, reply, err := post(t.Context(), c.Node("router:0").URL+"/v1/query", fmt.Sprintf(`{"table":"t","min_version":%d,"payload":%s}`, version, want[0]))
			if err == nil && !strings.Contains(reply, want[1]) {
				err = fmt.Errorf("got %s, want %s", reply, want[1])
			}
			return err
		})
	}
}
