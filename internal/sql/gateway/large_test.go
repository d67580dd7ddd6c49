package gateway_test

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/sql/gateway"
	"github.com/tidemark/tidemark/internal/sql/order"
	"github.com/tidemark/tidemark/internal/sql/sqltest"
	"github.com/tidemark/tidemark/internal/sql/tenant"
	"github.com/tidemark/tidemark/internal/testkit"
)

// watcher shows a test each request to the router, before it is sent.
type watcher struct {
	http.RoundTripper
	checks http.RoundTripper // for the gateway's own checks of health, which come at any time
	mu     sync.Mutex
	bodies []string
	before func(body string)
}

func (t *watcher) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.GetBody == nil {
		return t.checks.RoundTrip(r)
	}
	body := string(testkit.Must(io.ReadAll(testkit.Must(r.GetBody()))))
	t.mu.Lock()
	if t.bodies = append(t.bodies, body); t.before != nil {
		t.before(body)
	}
	t.mu.Unlock()
	return t.RoundTripper.RoundTrip(r)
}

// take counts the requests since its last call that have some text.
func (t *watcher) take(text string) int {
	defer func() { t.bodies = nil }()
	return len(slices.DeleteFunc(t.bodies, func(body string) bool { return !strings.Contains(body, text) }))
}

// These are in the request for a round's candidates, and in one with a sieve.
const candidatesMark, sieveMark = `hash\" IN (`, "get_bit("

// largeRig has "hits", in which a few of many users have most rows, and "users". No server has all of either.
func largeRig(t *testing.T) (*rig, *watcher) {
	t.Parallel()
	r := newSerialRig(t, func(cfg *gateway.Config) { cfg.NoScan = true })
	r.gateway.TakeAllAsLarge()
	r.exec("CREATE TABLE hits AS SELECT range AS id, floor(pow(hash(range) % 1000 / 1000, 5) * 400)::INTEGER AS who, 't' || range % 2 AS tenant FROM range(3000)")
	r.exec("CREATE TABLE users AS SELECT range AS who, range % 20 AS region, 't' || range % 2 AS tenant FROM range(400)")
	var ops []client.Op
	for i := range 3 {
		for _, table := range []string{"hits", "users"} {
			ops = append(ops, r.put(table, fmt.Sprint(i), fmt.Sprintf("FROM %s WHERE rowid %% 3 = %d", table, i), servers[i], servers[(i+1)%3]))
		}
	}
	r.apply(append(ops, r.describe("hits", ""), r.describe("users", ""))...)
	toRouter := r.gateway.ToRouter()
	sent := &watcher{RoundTripper: toRouter.Transport, checks: toRouter.Transport}
	toRouter.Transport = sent
	return r, sent
}

const (
	topUsers   = "SELECT who, count(*) AS n, count(DISTINCT id // 9), max(id) FROM hits GROUP BY who ORDER BY n DESC, who LIMIT 2"
	fewRegions = "SELECT region, count(*), sum(id) FROM hits JOIN users USING (who) WHERE region < 2 GROUP BY 1"
)

func (r *rig) checkAs(s gateway.Statement, plain string) {
	r.t.Helper()
	got, err := answerOf(r.gateway.Ask(r.t.Context(), s))
	want := testkit.Must(sqltest.Plain(r.t.Context(), r.whole, sqltest.Query{SQL: plain}))
	if got.Columns = want.Columns; err == nil { // A dialect has its own names and types.
		err = sqltest.Compare(got, want, false)
	}
	if err != nil {
		r.t.Errorf("%s\n%v", s.SQL, err)
	}
}

