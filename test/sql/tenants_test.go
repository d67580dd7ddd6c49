package sql

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/jackc/pgx/v5"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/netx"
	"github.com/tidemark/tidemark/internal/testkit"
)

// tenants is a scene under TLS whose gateway takes tokens. All that acme may not see has the word "secret" or "zeta".
type tenants struct {
	*scene
	key    string
	reader netx.Files
}

func makeToken(t *testing.T, key, client string, flags ...string) string {
	args := append([]string{"token", "--key", key, "--client", client}, flags...)
	return strings.TrimSpace(string(testkit.Must(exec.CommandContext(t.Context(), clustertest.SQLBinary(t), args...).Output())))
}

func (s *tenants) token(tenant string, flags ...string) string {
	return makeToken(s.t, s.key, tenant, append(flags, "--table", "*:tenant="+tenant, "--table", "*:tenant=nobody", "--table", "colours")...)
}

// url has no client certificate.
func (s *tenants) url(token string) string {
	host := testkit.Must(url.Parse(s.postgres())).Host
	return fmt.Sprintf("postgresql://anyone:%s@%s/any?sslrootcert=%s&sslmode=verify-full", token, host, s.reader.CA)
}

func (s *tenants) post(url, token, body string, certificates ...tls.Certificate) string {
	return s.request(http.MethodPost, url, token, body, certificates...)
}

func (s *tenants) request(method, url, token, body string, certificates ...tls.Certificate) string {
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(testkit.Must(os.ReadFile(s.reader.CA)))
	client := http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots, Certificates: certificates}, DisableKeepAlives: true}}
	request := testkit.Must(http.NewRequestWithContext(s.t.Context(), method, url, strings.NewReader(body)))
	request.Header.Set("Authorization", "Bearer "+token)
	response := testkit.Must(client.Do(request))
	defer response.Body.Close()
	reply := string(testkit.Must(io.ReadAll(response.Body)))
	if strings.HasSuffix(url, "/v1/sql") {
		s.conforms("SQLStatement", body)
		s.conforms("SQLAnswer", reply)
	}
	return fmt.Sprint(response.StatusCode, " ", reply)
}

// conforms holds JSON to a schema of the OpenAPI description.
func (s *tenants) conforms(name, text string) {
	var value any
	testkit.Check(json.Unmarshal([]byte(text), &value))
	doc := testkit.Must(openapi3.NewLoader().LoadFromFile("../../docs/openapi.yaml"))
	if err := doc.Components.Schemas[name].Value.WithoutAdditionalProperties().VisitJSON(value); err != nil {
		s.t.Errorf("%s is no %s: %v", text, name, err)
	}
}

