package sql

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/netx"
	"github.com/tidemark/tidemark/internal/testkit"
)

// run repeats a command, which gives up on a gateway that is slow to reply, until its output has some words.
// It has what a tenant has: a token, and the authority's certificate.
func (s *tenants) run(words, token string, args ...string) {
	s.t.Helper()
	clustertest.Eventually(s.t, clustertest.Patience, func() error {
		cmd := exec.CommandContext(s.t.Context(), s.cluster.Binary(), append(args, "--routers", s.cluster.Manifest().Gateways[0].URL)...)
		cmd.Env = append(os.Environ(), "TIDEMARK_TOKEN="+token, "SSL_CERT_FILE="+s.reader.CA, "GORACE=atexit_sleep_ms=0")
		if out, err := cmd.CombinedOutput(); !strings.Contains(string(out), words) {
			return fmt.Errorf("%q lacks %q: %w\n%s", args, words, err, out)
		}
		return nil
	})
}

func (s *tenants) queries(method, token, id string) string {
	return strings.TrimSpace(s.request(method, s.cluster.Manifest().Gateways[0].URL+"/v1/queries?request_id="+id, token, ""))
}

func TestATenantListsExplainsAndCancelsOnlyItsOwnStatements(t *testing.T) {
	t.Parallel()
	if runtime.GOOS != "linux" {
		t.Skip("it needs SSL_CERT_FILE")
	}
	s := &tenants{key: filepath.Join(t.TempDir(), "key")}
	acme := makeToken(t, s.key, "acme", "--table", "*:tenant=acme")
	renewed := makeToken(t, s.key, "acme", "--table", "*:tenant=acme", "--valid-for", "3h")
	whole := makeToken(t, s.key, "acme", "--table", "*")
	strangers := map[string]string{
		"another client with the same rows": makeToken(t, s.key, "zeta", "--table", "*:tenant=acme"),
		"the same client with other rows":   whole,
	}
	s.scene = sceneOn(t, cluster.Options{TLS: true, RouterFlags: []string{"--token-keys=" + s.key + ".pub", "--slow-after=1ns", "--statement-timeout=10m"}})
	s.reader = netx.FilesIn(filepath.Join(s.cluster.Manifest().Certs, "reader"))
	s.write("events/all.parquet", "SELECT 'acme' AS tenant, i, repeat('x', 1000) || i AS text FROM range(200000) r(i)")
	s.sync()
	listed := func(token string) (own client.Queries) {
		testkit.Check(json.Unmarshal([]byte(strings.TrimPrefix(s.queries(http.MethodGet, token, ""), "200 ")), &own))
		return own
	}
	running := func() string {
		var own client.Queries
		clustertest.Eventually(t, clustertest.Patience, func() error {
			if own = listed(renewed); len(own.Running) != 1 {
				return fmt.Errorf("running: %+v", own.Running)
			}
			return nil
		})
		return own.Running[0].RequestID
	}
	hidden := func(id string) {
		for who, token := range strangers {
			if own := listed(token); len(own.Running)+len(own.Slow)+own.Unlisted > 0 {
				t.Errorf("%s is shown %+v", who, own)
			}
			for _, method := range []string{http.MethodGet, http.MethodDelete} {
				if got, none := s.queries(method, token, id), s.queries(method, token, "none"); got != none {
					t.Errorf("%s gets %s from a %s, and for an unknown id %s", who, got, method, none)
				}
			}
		}
	}
	url := s.cluster.Manifest().Gateways[0].URL + "/v1/sql"

	replied := make(chan string, 1)
	go func() { replied <- s.post(url, acme, `{"sql":"SELECT sum(hash(range)) FROM range(99999999999999)"}`) }()
	id := running()
	hidden(id)
	if got := s.queries(http.MethodDelete, "forged", id); !strings.HasPrefix(got, "401") {
		t.Errorf("with no good token: %s", got)
	}
	s.run(id, acme, "queries")
	s.run("and is running.\nA token that hides rows is not told its phases", acme, "why", id)
	s.run("no router is running a query", whole, "cancel", id)
	cancel := func(id string) {
		if got := s.queries(http.MethodDelete, acme, id); got != `200 {"cancelled":true}` {
			t.Fatalf("a cancel of its own got %s", got)
		}
	}
	cancel(id)
	if reply := <-replied; !strings.Contains(reply, `"reason":"cancelled"`) || !strings.Contains(reply, id) {
		t.Errorf("the statement %s got %s", id, reply)
	}
	s.run("was refused (cancelled)", renewed, "why", id)
	hidden(id)

	t.Log("An answer that is streamed, to a client that reads one row.")
	conn := connect(t, fmt.Sprint(s.url(acme), "&tidemark.min_version=", s.head()))
	rows := conn.PgConn().ExecParams(t.Context(), "SELECT i, text FROM events", nil, nil, nil, nil)
	if !rows.NextRow() {
		t.Fatal(rows.Close())
	}
	cancel(running())
	if _, err := rows.Close(); err == nil || !strings.Contains(err.Error(), "cancelled") {
		t.Errorf("it ended with %v", err)
	}

	t.Log("A token that hides no rows is told the phases, and no token is told of servers.")
	s.post(url, whole, fmt.Sprintf(`{"sql":"SELECT max(i) FROM events","min_version":%d}`, s.head()))
	if slow := listed(whole).Slow; len(slow) != 1 || slow[0].Statement.Servers == 0 || slow[0].Slowest != nil || fmt.Sprint(slow[0].Tables) != "[events]" {
		t.Errorf("its records are %+v", slow)
	}
	for _, record := range listed(acme).Slow {
		if *record.Statement != (client.StatementTimings{Total: record.Timings.Total}) {
			t.Errorf("a token that hides rows is told %+v", record.Statement)
		}
	}
}