func TestLargeStatementsAnswerAsOneDuckDBDoesWhetherOrNotTheirPartsFit(t *testing.T) {
	r, sent := largeRig(t)
	random := rand.New(rand.NewPCG(11, 11))
	for _, way := range []http.RoundTripper{sent.RoundTripper, onlyStreams{sent.RoundTripper}} {
		sent.RoundTripper = way
		for _, settings := range []map[string]string{nil, inPostgreSQL} {
			for sql, mark := range map[string]string{topUsers: candidatesMark, fewRegions: sieveMark} {
				if r.checkAs(r.statement(settings, sql), sql); sent.take(mark) == 0 {
					t.Errorf("with %v, no request for %s has %s", settings, sql, mark)
				}
			}
		}
		for compared := 0; compared < 10; {
			q := sqltest.Generate(random)
			q.SQL = "FROM (" + q.SQL + ") LIMIT 100000000" // Otherwise the answer itself might be streamed.
			if want, err := sqltest.Plain(t.Context(), r.whole, q); err == nil {
				q.Ordered = false
				r.compare(q, want)
				compared++
			}
		}
	}
	// The larger table goes first if only it has a condition.
	sent.take("")
	if r.check("SELECT sum(region) FROM users JOIN hits USING (who) WHERE id < 9"); !strings.Contains(sent.bodies[len(sent.bodies)-1], `"table":"users"`) || sent.take(sieveMark) == 0 {
		t.Error("the users were not sieved by their few hits")
	}
	if a := r.gateway.Ask(t.Context(), r.statement(nil, topUsers)); a.Segments != 3 {
		t.Errorf("rounds on three segments count %d, with %v", a.Segments, a.Refusal)
	}
}

func TestRoundsKeepToOneVersionWhileFilesChangeAndAServerStops(t *testing.T) {
	r, sent := largeRig(t)
	for i, c := range []struct {
		sql, mark string
		between   func()
	}{
		{topUsers, candidatesMark, func() { r.apply(r.put("hits", "0", "FROM hits WHERE rowid % 3 = 0 AND who > 0", "b", "c")) }},
		{fewRegions, sieveMark, func() { r.apply(r.put("hits", "1", "FROM hits WHERE rowid % 3 = 1 AND who > 0", "b", "c")) }},
		{topUsers, candidatesMark, r.stop["c"]},
	} {
		want, version, happened := testkit.Must(sqltest.Plain(t.Context(), r.whole, sqltest.Query{SQL: c.sql})), r.version, false
		sent.before = func(body string) {
			if strings.Contains(body, c.mark) && !happened {
				happened = true
				c.between()
			}
		}
		a := r.gateway.Ask(t.Context(), r.statement(nil, c.sql))
		got, err := answerOf(a)
		if err == nil {
			err = sqltest.Compare(got, want, false)
		}
		if err != nil || !happened || i < 2 && a.View.Snapshot.Version() >= r.version {
			t.Fatalf("step %d, from version %d to %d, answered on %d (between rounds: %t): %v", i, version, r.version, a.View.Snapshot.Version(), happened, err)
		}
		if i < 2 {
			r.exec(fmt.Sprintf("DELETE FROM hits WHERE id %% 3 = %d AND who = 0", i))
		}
	}
}

func TestNoRoundOrSieveDependsOnARowThatATokenHides(t *testing.T) {
	r, sent := largeRig(t)
	sent.RoundTripper = onlyStreams{sent.RoundTripper} // Such a token gets rounds only once a part has been too large.
	own := order.Filter{"tenant": {"t1"}}
	const visible = "WITH %[1]s AS (FROM main.%[1]s WHERE tenant = 't1') "
	requests := func() (texts []string) {
		for _, c := range []struct{ sql, filtered, mark string }{{topUsers, "hits", candidatesMark}, {fewRegions, "users", sieveMark}} {
			s := r.statement(nil, c.sql)
			s.Grant = &tenant.Grant{Client: "a", Tables: map[string]order.Filter{c.filtered: own, "*": {}}}
			r.checkAs(s, fmt.Sprintf(visible, c.filtered)+c.sql)
			at := slices.IndexFunc(sent.bodies, func(body string) bool { return strings.Contains(body, c.mark) })
			if at < 0 {
				t.Fatalf("no request for %s has %s", c.sql, c.mark)
			}
			_, text, _ := strings.Cut(sent.bodies[at], c.mark)
			text, _, _ = strings.Cut(text, ",")
			texts, sent.bodies = append(texts, text), nil
		}
		return texts
	}
	before := requests()
	const hiddenHits, hiddenUsers = "SELECT range AS id, 77 AS who, 't0' AS tenant FROM range(5000)", "SELECT range AS who, 0::BIGINT AS region, 't0' AS tenant FROM range(100, 300)"
	r.exec("INSERT INTO hits " + hiddenHits)
	r.exec("INSERT INTO users " + hiddenUsers)
	r.apply(r.put("hits", "hidden", hiddenHits, "a", "b"), r.put("users", "hidden", hiddenUsers, "a", "b"))
	if after := requests(); !slices.Equal(before, after) {
		t.Errorf("hidden rows changed the first candidate or the sieve from %q to %q", before, after)
	}
}

