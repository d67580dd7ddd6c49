package cli

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"strings"
	"sync"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

const (
	kib = 1 << 10
	mib = 1 << 20
)

// capped starts a cluster whose router and member die if they map more memory
// than their cap. It runs the released program, as the race detector maps terabytes.
func capped(t *testing.T, routerFlags ...string) (*cluster.Cluster, shell) {
	if _, err := exec.LookPath("prlimit"); err != nil {
		t.Skip("prlimit is not on PATH")
	}
	within := func(bytes int) cluster.NodeOptions {
		return cluster.NodeOptions{Wrapper: []string{"prlimit", fmt.Sprint("--data=", bytes)}}
	}
	return start(t, clustertest.Options{
		Binary: release(t), Stores: 1, Routers: 1, RouterFlags: routerFlags,
		Nodes: map[string]cluster.NodeOptions{"router": within(512 * mib), "store": within(1536 * mib)},
	})
}

// padded is a JSON value of exactly size bytes.
func padded(value string, size int) string { return value + strings.Repeat(" ", size-len(value)) }

// list joins n items made from their numbers.
func list(n int, format string) string {
	var items strings.Builder
	for i := range n {
		fmt.Fprintf(&items, ","+format, i)
	}
	return items.String()[1:]
}

// lines is list, with an item on each line.
func lines(n int, format string) string { return strings.ReplaceAll(list(n, format+"\n"), "\n,", "\n") }

// packed is text in gzip, whose streams may be joined.
func packed(t *testing.T, text string) string {
	var out strings.Builder
	w := gzip.NewWriter(&out)
	_, err := io.WriteString(w, text)
	must(t, errors.Join(err, w.Close()))
	return out.String()
}

// post returns the reply's status, or 0 if the node closed the connection on the body.
func post(c *cluster.Cluster, url string, body io.Reader) int {
	resp, err := c.HTTP().Post(url, "application/json", body)
	if err != nil {
		return 0
	}
	defer resp.Body.Close()
	_, _ = io.Copy(io.Discard, resp.Body)
	return resp.StatusCode
}

// together counts the statuses of n requests made at once.
func together(n int, one func() int) map[int]int {
	var mu sync.Mutex
	var wg sync.WaitGroup
	statuses := map[int]int{}
	for range n {
		wg.Go(func() {
			status := one()
			mu.Lock()
			defer mu.Unlock()
			statuses[status]++
		})
	}
	wg.Wait()
	return statuses
}

// spaces is a body that never ends.
type spaces struct{}

func (spaces) Read(p []byte) (int, error) { return copy(p, bytes.Repeat([]byte{' '}, len(p))), nil }

func TestEachSizeLimitHoldsAtItsEdgeUnderAMemoryCap(t *testing.T) {
	t.Parallel()
	c, sh := capped(t)
	router, store := c.Node("router:0").URL, c.Node("store:0").URL
	const query, change = `{"table":"orders"}`, `{"ops":[{"op":"server","server":"server-000","state":"up"}]}`
	line := func(name string) string {
		return fmt.Sprintf(`{"table":"t","segment":%q,"replicas":["server-000"]}`, name)
	}
	// Asking first lets a node refuse a body without closing the connection on it.
	asksFirst := &http.Client{Transport: &http.Transport{ExpectContinueTimeout: patience, DisableKeepAlives: true}}
	blankLines := packed(t, strings.Repeat(padded("", 64*kib-1)+"\n", 256)) // 16 MiB
	dryRun := store + "/v1/import?dry_run=true&external=true"
	for _, limit := range []struct {
		what, url string
		most      int
		body      func(n int) string
	}{
		{"bytes in a query", router + "/v1/query", 2 * mib, func(n int) string { return padded(query, n) }},
		{"bytes in a route", router + "/v1/route", 16 * mib, func(n int) string { return padded(query, n) }},
		{"partitions", router + "/v1/query", 65536, func(n int) string { return `{"table":"orders","partitions":[` + list(n, "%d") + `]}` }},
		{"timeout_ms", router + "/v1/query", 300_000, func(n int) string { return fmt.Sprintf(`{"table":"orders","timeout_ms":%d}`, n) }},
		{"bytes in a change", store + "/v1/changes", 64 * mib, func(n int) string { return padded(change, n) }},
		{"bytes in a drain", store + "/v1/drain", 64 * kib, func(n int) string { return padded(`{"server":"server-000"}`, n) }},
		{"bytes in an import's line", dryRun, 32 * mib, func(n int) string { return padded(line("s"), n-1) + "\n" }},
		{"bytes in a name", dryRun, 1024, func(n int) string { return line(strings.Repeat("n", n)) }},
		{"replicas", dryRun, 4096, func(n int) string { return `{"table":"t","segment":"s","replicas":[` + list(n, `"r%d"`) + `]}` }},
		{"lines in an import", dryRun, 50_000_000, func(n int) string { return strings.Repeat("\n", n) }},
		{"tables in an import", dryRun, 100_000, func(n int) string { return lines(n, `{"table":"t%d","segment":"s","replicas":["server-000"]}`) }},
		{"new servers in an import", dryRun, 100_000, func(n int) string { return lines(n, `{"table":"t","segment":"s%d","replicas":["r%[1]d"]}`) }},
		{"GiB in an import", dryRun, 16, func(n int) string { return strings.Repeat(blankLines, 64*n) }},
		{"settings", store + "/v1/changes", 64, func(n int) string {
			return `{"ops":[{"op":"table","table":"orders","settings":{` + list(n, `"x_%d":"1"`) + `}}]}`
		}},
	} {
		if status := post(c, limit.url, strings.NewReader(limit.body(limit.most))); status != http.StatusOK {
			t.Errorf("%d %s: status %d", limit.most, limit.what, status)
		}
		status, reply := request(t, asksFirst, http.MethodPost, limit.url, limit.body(limit.most+1), "Expect", "100-continue")
		if status != http.StatusBadRequest && status != http.StatusRequestEntityTooLarge || !strings.Contains(reply, `"error"`) {
			t.Errorf("%d %s: %d %.200s", limit.most+1, limit.what, status, reply)
		}
	}
	for _, url := range []string{router, store} {
		if status, _ := request(t, c.HTTP(), http.MethodGet, url+"/v1/status", "", "X-Long", strings.Repeat("x", 80*kib)); status != http.StatusRequestHeaderFieldsTooLarge {
			t.Errorf("80 KiB of headers: status %d", status)
		}
	}

	// Bodies that give no length, or that unpack to more than the cap, are cut off.
	for _, url := range []string{router + "/v1/query", router + "/v1/route", store + "/v1/changes", store + "/v1/import", store + "/v1/revert"} {
		if status := post(c, url, spaces{}); status == http.StatusOK {
			t.Errorf("%s took an endless body", url)
		}
	}
	if status := post(c, store+"/v1/import", strings.NewReader(strings.Repeat(packed(t, padded("", 16*mib)), 256))); status == http.StatusOK {
		t.Error("an import took a line of 4 GiB")
	}
	sh.answers(48, "orders")
}

