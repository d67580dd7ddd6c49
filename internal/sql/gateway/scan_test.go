package gateway_test

import (
	"errors"
	"flag"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/sql/gateway"
	"github.com/tidemark/tidemark/internal/sql/narrow"
	"github.com/tidemark/tidemark/internal/sql/order"
	"github.com/tidemark/tidemark/internal/sql/sqltest"
	"github.com/tidemark/tidemark/internal/sql/tenant"
	"github.com/tidemark/tidemark/internal/testkit"
)

var (
	scanSeed     = flag.Uint64("scan-seed", 8, "of the statements that are asked of both the scan and DuckDB")
	scanFamilies = flag.Int("scan-families", 40, "pairs of those")
)

func (r *rig) exec(sql string) { testkit.Check(r.conn.Exec(r.t.Context(), sql)) }

func readingsRig(t *testing.T) *rig {
	r := newRig(t)
	r.exec("CREATE TABLE readings AS " + sqltest.Readings(1, 3000))
	r.exec("CREATE TABLE sites AS " + sqltest.Sites)
	r.apply(r.put("readings", "first", "FROM readings WHERE id < 1100", "a", "b"), r.put("readings", "rest", "FROM readings WHERE id >= 1100", "c"),
		r.put("readings", "empty", "FROM readings WHERE false", "c"), r.describe("readings", ""),
		r.put("sites", "all", "FROM sites", "a"), r.describe("sites", ""))
	return r
}

// expect asks a statement with a grant. One DuckDB must give the same for plain.
func (r *rig) expect(scanned bool, grant *tenant.Grant, sql, plain string) {
	r.t.Helper()
	a := r.gateway.Ask(r.t.Context(), gateway.Statement{SQL: sql, MinVersion: r.version, Grant: grant})
	got, err := answerOf(a)
	if err == nil {
		err = sqltest.Compare(got, testkit.Must(sqltest.Plain(r.t.Context(), r.whole, sqltest.Query{SQL: plain})), false)
	}
	if err != nil || a.Scanned != scanned {
		r.t.Errorf("%s\nscanned: %v, error: %v", plain, a.Scanned, err)
	}
}

func TestGeneratedStatementsAreScannedFromParquetFilesAsOneDuckDBAnswersThem(t *testing.T) {
	r, random, scanned := readingsRig(t), rand.New(rand.NewPCG(7, 7)), 0
	for range 40 {
		for _, q := range sqltest.NarrowFamily(random, 3) {
			a := r.gateway.Ask(t.Context(), gateway.Statement{SQL: q.SQL, Zone: q.Zone, MinVersion: r.version, Grant: tenant.Everything()})
			if !a.Scanned {
				continue
			}
			scanned++
			if err := sqltest.Compare(testkit.Must(answerOf(a)), testkit.Must(sqltest.Plain(t.Context(), r.whole, q)), q.Ordered); err != nil {
				t.Errorf("%s\n%v", q.SQL, err)
			}
		}
	}
	if scanned < 50 {
		t.Errorf("the scan took only %d", scanned)
	}
	if _, reply := r.post(`{"sql":"SELECT count(*) FROM readings WHERE id < $1","parameters":[7]}`); !strings.Contains(reply, `"scanned":true`) || !strings.Contains(reply, "[[7]]") {
		t.Error(reply)
	}
}

func TestAShapeThatOneClientTaughtShowsAnotherOnlyItsOwnRows(t *testing.T) {
	r := readingsRig(t)
	const sql = "SELECT batch, count(*), sum(price) FROM readings WHERE (id > 5 OR id < 3) GROUP BY 1"
	r.expect(true, tenant.Everything(), sql, sql)
	for rows, filter := range map[string]order.Filter{
		"site = 1":                           {"SITE": {"1", "02", "+3", "4.0", "", "x"}},
		"page IN ('', 'it''s') AND ok":       {"page": {"", "it's"}, "ok": {"true", "FALSE", "0"}},
		"huge = 18446744073709551615":        {"huge": {"18446744073709551615", "-3"}},
		"tiny IN (-1, -2) AND NOT ok":        {"tiny": {"-1", "-2", "255"}, "ok": {"false"}},
		"big = 9223372036854775808::HUGEINT": {"big": {"9223372036854775808"}},
	} {
		r.expect(true, &tenant.Grant{Tables: map[string]order.Filter{"readings": filter}}, sql, strings.Replace(sql, "WHERE", "WHERE "+rows+" AND", 1))
	}
	for _, tables := range []map[string]order.Filter{{"events": nil}, {"readings": {"absent": {"1"}}}} {
		a := r.gateway.Ask(t.Context(), gateway.Statement{SQL: sql, Grant: &tenant.Grant{Tables: tables}})
		if a.Refusal == nil || a.Refusal.Reason != gateway.UnknownTable {
			t.Errorf("%v got %+v", tables, a)
		}
	}
}