func TestATenantSeesOnlyWhatItsTokenGives(t *testing.T) {
	t.Parallel()
	s := &tenants{key: filepath.Join(t.TempDir(), "key")}
	makeToken(t, s.key, "first", "--table", "*")
	s.scene = sceneOn(t, cluster.Options{TLS: true, RouterFlags: []string{"--token-keys=" + s.key + ".pub", "--max-statements=12", fmt.Sprint("--max-client-connections=", mostConnections)}}, "--time", "events=ts")
	s.reader = netx.FilesIn(filepath.Join(s.cluster.Manifest().Certs, "reader"))
	s.writeEvents()
	s.write("plans/all.parquet", "FROM (VALUES ('zeta', 'secret'), ('acme', '7'), (NULL, 'secret'), ('ACME', 'secret')) v(tenant, code)")
	s.write("colours/all.parquet", "SELECT 'red' AS name")
	s.write("secrets/all.parquet", "SELECT 1 AS secret")
	s.sync()
	acme := connect(t, s.url(s.token("acme")))
	expect(t, acme, "[]", fmt.Sprint("SET tidemark.min_version = ", s.head()))
	const life = 15 * time.Second
	brief, expired := connect(t, s.url(s.token("acme", "--valid-for", life.String()))), time.After(life)

	t.Run("no SQL escapes the filter", func(t *testing.T) { noSQLEscapes(t, acme) })
	t.Run("no failure depends on a hidden row", func(t *testing.T) { noFailureDependsOnAHiddenRow(t, acme) })
	t.Run("both hold in DuckDB's dialect too", func(t *testing.T) {
		conn := connect(t, inDuckDBs(s.url(s.token("acme"))))
		noSQLEscapes(t, conn)
		noFailureDependsOnAHiddenRow(t, conn)
	})
	t.Run("equal statements share no run", s.equalStatementsShareNoRun)
	t.Run("there is no way in without a token", s.noWayInWithoutAToken)
	t.Run("one tenant leaves room for another", s.oneTenantLeavesRoom)
	t.Run("a tenant's connections are limited", s.connectionsAreLimited)
	t.Run("a token names the client", s.aTokenNamesTheClient)
	t.Run("an open connection expires", func(t *testing.T) {
		<-expired
		expect(t, brief, "28000", "SELECT 1", pgx.QueryExecModeSimpleProtocol)
	})
	t.Run("psql", func(t *testing.T) {
		need(t, "psql", "--version")
		prints(t, []string{"psql", "-XAt", s.url(s.token("acme")), "-c", "SELECT list(DISTINCT tenant) FROM events"}, `{"acme"}`)
	})

	for _, server := range s.cluster.Nodes(cluster.Server) {
		server.Kill()
	}
	expect(t, acme, "[]", "SET statement_timeout = '5s'")
	if got := expect(t, acme, "58000", "SELECT count(*) FROM events"); strings.Contains(got, "zeta") {
		t.Errorf("a refusal names another tenant's segments: %s", got)
	}
}

func noSQLEscapes(t *testing.T, acme *pgx.Conn) {
	for sql, want := range map[string]string{
		"SELECT count(*), max(note), max(tenant) FROM events WHERE tenant = 'zeta' OR true": "[[30 9 acme]]",
		"SELECT count(*), max(code) FROM plans":                                             "[[1 7]]",
		"SELECT count(*) FROM events WHERE tenant = (SELECT max(tenant) FROM events)":       "[[30]]",
		"SELECT count(*), max(code), max(name) FROM events, plans, colours":                 "[[30 7 red]]",
		"SELECT count(*) FROM events a FULL JOIN public.EVENTS b USING (ts)":                "[[30]]",
		"SELECT (SELECT max(code) FROM plans) FROM (SELECT 'zeta' AS tenant)":               "[[7]]",
		"SELECT code FROM plans p(code, tenant)":                                            "[[acme]]",
		"SELECT table_name FROM information_schema.tables ORDER BY 1":                       "[[colours] [events] [plans]]",
		"SELECT count(*) FROM pg_attribute WHERE attname LIKE 's%'":                         "[[0]]",

		// Each would fail on a hidden row.
		"SELECT count(*) FROM plans WHERE code::INT = 7":                               "[[1]]",
		"SELECT count(*) FROM plans WHERE replace(tenant, 'acme', '1')::INT = 1":       "[[1]]",
		"SELECT count(*) FROM plans WHERE json_type(code) = 'UBIGINT'":                 "[[1]]",
		"SELECT count(*) FROM plans WHERE unhex(code) IS NOT NULL":                     "[[1]]",
		"SELECT count(*) FROM events JOIN plans ON note::INT = code::INT":              "[[3]]",
		"SELECT count(*) FROM events WHERE note::INT IN (SELECT code::INT FROM plans)": "[[3]]",

		// Each would quote a hidden row. The first two show that error gets as far as the client.
		"SELECT error(code) FROM plans":                                                                        "42000 Invalid Input Error: 7",
		"SELECT error(list(p)::TEXT) FROM plans p":                                                             "42000 Invalid Input Error: [{'tenant': acme, 'code': 7}]",
		"SELECT error(max(code)) FROM plans":                                                                   "42000 Invalid Input Error: 7",
		"SELECT count(*) FROM plans WHERE if(code = '7', true, error(code))":                                   "[[1]]",
		"SELECT count(*) FROM plans WHERE tenant = 'acme' OR error(code)":                                      "[[1]]",
		"SELECT count(*) FROM events WHERE if(tenant = 'acme', true, error(note))":                             "[[30]]",
		"SELECT count(*) FROM events JOIN plans p ON if(code = '7', note = code, error([p]::TEXT))":            "[[3]]",
		"SELECT count(*) FROM events WHERE EXISTS (FROM plans WHERE if(code = '7', note = code, error(code)))": "[[3]]",
		"SELECT count(*) FROM events WHERE note = (SELECT if(code = '7', code, error(code)) FROM plans)":       "[[3]]",
		"SELECT code FROM plans GROUP BY code HAVING if(code = '7', true, error(code))":                        "[[7]]",
		"SELECT code FROM plans ORDER BY if(code = '7', 1, error(code)) LIMIT 1":                               "[[7]]",

		"FROM secrets":                      `42P01 there is no table "secrets"`,
		"FROM secretz":                      `42P01 there is no table "secretz"`,
		"SELECT stats(code) FROM plans":     "0A000",
		`FROM "tidemark:share"`:             "42P01",
		"FROM duckdb_tables":                "42P01",
		"FROM read_parquet('**')":           "0A000",
		"FROM query('FROM plans')":          "0A000",
		"SELECT filename FROM events":       "42000",
		"SET SESSION AUTHORIZATION someone": "0A000",
	} {
		if got := strings.TrimPrefix(expect(t, acme, want, sql), want); strings.Contains(got, "secret") || strings.Contains(got, "zeta") {
			t.Errorf("%s\ngot %s", sql, got)
		}
	}
}

