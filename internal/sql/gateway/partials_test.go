package gateway_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"

	"github.com/tidemark/tidemark/dataserver"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/sql/gateway"
	"github.com/tidemark/tidemark/internal/sql/order"
	"github.com/tidemark/tidemark/internal/sql/server"
	"github.com/tidemark/tidemark/internal/sql/sqltest"
	"github.com/tidemark/tidemark/internal/sql/tenant"
	"github.com/tidemark/tidemark/internal/testkit"
)

// partialsRig has "readings" on one server, so that floats are always added in the same order. Two of its files have no row without a time.
func partialsRig(t *testing.T, noPartials bool) *rig {
	r := newSerialRig(t)
	cfg := dataserver.Config{
		Name: "d", Identity: r.cluster.Identity(), Stores: cluster.URLs(r.cluster.Manifest().Stores),
		Dir: filepath.Join(r.dir, "d"), Listen: "127.0.0.1:0", Workers: 4, Logger: slog.New(slog.DiscardHandler),
	}
	r.start(func(ctx context.Context) error {
		return server.Run(ctx, server.Config{Config: cfg, Memory: 1 << 30, NoPartials: noPartials})
	})
	clustertest.Eventually(t, clustertest.Patience, func() error {
		state, err := r.cluster.Store().Cluster(t.Context())
		if err == nil && len(state.Servers) <= len(servers) {
			return errors.New("the server has yet to register")
		}
		return err
	})
	r.exec("CREATE TABLE readings AS SELECT * REPLACE (level / 7 AS level) FROM (" + sqltest.Readings(*scanSeed, 14_000) + ")")
	r.exec("CREATE TABLE sites AS " + sqltest.Sites)
	r.apply(r.put("readings", "early", "FROM readings WHERE id < 5000 AND ts IS NOT NULL", "d"), r.put("readings", "late", "FROM readings WHERE id >= 9000 AND ts IS NOT NULL", "d"),
		r.put("readings", "between", "FROM readings WHERE id BETWEEN 5000 AND 8999", "d"), r.describe("readings", ""), r.put("sites", "all", "FROM sites", "d"), r.describe("sites", ""))
	return r
}

// Each statement comes again in other dialects and zones, with other filters, and after each change. So a key that lacks something gives another's answer.
func TestPartialResultsChangeNoBitOfAnAnswer(t *testing.T) {
	t.Parallel()
	with, without := partialsRig(t, false), partialsRig(t, true)
	random, compared := rand.New(rand.NewPCG(*scanSeed, 9)), 0
	queries := []sqltest.Query{ // These go by the zone, and have so few groups that their partials are kept.
		{SQL: "SELECT seen::DATE, count(*) FROM readings WHERE tiny = 3 GROUP BY 1"}, {SQL: "SELECT epoch(max(ts::TIMESTAMPTZ)) FROM readings"},
	}
	for i, from := range []string{"01", "26", "27", "29"} {
		where := fmt.Sprintf("WHERE ts >= '2024-02-%s' AND site <> %d", from, i/2)
		queries = append(queries, sqltest.Query{SQL: "SELECT date_trunc('day', seen), sum(level), sum(price), max(tiny) FROM readings " + where + " GROUP BY 1"})
	}
	for range *scanFamilies / 20 {
		queries = append(queries, sqltest.NarrowFamily(random, 3)...)
	}
	filtered := func(sites ...string) *tenant.Grant {
		return &tenant.Grant{Tables: map[string]order.Filter{"readings": {"site": sites, "ok": {"true"}}, "sites": nil}}
	}
	ask := func(r *rig, s gateway.Statement) (answer sqltest.Answer, scanned bool) {
		s.MinVersion = r.version
		a := r.gateway.Ask(t.Context(), s)
		if a.Scanned {
			answer = testkit.Must(answerOf(a))
			slices.SortFunc(answer.Rows, slices.Compare)
		}
		return answer, a.Scanned
	}
	for step, change := range []func(*rig){
		func(*rig) {},
		func(r *rig) {
			r.apply(r.put("readings", "early", "SELECT * EXCLUDE (byte) REPLACE (level + 0.1 AS level, 4 - site AS site) FROM readings WHERE id < 5000 AND ts IS NOT NULL", "d"),
				r.put("sites", "all", "FROM sites WHERE rank > 1", "d"))
		},
		func(r *rig) {
			r.exec("ALTER TABLE readings ALTER price TYPE DECIMAL(12, 4)")
			r.exec("ALTER TABLE readings ALTER tiny TYPE DOUBLE")
			r.apply(r.describe("readings", ""))
		},
	} {
		change(with)
		change(without)
		for _, q := range queries {
			for _, s := range []gateway.Statement{
				{Zone: q.Zone, Grant: tenant.Everything()},
				{Zone: "Asia/Kolkata", Grant: tenant.Everything()},
				{Zone: "America/Lima", Grant: tenant.Everything()},
				{Zone: q.Zone, Grant: tenant.Everything(), Settings: map[string]string{gateway.DialectSetting: "postgresql"}},
				{Zone: q.Zone, Grant: filtered("1", "4")},
				{Zone: q.Zone, Grant: filtered("2")},
			} {
				s.SQL = q.SQL
				want, scanned := ask(without, s)
				if !scanned {
					break
				}
				for range 2 {
					if got, scanned := ask(with, s); scanned {
						if compared++; fmt.Sprintf("%q", got.Rows) != fmt.Sprintf("%q", want.Rows) {
							t.Fatalf("after change %d, %+v\ngot  %.500q\nwant %.500q", step, s, fmt.Sprint(got.Rows), fmt.Sprint(want.Rows))
						}
					}
				}
			}
		}
	}
	if t.Log(compared); compared < 5*len(queries) {
		t.Errorf("only %d were compared", compared)
	}
}
