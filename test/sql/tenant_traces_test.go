package sql

import (
	"crypto/tls"
	"fmt"
	"net/http"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/netx"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestNoTenantsRowsLeaveATraceForOthers(t *testing.T) {
	t.Parallel()
	s := &tenants{key: filepath.Join(t.TempDir(), "key")}
	acme := makeToken(t, s.key, "acme", "--table", "events:tenant=acme")
	s.scene = sceneOn(t, cluster.Options{TLS: true, RouterFlags: []string{"--token-keys=" + s.key + ".pub"}}, "--key", "events=tenant")
	s.reader = netx.FilesIn(filepath.Join(s.cluster.Manifest().Certs, "reader"))
	for _, file := range []string{"acme/1", "zeta/1", "zeta/2"} {
		s.write("events/tenant="+file+".parquet", "SELECT 'secret' AS card")
	}
	s.sync()
	m, head := s.cluster.Manifest(), s.head()
	ask := func(sql string) string {
		reply := s.post(m.Gateways[0].URL+"/v1/sql", acme, fmt.Sprintf(`{"sql":%q,"min_version":%d}`, sql, head))
		return regexp.MustCompile(`"(version|age_ms)":\d+|"request_id":"\w+"`).ReplaceAllString(reply, "")
	}

	t.Run("a key tells nothing of another tenant's folder", func(t *testing.T) {
		for _, condition := range []string{"tenant = '%s'", "tenant IN ('acme', '%s')"} {
			sql := "SELECT count(*) FROM events WHERE " + condition
			other, none := ask(fmt.Sprintf(sql, "zeta")), ask(fmt.Sprintf(sql, "nobody"))
			if other != none || !strings.Contains(other, `"complete"`) {
				t.Errorf("%s: for a tenant\n%sand for no tenant\n%s", condition, other, none)
			}
		}
	})
	t.Run("a reader sees no value that an error quoted", func(t *testing.T) {
		if got := ask("SELECT sum(card::BIGINT) FROM events"); !strings.Contains(got, "secret") {
			t.Fatalf("the tenant's own error is %s", got)
		}
		reader := testkit.Must(tls.LoadX509KeyPair(s.reader.Cert, s.reader.Key))
		got := s.request(http.MethodGet, m.Routers[0].URL+"/v1/incomplete", "", "", reader)
		if strings.Contains(got, "secret") || !strings.Contains(got, `"reason":"rejected"`) {
			t.Errorf("a reader gets %s", got)
		}
	})
}