// A condition that a file's greatest value rules out is dropped, with what would fail beside it. A search by halves would then spell that value.
func noFailureDependsOnAHiddenRow(t *testing.T, acme *pgx.Conn) {
	for _, sql := range []string{
		"SELECT max(tenant::BOOLEAN AND code > $1) FROM plans",
		"SELECT max(error('x') AND code > $1) FROM plans",
		"SELECT count(*) FROM plans WHERE (error('x') AND code > $1) IS NULL",
		"SELECT count(*) FROM plans WHERE (tenant::INT > 0 AND code > $1) OR code = '8'",
		"SELECT count(*) FROM (SELECT code FROM plans ORDER BY tenant::INT LIMIT 5) WHERE code > $1",
		"SELECT count(*) FROM (SELECT max(tenant::INT) AS n, max(code) AS code FROM plans) WHERE code > $1 AND n > 0",
		"SELECT count(*) FROM events JOIN plans p ON note::INT = p.tenant::INT AND note || code > $1 WHERE if(note = '', code > $1, true)",
	} {
		below, above := show(acme, sql, "secres"), show(acme, sql, "secreu")
		if below[:3] != above[:3] {
			t.Errorf("%s\njust below a hidden value: %s\njust above it: %s", sql, below, above)
		}
	}
}

func (s *tenants) equalStatementsShareNoRun(t *testing.T) {
	var clients sync.WaitGroup
	defer clients.Wait()
	for tenant, want := range map[string]string{"acme": "[[acme]]", "zeta": "[[zeta]]", "x') OR ('a' = 'a": "[]"} {
		address := s.url(s.token(tenant))
		for range 3 {
			conn := connect(t, address)
			clients.Go(func() {
				for range 20 {
					expect(t, conn, want, "SELECT DISTINCT tenant FROM events")
				}
			})
		}
	}
}

func (s *tenants) oneTenantLeavesRoom(t *testing.T) {
	const share = 6
	address, ended := s.url(s.token("greedy")), make(chan string, share+1)
	var sockets []net.Conn
	for range share + 1 {
		conn := connect(t, address+"&tidemark.min_version=999999")
		sockets = append(sockets, conn.PgConn().Conn())
		go func() { ended <- show(conn, "SELECT 1") }()
	}
	if got := <-ended; !strings.HasPrefix(got, "53000") {
		t.Errorf("past its share a tenant got %s", got)
	}
	expect(t, connect(t, s.url(s.token("acme"))), "[[1]]", "SELECT 1")

	// Hanging up frees the share, well before the statements' timeout would.
	for _, socket := range sockets {
		_ = socket.Close()
	}
	for range share {
		<-ended
	}
	conn := connect(t, address)
	clustertest.Eventually(t, 30*time.Second, func() error { return conn.QueryRow(t.Context(), "SELECT 1").Scan(nil) })
}

