package sql

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/netx"
)

func TestATenantsVersionKeepsItsColumnsAndRowsThroughARestartOfEverything(t *testing.T) {
	t.Parallel()
	s := &tenants{key: filepath.Join(t.TempDir(), "key")}
	token := makeToken(t, s.key, "acme", "--table", "*:tenant=acme")
	s.scene = sceneOn(t, cluster.Options{TLS: true, RouterFlags: []string{"--token-keys=" + s.key + ".pub"}},
		"--time", "events=ts", "--key", "events=tenant", "--bounds", "events=n")
	s.reader = netx.FilesIn(filepath.Join(s.cluster.Manifest().Certs, "reader"))
	publish := func(columns string) {
		for day, tenant := range []string{"acme", "acme", "acme", "acme", "acme", "zeta"} {
			s.write(fmt.Sprintf("events/tenant=%s/%d.parquet", tenant, day), fmt.Sprintf("SELECT %s FROM (SELECT %d AS d)", columns, day))
		}
		s.sync()
	}
	publish("TIMESTAMP '2024-03-01' + INTERVAL (d) DAY AS ts, d AS n, 1 AS dropped")
	conn := connect(t, fmt.Sprint(s.url(token), "&default_transaction_isolation=serializable&tidemark.min_version=", s.head()))
	expect(t, conn, "[[5]]", "SELECT count(*) FROM events")
	version := conn.PgConn().ParameterStatus("tidemark.version")

	publish("TIMESTAMP '2024-03-01' - INTERVAL (d) DAY AS ts, (100.5 + d)::DOUBLE AS n")
	for _, role := range []cluster.Role{cluster.Store, cluster.Server, cluster.Router} {
		for _, node := range s.cluster.Nodes(role) {
			node.Kill()
			clustertest.Must(t, node.Start())
		}
	}
	clustertest.Settle(t, s.cluster)
	for sql, want := range map[string]string{
		"SELECT count(*), max(n), max(dropped) FROM events": "[[5,4,1]]",
		"SELECT count(*) FROM events WHERE n = 2":           "[[1]]",
		"SELECT n FROM events ORDER BY ts DESC LIMIT 1":     "[[4]]",
		"SELECT count(*) FROM events WHERE tenant = 'zeta'": "[[0]]",
	} {
		clustertest.Eventually(t, clustertest.Patience, func() error { // Until the servers are back, it is refused.
			got := s.post(s.cluster.Manifest().Gateways[0].URL+"/v1/sql", token, fmt.Sprintf(`{"sql":%q,"version":%s}`, sql, version))
			if !strings.HasPrefix(got, "200") {
				return errors.New(got)
			}
			if !strings.Contains(got, `"rows":`+want) {
				t.Errorf("%s gave %s, want %s", sql, got, want)
			}
			return nil
		})
	}
}
