package sql

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestRepeatableReadsAndNamedVersionsSeeNoLaterFile(t *testing.T) {
	t.Parallel()
	s := sceneOn(t, cluster.Options{Routers: 2}, "--time", "events=ts")
	s.writeEvents()
	s.write("plans/1.parquet", "SELECT 'acme' AS tenant")
	s.sync()
	const count, joined = "SELECT count(*) FROM events", "SELECT count(*) FROM events JOIN plans USING (tenant)"
	url := fmt.Sprint(s.postgres(), "&tidemark.min_version=", s.head())
	repeatable, committed := connect(t, url), connect(t, url)
	expect(t, repeatable, "[]", "BEGIN ISOLATION LEVEL REPEATABLE READ, READ ONLY")
	expect(t, repeatable, "[[60]]", count)
	const clock = "SELECT epoch_us(now())"
	began := expect(t, repeatable, "[[", clock)
	expect(t, committed, "[]", "BEGIN")
	expect(t, committed, "[[60]]", count)
	version := testkit.Must(strconv.ParseUint(repeatable.PgConn().ParameterStatus("tidemark.version"), 10, 64))

	s.write("events/tenant=acme/1.parquet", "SELECT TIMESTAMP '2024-03-01' AS ts, 1 AS added")
	s.write("plans/1.parquet", "SELECT 'nobody' AS tenant")
	s.sync()
	expect(t, committed, "[]", fmt.Sprint("SET tidemark.min_version = ", s.head()))
	expect(t, committed, "[[51]]", count)
	expect(t, repeatable, "[]", "RESET ALL")
	expect(t, repeatable, "[[60]]", count)
	expect(t, repeatable, "[[30]]", joined)
	expect(t, repeatable, began, clock) // Or else rows would leave a range such as the last hour.
	expect(t, repeatable, "42000", "SELECT added FROM events")
	expect(t, repeatable, "[]", "ROLLBACK")
	if expect(t, repeatable, "[[", clock) == began {
		t.Error("now() stands still after the transaction")
	}
	expect(t, repeatable, "[[51]]", count)

	for _, gateway := range s.cluster.Manifest().Gateways {
		for _, c := range []struct {
			version any
			least   uint64
			want    string
		}{{version, 0, "[[30]] true "}, {"current", s.head(), "[[0]] true "}, {nil, s.head(), "[[0]] false "}, {version, s.head(), "[] false rejected"}} {
			r := testkit.Must(post(gateway.URL, map[string]any{"sql": joined, "version": c.version, "min_version": c.least}))
			if got := fmt.Sprintf("%v %t %s", r.Rows, r.Named, r.Reason); got != c.want {
				t.Errorf("%+v: got %s %s", c, got, r.Error)
			}
		}
	}
}

func TestARepeatableReadRefusesAStream(t *testing.T) {
	f := newFeed(t)
	conn := connect(t, fmt.Sprint(f.postgres(), "&default_transaction_isolation=serializable&tidemark.min_version=", f.head()))
	clustertest.Eventually(t, clustertest.Patience, func() error { // Until its replicas are online, it is refused as incomplete.
		if got := show(conn, "SELECT count(*) FROM live"); !strings.HasPrefix(got, "0A000") || !strings.Contains(got, `"reason":"growing"`) {
			return errors.New(got)
		}
		return nil
	})
}

func TestATransactionWhoseLeaseHasEndedIsToldToBeginAgain(t *testing.T) {
	t.Parallel()
	s := sceneOn(t, cluster.Options{StoreFlags: []string{"--grace=500ms", "--version-lease-bytes=1"}})
	s.write("t/1.parquet", "SELECT 1 AS n")
	s.write("other/1.parquet", "SELECT 3 AS n")
	s.sync()
	conn := connect(t, fmt.Sprint(s.postgres(), "&tidemark.min_version=", s.head()))
	expect(t, conn, "[]", "BEGIN ISOLATION LEVEL REPEATABLE READ")
	expect(t, conn, "[[1]]", "SELECT n FROM t")
	version := testkit.Must(strconv.ParseUint(conn.PgConn().ParameterStatus("tidemark.version"), 10, 64))
	s.write("t/1.parquet", "SELECT 2 AS n")
	s.sync()
	read := func(table string) reply {
		return testkit.Must(post(s.cluster.Manifest().Gateways[0].URL, map[string]any{"sql": "SELECT n FROM " + table, "version": version}))
	}
	clustertest.Eventually(t, clustertest.Patience, func() error {
		r := read("t")
		if r.Status != "refused" && fmt.Sprint(r.Rows) != "[[1]]" {
			t.Fatalf("got %+v", r)
		}
		if r.Reason != "version_gone" || !strings.Contains(r.Error, "--version-lease-bytes") {
			return fmt.Errorf("got %+v", r)
		}
		return nil
	})
	if r := read("other"); fmt.Sprint(r.Rows) != "[[3]]" {
		t.Errorf("the table that kept nothing: %+v", r)
	}
	expect(t, conn, "40001", "SELECT n FROM t")
}