func TestAShapeFollowsChangesToItsTablesColumns(t *testing.T) {
	r := readingsRig(t)
	const sql = "SELECT site AS extra, sum(price), max(price), count(*) FROM readings WHERE site = '1' GROUP BY site, extra"
	r.expect(true, tenant.Everything(), sql, sql)
	for _, step := range []struct {
		change  string
		scanned bool
	}{
		{"ALTER price TYPE DECIMAL(12, 4)", true}, {"ALTER price TYPE DECIMAL(30, 4)", false}, {"ALTER price TYPE DOUBLE", true},
		{"ALTER site TYPE VARCHAR", true}, {"ADD extra INTEGER", true},
	} {
		r.exec("ALTER TABLE readings " + step.change)
		r.apply(r.describe("readings", ""))
		r.expect(step.scanned, tenant.Everything(), sql, sql)
	}
	r.exec("INSERT INTO readings (site, extra) VALUES ('1', 5)")
	r.apply(r.put("readings", "new", "FROM readings WHERE extra = 5", "c"))
	r.expect(true, tenant.Everything(), sql, sql)

	r.exec("ALTER TABLE readings ALTER price TYPE INTEGER")
	r.apply(r.describe("readings", ""))
	if _, err := r.ask(sqltest.Query{SQL: sql}); err == nil || !strings.Contains(err.Error(), "INTEGER would change") {
		t.Errorf("a type that loses digits got %v", err)
	}
}

func TestDuckDBAnswersForAllServersIfOneDeclines(t *testing.T) {
	r := readingsRig(t)
	const sql = "SELECT max(ts), count(*) FROM readings"
	r.expect(true, tenant.Everything(), sql, sql)
	r.exec("INSERT INTO readings (ts) VALUES ('infinity')")
	r.apply(r.put("readings", "new", "FROM readings WHERE id IS NULL", "b"))
	r.expect(false, tenant.Everything(), sql, sql)
}

// One file lacks some columns and has others in narrower types, and every other family has a token's filter.
func TestBothDialectsGetFromTheScanWhatTheyGetFromDuckDB(t *testing.T) {
	r, random, scanned := readingsRig(t), rand.New(rand.NewPCG(*scanSeed, 8)), 0
	r.apply(r.put("readings", "older", `SELECT * EXCLUDE (name, byte, seen, level) REPLACE (id::SMALLINT + 3000::SMALLINT AS id, site::TINYINT AS site, tiny AS big,
		price::DECIMAL(5, 2) AS price, ts::DATE AS ts) FROM readings WHERE id < 300`, "b"))
	filtered := &tenant.Grant{Tables: map[string]order.Filter{"readings": {"site": {"1", "4"}}, "sites": {"region": {"north", ""}}}}
	for family := range *scanFamilies {
		grant := []*tenant.Grant{tenant.Everything(), filtered}[family%2]
		settings := map[string]string{gateway.DialectSetting: []string{"postgresql", "postgresql", "duckdb"}[family%3]}
		for _, q := range sqltest.NarrowFamily(random, 2) {
			s := gateway.Statement{SQL: q.SQL, Zone: q.Zone, MinVersion: r.version, Grant: grant, Settings: settings}
			a := r.gateway.Ask(t.Context(), s)
			if !a.Scanned {
				continue
			}
			scanned++
			s.SQL += strings.Repeat(" ", narrow.MostBytes) // The scan tries none so long.
			other := r.gateway.Ask(t.Context(), s)
			want, err := answerOf(other)
			if err == nil {
				err = sqltest.Compare(testkit.Must(answerOf(a)), want, q.Ordered)
			}
			if err != nil || other.Scanned {
				t.Errorf("%s\nin %v and zone %q: %v", q.SQL, settings, q.Zone, err)
			}
		}
	}
	if t.Log(scanned); scanned < *scanFamilies/2 {
		t.Errorf("the scan took only %d", scanned)
	}
}

