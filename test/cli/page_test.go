package cli

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"slices"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

func TestTheStatusPageFollowsTheClusterLive(t *testing.T) {
	t.Parallel()
	open := browser(t)
	c, _ := start(t, clustertest.Options{Routers: 2, Faults: true})
	page := open(c.Node("store:0").URL)
	page.shows("#tiles", "Members ready 3 of 3 Routers fresh 2 of 2 Servers up 4 of 4 Slow or full servers 0 Segments 49 Unavailable 0")
	page.shows("#unavailable", "(hidden)")
	page.screenshot("healthy")

	const markup = `<img src=x onerror="window.ran=1"><b>bold</b>`
	const quoted = `"<img␣src=x␣onerror=\"window.ran=1\"><b>bold</b>"`
	must(t, c.Node("router:1").Cut("stores"))
	clustertest.Apply(t, c, client.Op{Op: client.OpAdd, Segment: client.Segment{Table: markup, Name: markup, Replicas: lonely.Replicas}})
	c.Node(server(3)).Kill()
	page.shows("#unavailable", "events e0 "+server(3))
	page.shows("#unavailable", quoted+" "+quoted)
	page.shows("#routers tbody tr", "router-1 disconnected")
	page.shows("#servers tbody tr", server(3)+" down")
	until(t, "the plot shows the cut router's lag rising", func() bool {
		return evaluate[bool](page, `document.querySelector("path.disconnected").getBBox().height > 5`)
	})
	if evaluate[bool](page, `"ran" in window || document.querySelector("main img, main b") !== null`) {
		t.Error("a name was taken for markup")
	}
	page.screenshot("trouble")
	must(t, chromedp.Do(page.ctx, chromedp.EmulateViewport(390, 800)))
	until(t, "the page fits a phone", func() bool { return evaluate[bool](page, `document.documentElement.scrollWidth <= 390`) })
	must(t, chromedp.Do(page.ctx, chromedp.EmulateReset()))
	page.search("002")
	page.shows("#servers tbody tr", server(2))

	// Figures that may be old say so.
	c.Node("store:1").Kill()
	c.Node("store:2").Kill()
	page.shows("#banner", "quorum")
	c.Node("store:0").Kill()
	page.shows("#banner", "Not live: this member does not answer")
	page.screenshot("lost")
}

// strand adds segments whose only replica is on the fourth server.
func strand(t *testing.T, c *cluster.Cluster, table string, names ...string) {
	var ops []client.Op
	for _, name := range names {
		ops = append(ops, client.Op{Op: client.OpAdd, Segment: client.Segment{Table: table, Name: name, Replicas: lonely.Replicas}})
	}
	clustertest.Apply(t, c, ops...)
}

func numbered(prefix string, n int) (names []string) {
	for i := range n {
		names = append(names, fmt.Sprintf("%s%03d", prefix, i))
	}
	return names
}

func TestTheStatusPageLooksUpASegmentAndWhatChanged(t *testing.T) {
	t.Parallel()
	open := browser(t)
	c, sh := start(t, clustertest.Options{Stores: 1, Routers: 1})
	page := open(c.Node("store:0").URL)
	page.shows("#changes", "orders / o")
	sh.piping(fmt.Sprintf(`{"ops":[{"op":"replicas","table":"orders","segment":"o17","replicas":[%q,%q]}]}`, server(0), server(3))).run("apply", "-")
	const moved = "orders / o17 now on server-003; taken off server-002"
	page.shows("#changes tbody tr", moved)
	clustertest.Apply(t, c, client.Op{Op: client.OpDrop, Segment: client.Segment{Table: "orders", Name: "o40"}})
	page.shows("#changes tbody tr", "orders / o40 removed")

	// The rows keep still under the mouse, and say so.
	page.point("#changes tbody")
	page.shows("#changes summary", "held under the mouse")
	clustertest.Apply(t, c, client.Op{Op: client.OpDrop, Segment: client.Segment{Table: "orders", Name: "o41"}})
	page.shows("#changes summary", "not live")
	page.shows("#changes tbody tr", "orders / o40 removed")
	page.point("#search")
	page.shows("#changes tbody tr", "orders / o41 removed")

	page.search("O17")
	page.shows("#segments", "Segments (1)")
	page.shows("#changes tbody tr", moved)
	page.screenshot("search")
	page.click("#segments", "o17")
	page.shows("#segment", "It is available")
	page.shows("#segment", "online on server-000, server-003")
	page.click("#segment", server(3))
	page.shows("#segments", "Segments (2)")
	page.shows("#servers", "Servers (1)")
	page.click("#segments", "events")
	page.shows("#segments", "Segments (1)")
	page.shows("#tables", "Tables (1)")

	// A segment that has gone is found through its changes.
	page.click("#scope", "Show everything")
	page.shows("#scope", "(hidden)")
	page.search("o40")
	page.shows("#segments", "No segment matches")
	page.click("#changes", "o40")
	page.shows("#segment", "no longer in its table")

	// An address can be sent to someone else.
	c.Node(server(3)).Kill()
	page = open(c.Node("store:0").URL + "/#table=events&segment=e0")
	page.shows("#segment", "It is unavailable")
	page.shows("#segment tbody tr", "Its server is down")
	page.screenshot("segment")
}