func TestManyOfTheLargestRequestsAtOnceFitAMemoryCap(t *testing.T) {
	t.Parallel()
	for name, flood := range map[string]struct {
		n            int
		target, path string
		body         func(version uint64) string
	}{
		"routes": {48, "router:0", "/v1/route", func(version uint64) string {
			return fmt.Sprintf(`{"table":"orders","version":%d,"segments":[%s]}`, version, list(1_600_000, `"%d"`))
		}},
		"queries": {600, "router:0", "/v1/query", func(uint64) string {
			return padded(`{"table":"orders","partitions":[`+list(65536, "%d")+`]}`, mib)
		}},
		// Each is wrong only at its end, so the member has to hold all of it.
		"changes": {24, "store:0", "/v1/changes", func(uint64) string {
			adds := list(499_990, `{"op":"add","table":"t","segment":"%d","replicas":["server-000","server-001"]}`) // The most that they may weigh.
			return padded(`{"ops":[`+adds+`,{"op":"drop","table":"t","segment":"none"}]}`, 60*mib)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, sh := capped(t)
			url, body := c.Node(flood.target).URL+flood.path, flood.body(ask[client.Cluster](sh, "status").Version)
			statuses := together(flood.n, func() int { return post(c, url, strings.NewReader(body)) })
			if t.Logf("%d x %d KiB: %v", flood.n, len(body)/kib, statuses); statuses[http.StatusOK]+statuses[http.StatusBadRequest] == 0 {
				t.Error("none of them was judged")
			}
			sh.answers(48, "orders")
		})
	}
}

func TestEachRateLimitRefusesTheExcessAndNoMore(t *testing.T) {
	t.Parallel()
	c, sh := capped(t, "--max-in-flight=8")
	url := c.Node("router:0").URL + "/v1/query"
	queries := func(n int, table string) map[int]int {
		return together(n, func() int { return post(c, url, strings.NewReader(`{"table":"`+table+`","timeout_ms":60000}`)) })
	}

	// With no time to refill, a quota lets exactly its first query through.
	must(t, c.WaitVersion(t.Context(), ask[committed](sh, "table", "set", "orders", "quota_qps=0.001").Version))
	if got := queries(6, "orders"); got[http.StatusOK] != 1 || got[http.StatusTooManyRequests] != 5 {
		t.Errorf("over the quota: %v", got)
	}
	sh.answers(1, "events")

	request(t, c.HTTP(), http.MethodPost, c.Node(server(3)).URL+"/v1/delays", `{"reply_ms":5000}`)
	// One client may hold three quarters of the places.
	if got := queries(100, "events"); got[http.StatusOK] != 6 || got[http.StatusTooManyRequests] != 94 {
		t.Errorf("over --max-in-flight: %v", got)
	}

	// A member runs one import at a time.
	body, w := io.Pipe()
	defer w.Close()
	imports := c.Node("store:0").URL + "/v1/import?dry_run=true"
	go post(c, imports, body)
	_, err := io.WriteString(w, strings.Repeat(padded("", kib)+"\n", 32*kib)) // More than a socket holds.
	must(t, err)
	one, _ := json.Marshal(lonely)
	if status, reply := request(t, c.HTTP(), http.MethodPost, imports, string(one)); status != http.StatusServiceUnavailable {
		t.Errorf("a second import: %d %s", status, reply)
	}
}