func TestAJoinIsScannedWithEachTablesFilterAndAFormulaWithNone(t *testing.T) {
	r := readingsRig(t)
	const join = "SELECT region, count(DISTINCT name), median(id) FROM readings JOIN sites USING (site) WHERE true GROUP BY 1"
	r.expect(true, tenant.Everything(), join, join)
	grant := &tenant.Grant{Tables: map[string]order.Filter{"readings": {"ok": {"true"}}, "sites": {"path": {"/a", "3"}}}}
	r.expect(true, grant, join, strings.Replace(join, "true", "ok AND path IN ('/a', '3')", 1))
	if a := r.gateway.Ask(t.Context(), gateway.Statement{SQL: join, Grant: &tenant.Grant{Tables: map[string]order.Filter{"readings": nil}}}); a.Refusal == nil || a.Refusal.Reason != gateway.UnknownTable {
		t.Errorf("a token that lacks the joined table got %+v", a)
	}

	const formula = "SELECT lower(page), count(*) FROM readings WHERE true GROUP BY 1"
	r.expect(true, tenant.Everything(), formula, formula)
	r.expect(false, grant, formula, strings.Replace(formula, "true", "ok", 1))
}

func TestAVariantIsScannedOnceItComesAgain(t *testing.T) {
	r := readingsRig(t)
	const first, second = "SELECT count(*) FROM readings WHERE id % 7 = 1", "SELECT count(*) FROM readings WHERE id % 5 = 1"
	r.expect(true, tenant.Everything(), first, first)
	r.expect(false, tenant.Everything(), second, second)
	r.expect(true, tenant.Everything(), second, second)
	r.expect(true, tenant.Everything(), first, first)
}

func TestAShapeKeepsNothingOfTheSessionThatTaughtIt(t *testing.T) {
	r := readingsRig(t)
	for _, value := range []string{"current_user", "current_user()", "current_setting('application_name')"} {
		for _, sql := range []string{"SELECT " + value + " AS v, count(*) FROM readings", "SELECT max(coalesce(nullif(name, name), " + value + ")) FROM readings"} {
			for _, name := range []string{"ann", "bob"} {
				grant := *tenant.Everything()
				grant.Client = name
				settings := map[string]string{gateway.DialectSetting: "duckdb", "application_name": name}
				got, err := answerOf(r.gateway.Ask(t.Context(), gateway.Statement{SQL: sql, MinVersion: r.version, Grant: &grant, Settings: settings}))
				if err != nil || got.Rows[0][0] != name {
					t.Errorf("%s\ngave %s %v, %v", sql, name, got.Rows, err)
				}
			}
		}
	}
}

func TestAColdServerLeavesAScanToAWarmReplicaOrElseToDuckDB(t *testing.T) {
	r := newRig(t)
	r.exec("CREATE TABLE large AS SELECT range % 9 AS n FROM range(140000)") // A statement does not wait for so many.
	put := r.put("large", "all", "FROM large", "a")
	r.apply(put, r.describe("large", ""))
	const sql = "SELECT sum(n) FROM large"
	r.expect(false, tenant.Everything(), sql, sql)
	clustertest.Eventually(t, clustertest.Patience, func() error {
		if !r.gateway.Ask(t.Context(), gateway.Statement{SQL: sql, Grant: tenant.Everything()}).Scanned {
			return errors.New("the column is not decoded")
		}
		return nil
	})
	// A load decodes only what its own server has been asked for, so b is cold. The router prefers it, since it alone has both segments.
	put.Replicas = []string{"a", "b"}
	r.exec("INSERT INTO large VALUES (100)")
	r.apply(put, r.put("large", "small", "FROM large WHERE n = 100", "b", "c"))
	for range 5 {
		r.expect(true, tenant.Everything(), sql, sql)
	}
}