func TestTheStatusPageReachesEveryUnavailableSegment(t *testing.T) {
	t.Parallel()
	open := browser(t)
	c, _ := start(t, clustertest.Options{Stores: 1, Routers: 1})
	// More than the 100 that /v1/cluster lists.
	names := numbered("click-", 117)
	strand(t, c, "clicks", names...)
	c.Node(server(3)).Kill()
	page := open(c.Node("store:0").URL)
	var seen []string
	for first := 1; first <= 118; first += 10 {
		if first > 1 {
			page.click("#unavailable", "Next")
		}
		page.shows("#unavailable .pager", fmt.Sprintf("%d to %d of 118", first, min(first+9, 118)))
		seen = append(seen, page.texts("#unavailable td.first")...)
	}
	slices.Sort(seen)
	if want := append(names, lonely.Name); !slices.Equal(seen, want) {
		t.Errorf("the pages list %q, want %q", seen, want)
	}
	page.search("ck-116")
	page.shows("#unavailable", "Unavailable segments (1)")
	page.search(server(3))
	page.shows("#unavailable", "Unavailable segments (118)")
}

func TestTheStatusPageTellsNamesApartByTheirWhiteSpace(t *testing.T) {
	t.Parallel()
	open := browser(t)
	c, _ := start(t, clustertest.Options{Stores: 1, Routers: 1})
	names := []string{"a b", "a  b", " a b", "a b ", "a\u00a0b", "ab", "a\u200bb", "a␣b", `"a␣b"`}
	strand(t, c, "spaces", names...)
	page := open(c.Node("store:0").URL + "/#table=spaces")
	page.shows("#segments", fmt.Sprintf("Segments (%d)", len(names)))
	got := slices.Sorted(slices.Values(page.texts("#segments td.first")))
	want := []string{`"a␣b"`, `"a␣␣b"`, `"␣a␣b"`, `"a␣b␣"`, `"a\u{a0}b"`, `ab`, `"a\u{200b}b"`, `a␣b`, `"\"a\u{2423}b\""`}
	if slices.Sort(want); !slices.Equal(got, want) {
		t.Errorf("the rows are %q, want %q", got, want)
	}
	page.click("#segments", `"a␣b␣"`)
	page.shows("#segment", "It is available")
}

func TestTheStatusPageNeverShowsOldDataAsLive(t *testing.T) {
	t.Parallel()
	open := browser(t)
	c, _ := start(t, clustertest.Options{Stores: 1, Routers: 1})
	store := c.Node("store:0")
	page := open(store.URL)
	page.shows("#servers", "Servers (4)")

	// A selection holds nothing back, and lasts while its text does.
	evaluate[bool](page, `getSelection().selectAllChildren(document.querySelector("#tiles span")), true`)
	c.Node(server(0)).Kill()
	page.shows("#tiles", "Servers up 3 of 4")
	if selected := evaluate[string](page, `String(getSelection())`); selected != "Members ready" {
		t.Errorf("the selection is now %q", selected)
	}
	evaluate[bool](page, `getSelection().selectAllChildren(document.querySelector("#servers tbody")), true`)
	c.Node(server(3)).Kill()
	page.shows("#servers tbody", server(3)+" down")

	notLive := func() {
		t.Helper()
		page.shows("#banner", "Not live: this member does not answer")
		page.holds("the page is scrolled down", `scrollTo(0, 1e6), scrollY > 200`)
		page.inSight("#banner")
		for _, section := range []string{"#servers", "#routers", "#members", "#tables", "#changes", "#unavailable"} {
			page.shows(section+" summary", "not live")
		}
		page.shows("#routers tbody", "was fresh")
		page.holds("nothing is green", `[...document.querySelectorAll("main .good")].every(e => getComputedStyle(e).color === getComputedStyle(document.querySelector("footer")).color)`)
	}
	page.shows("#unavailable", "e0")
	store.Pause()
	notLive()
	page.screenshot("paused")
	store.Resume()
	page.shows("#banner", "(hidden)")
	page.holds("every section is live again", `!document.querySelector("main .old:not([hidden])")`)
	// The router may have hung up during the pause.
	page.shows("#routers tbody", "router-0 fresh")
	store.Kill()
	notLive()
}