const mostConnections = 24

func (s *tenants) connectionsAreLimited(t *testing.T) {
	address := s.url(s.token("hoarder"))
	var last *pgx.Conn
	for range mostConnections {
		last = connect(t, address)
	}
	another := s.url(s.token("hoarder"))
	visit := func() error {
		conn, err := pgx.Connect(t.Context(), another)
		if err != nil {
			return err
		}
		return conn.Close(t.Context())
	}
	for range 2 { // A refusal must free no place.
		if err := visit(); !strings.Contains(fmt.Sprint(err), "53300") {
			t.Errorf("one connection too many got %v", err)
		}
	}
	expect(t, connect(t, s.url(s.token("acme"))), "[[1]]", "SELECT 1")
	testkit.Check(last.Close(t.Context()))
	clustertest.Eventually(t, clustertest.Patience, visit)
}

func (s *tenants) aTokenNamesTheClient(t *testing.T) {
	version := clustertest.Apply(t, s.cluster, client.Op{Op: client.OpTable, Segment: client.Segment{Table: "colours"}, Settings: map[string]string{"client_quota_qps": "0.001"}})
	for _, name := range []string{"first", "second"} {
		conn := connect(t, fmt.Sprint(s.url(s.token(name)), "&tidemark.min_version=", version))
		expectOnce(t, conn, "[[red]]", "FROM colours")
		expect(t, conn, "53000", "FROM colours")
	}
}

func (s *tenants) noWayInWithoutAToken(t *testing.T) {
	m, reader := s.cluster.Manifest(), testkit.Must(tls.LoadX509KeyPair(s.reader.Cert, s.reader.Key))
	const body = `{"sql":"SELECT count(*) FROM events"}`
	if got := s.post(m.Gateways[0].URL+"/v1/sql", s.token("acme"), body); !strings.Contains(got, `"rows":[[30]]`) {
		t.Errorf("with a token: %s", got)
	}
	forged := makeToken(t, filepath.Join(t.TempDir(), "other"), "acme", "--table", "*")
	for _, token := range []string{"", forged, s.token("acme", "--valid-for=-1s"), s.token("acme", "--token-audience=mail")} {
		if got := s.post(m.Gateways[0].URL+"/v1/sql", token, body, reader); !strings.HasPrefix(got, "401") {
			t.Errorf("over HTTP: %s", got)
		}
		if _, err := pgx.Connect(t.Context(), s.url(token)); !strings.Contains(fmt.Sprint(err), "28P01") {
			t.Errorf("as a password: %v", err)
		}
	}
	if _, err := pgx.Connect(t.Context(), strings.Replace(s.url(s.token("acme")), "verify-full", "disable", 1)); !strings.Contains(fmt.Sprint(err), "needs TLS") {
		t.Errorf("in the clear: %v", err)
	}
	for _, path := range []string{"/v1/query", "/v1/route"} {
		if got := s.post(m.Routers[0].URL+path, "", `{"table":"events"}`, reader); !strings.Contains(got, "only from the SQL gateway") {
			t.Errorf("the router's %s: %s", path, got)
		}
	}
}

func TestBeyondLoopbackAGatewayNeedsTLSAndTokens(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	makeToken(t, dir+"/key", "first", "--table", "*")
	testkit.Check(netx.WriteTrialCerts(dir, nil, time.Hour))
	for _, port := range []string{"--listen", "--postgres-listen"} {
		for _, half := range []string{"--tls-dir=" + dir + "/node", "--token-keys=" + dir + "/key.pub"} {
			out, err := exec.CommandContext(t.Context(), clustertest.SQLBinary(t), "gateway", "--name=g", "--identity=i", "--dir="+t.TempDir(),
				"--stores="+testkit.Address(t), "--router-listen=127.0.0.1:0", "--listen=127.0.0.1:0", port+"=0.0.0.0:0", half).CombinedOutput()
			if err == nil || !strings.Contains(string(out), "without TLS and tokens") {
				t.Errorf("%s with %s: %v\n%s", port, half, err, out)
			}
		}
	}
}
