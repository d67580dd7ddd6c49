package cli

import (
	"slices"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

func TestTheStatusPageFindsAServerFromASegmentOrATable(t *testing.T) {
	t.Parallel()
	open := browser(t)
	c, _ := start(t, clustertest.Options{Stores: 1, Routers: 1})
	page := open(c.Node("store:0").URL + "/#table=orders&segment=o17")
	page.shows("#segment", "It is available")
	page.search(server(3))
	page.shows("#servers", "Servers (1)")
	page.shows("#scope", "(hidden)")

	page.click("#servers", server(3))
	page.click("#segments", "events")
	page.shows("#scope", "Table events")
	page.search(server(2))
	page.shows("#servers tbody tr", server(2))
}

func TestTheStatusPageFindsANameAsItIsPasted(t *testing.T) {
	t.Parallel()
	open := browser(t)
	c, _ := start(t, clustertest.Options{Stores: 1, Routers: 1})
	strand(t, c, "a/b", "2024/o17")
	page := open(c.Node("store:0").URL)
	for _, pasted := range []struct{ text, count, row string }{
		{"  o23 ", "(1)", "orders o23"},
		{"orders/o17", "(1)", "orders o17"},
		{"a/b/2024/o17", "(1)", "a/b 2024/o17"},
		{" Orders / O31 ", "(1)", "orders o31"}, // As Recent changes writes it.
		{"2024/o1", "(1)", "a/b 2024/o17"},
		{"events/o17", "(0)", "No segment matches"},
	} {
		page.search(pasted.text)
		page.shows("#segments", pasted.row)
		page.shows("#segments summary", pasted.count)
	}
	page.search("orders/o17")
	page.shows("#changes tbody", "orders / o17 added")
	page.search(" " + server(2) + " ")
	page.shows("#servers", "Servers (1)")
}

func TestTheStatusPageListsTheSegmentsThatAreShortOfReplicas(t *testing.T) {
	t.Parallel()
	open := browser(t)
	c, _ := start(t, clustertest.Options{Stores: 1, Routers: 1})
	page := open(c.Node("store:0").URL)
	page.shows("#tiles", "Short of replicas 0")
	page.shows("#short", "(hidden)")
	c.Node(server(0)).Kill()
	page.shows("#tiles", "Short of replicas 32")
	page.shows("#short", "Short of replicas (32)")
	page.screenshot("short")
	page.click("#tiles", "Short of replicas\n32")
	page.inSight("#short summary")
	var seen, want []string
	for i, rows := range []string{"1 to 10", "11 to 20", "21 to 30", "31 to 32"} {
		if i > 0 {
			page.click("#short", "Next")
		}
		page.shows("#short .pager", rows)
		seen = append(seen, page.texts("#short td.first")...)
	}
	for _, s := range orders(48) {
		if slices.Contains(s.Replicas, server(0)) {
			want = append(want, s.Name)
		}
	}
	slices.Sort(seen)
	if slices.Sort(want); !slices.Equal(seen, want) {
		t.Errorf("the pages list %q, want %q", seen, want)
	}
	page.search(server(1))
	page.shows("#short", "Short of replicas (16)")
}

func TestARouterThatConnectsDoesNotBringBackAnOldPace(t *testing.T) {
	t.Parallel()
	c, sh := start(t, clustertest.Options{Stores: 1, Routers: 1})
	pace := func() float64 {
		if load := ask[client.Cluster](sh, "status").Servers[3].Load; load != nil {
			return load.Pace
		}
		return 0
	}
	until(t, "the server has a pace", func() bool { query(lonely.Table)(t, c); return pace() > 0 })
	time.Sleep(30 * time.Second) // For so long a pace stands.
	until(t, "the pace is forgotten", func() bool { return pace() == 0 })

	router := c.Node("router:0")
	router.Kill()
	must(t, router.Start())
	must(t, router.WaitReady(t.Context()))
	// That is three reports.
	for end := time.Now().Add(3 * time.Second); time.Now().Before(end); time.Sleep(200 * time.Millisecond) {
		if got := pace(); got != 0 {
			t.Fatalf("a server that has had no request for 30 s has the pace %v", got)
		}
	}
}