func TestTheStatusPageOnAPhoneInAnIncident(t *testing.T) {
	t.Parallel()
	open := browser(t)
	c, _ := start(t, clustertest.Options{Stores: 1, Routers: 2})
	strand(t, c, "clicks", numbered("clicks_2024-01-01T00:00:00.000Z_2024-01-02T00:00:00.000Z_", 57)...)
	c.Node(server(3)).Kill()
	page := open("about:blank")
	must(t, chromedp.Do(page.ctx, chromedp.EmulateViewport(390, 720, chromedp.EmulateMobile), chromedp.Navigate(c.Node("store:0").URL)))
	page.shows("#unavailable .pager", "1 to 5 of 58")
	page.shows("#tiles", "Servers up 3 of 4")
	page.shows("#tiles", "Worst lag")
	page.inSight("#tiles")
	page.holds("nothing is off to the side", `innerWidth === 390 && [...document.querySelectorAll("html, .rows")].every(e => e.scrollWidth <= e.clientWidth)`)
	page.screenshot("phone")
	page.click("#unavailable", "Unavailable segments (58)")
	page.shows("#unavailable table", "(hidden)")
	page.shows("#servers tbody tr", server(3)+" down")
	page.inSight("#servers tbody tr")
}

func TestTheStatusPageShowsWhichServerIsSlow(t *testing.T) {
	t.Parallel()
	open := browser(t)
	c, _ := start(t, clustertest.Options{Routers: 1, ServerFlags: []string{"--reply-delay=10ms", "--workers=2"}})
	page := open(c.Node("store:1").URL)
	keepAsking(t, c, "orders")
	page.holds("the servers that are asked have a pace", `[...document.querySelectorAll('td[data-title="Pace"]')].filter(e => e.innerText).length === 3`)
	page.shows("#tiles", "Slow or full servers 0")

	slow := c.Node(server(1))
	request(t, c.HTTP(), http.MethodPost, slow.URL+"/v1/delays", `{"reply_ms":300}`)
	page.shows("#servers tbody tr", server(1)+" slow")
	page.shows("#tiles", "Slow or full servers 1")
	page.screenshot("slow")

	// What a silent server last said is not shown as its load.
	slow.Pause()
	page.shows("#servers tbody tr", server(1)+" down")
	if pace := page.texts(`td[data-title="Pace"]`)[0]; pace != "" {
		t.Errorf("a server that is down has the pace %q", pace)
	}
}

func TestTheStatusPageUnderTLS(t *testing.T) {
	t.Parallel()
	open := browser(t)
	for _, program := range []string{"certutil", "pk12util", "openssl"} {
		if _, err := exec.LookPath(program); err != nil {
			t.Skip(program, "is not on PATH")
		}
	}
	c, _ := start(t, clustertest.Options{Stores: 1, Routers: 1, TLS: true})
	url, certs := c.Node("store:0").URL, c.Manifest().Certs
	open(url, withCertificate(t, certs, "", url)...).shows("body", "a client certificate with the reader role is required")

	page := open(url, withCertificate(t, certs, "reader", url)...)
	page.shows("#tiles", "Servers up 4 of 4")
	page.search("o17")
	page.click("#segments", "o17")
	page.shows("#segment", "It is available")
}

func TestAnotherWebPageCannotPostToALocalNode(t *testing.T) {
	t.Parallel()
	open := browser(t)
	c, sh := start(t, clustertest.Options{Stores: 1, Routers: 1})
	other := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "<!doctype html><p>Another site") }))
	defer other.Close()
	page := open(other.URL)

	const change = `{"ops":[{"op":"drop","table":"orders","segment":"o0"}]}`
	url := c.Node("store:0").URL + "/v1/changes"
	// These need no preflight, so the browser does send them.
	for _, extra := range []string{``, `referrerPolicy: "no-referrer"`} {
		if kind := evaluate[string](page, fmt.Sprintf(`fetch(%q, {method: "POST", mode: "no-cors", body: %q, %s}).then(r => r.type)`, url, change, extra)); kind != "opaque" {
			t.Fatalf("the request gave %q", kind)
		}
	}
	if evaluate[bool](page, fmt.Sprintf(`fetch(%q).then(() => true, () => false)`, c.Node("store:0").URL+"/v1/placement")) {
		t.Error("the page read the placement")
	}
	sh.answers(48, "orders")

	// Only where it came from was wrong with it.
	if status, body := request(t, c.HTTP(), http.MethodPost, url, change, "Content-Type", "text/plain"); status != http.StatusOK {
		t.Fatalf("the same request from a program: %d %s", status, body)
	}
	sh.answers(47, "orders")
}

func TestEveryNodeRefusesPagesAndForeignHostNames(t *testing.T) {
	t.Parallel()
	c, _ := start(t, clustertest.Options{Stores: 1, Routers: 1})
	for role, paths := range map[cluster.Role][]string{
		cluster.Store:  {"/v1/changes", "/v1/import", "/v1/drain", "/v1/revert"},
		cluster.Router: {"/v1/query", "/v1/route"},
		cluster.Server: {"/v1/delays"},
	} {
		url := c.Nodes(role)[0].URL
		for _, path := range paths {
			if status, body := request(t, c.HTTP(), http.MethodPost, url+path, "{}", "Origin", "null"); status != http.StatusForbidden {
				t.Errorf("%s %s from a page: %d %s", role, path, status, body)
			}
		}
		if status, body := request(t, c.HTTP(), http.MethodGet, url+"/v1/status", "", "Host", "other.test"); status != http.StatusForbidden {
			t.Errorf("%s under another host name: %d %s", role, status, body)
		}
	}
}