func TestAHybridTablesRoundsAndPouredRowsAreThoseOfOnePlainPart(t *testing.T) {
	r := hybridRig(t)
	statements := []string{
		"SELECT visitor, count(*) AS n FROM visits GROUP BY 1 ORDER BY n DESC, 1 LIMIT 2",
		"SELECT count(*), sum(a.ms) FROM visits a JOIN events b USING (id) WHERE b.ms < 50",
	}
	var plain []sqltest.Answer
	for _, sql := range statements {
		plain = append(plain, testkit.Must(r.ask(sqltest.Query{SQL: sql})))
	}
	r.gateway.TakeAllAsLarge()
	toRouter := r.gateway.ToRouter()
	toRouter.Transport = onlyStreams{toRouter.Transport}
	for i, sql := range statements {
		r.compare(sqltest.Query{SQL: sql}, plain[i])
	}
}

// breaksOff ends one stream as a router does when a server fails in the middle of a long result.
type breaksOff struct {
	http.RoundTripper
	once sync.Once
}

func (b *breaksOff) RoundTrip(r *http.Request) (*http.Response, error) {
	response, err := b.RoundTripper.RoundTrip(r)
	if err == nil && response.StatusCode == http.StatusOK {
		b.once.Do(func() {
			defer response.Body.Close()
			results, _, _ := strings.Cut(string(testkit.Must(io.ReadAll(response.Body))), "\n]")
			response = &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(results + "\n!" + `{"status":"refused","reason":"incomplete"}`))}
		})
	}
	return response, err
}

func TestAPouredPartThatBreaksOffIsAskedForAgainAndCountsOnce(t *testing.T) {
	r, sent := largeRig(t)
	sent.RoundTripper = &breaksOff{RoundTripper: onlyStreams{sent.RoundTripper}}
	r.check("SELECT count(*), sum(length(wide)), count(DISTINCT wide) FROM (SELECT repeat('x', 2000) || id AS wide FROM hits)") // Some reach DuckDB before the break.
	if streams := sent.take(`"stream":true`); streams != 2 {
		t.Errorf("there were %d streams", streams)
	}
}

func TestRowsThatCannotFitAreRefusedBeforeAServerIsAsked(t *testing.T) {
	r, sent := largeRig(t)
	r.gateway.SetMemory(3000*8 - 1)
	_, err := r.ask(sqltest.Query{SQL: "SELECT mode(id) FROM hits"})
	if refusal, ok := errors.AsType[*gateway.Refusal](err); !ok || refusal.Reason != gateway.TooLarge || sent.take("") > 0 {
		t.Errorf("got %v", err)
	}
	// These may fit, and a token with a filter must not learn the table's size.
	filtered := &tenant.Grant{Client: "a", Tables: map[string]order.Filter{"hits": {"tenant": {"t1"}}}}
	for sql, grant := range map[string]*tenant.Grant{"SELECT mode(id) > -1 FROM hits WHERE who = 3": tenant.Everything(), "SELECT mode(id) > -1 FROM hits": filtered} {
		if got := r.valueFor(grant, sql); got != "true" {
			t.Errorf("%s: %s", sql, got)
		}
	}
}
