package cli

import (
	"fmt"
	"regexp"
	"sync"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

// overload has table "surge" ask too much of the last three of 14 servers, which come after a first page of them.
func overload(t *testing.T) (*cluster.Cluster, shell) {
	c, sh := start(t, clustertest.Options{Stores: 1, Routers: 1, Servers: 14, ServerFlags: []string{"--reply-delay=50ms", "--workers=2", "--max-wait=50ms"}})
	clustertest.Apply(t, c, client.Op{Op: client.OpAdd, Segment: client.Segment{
		Table: "surge", Name: "s", Partition: new(int32(7)), Replicas: []string{server(11), server(12), server(13)},
	}})
	clustertest.Settle(t, c)
	var running sync.WaitGroup
	every := func(pause time.Duration, do func()) {
		running.Go(func() {
			for ; t.Context().Err() == nil; time.Sleep(pause) {
				do()
			}
		})
	}
	for range 40 {
		every(20*time.Millisecond, func() { _, _ = c.Router(0).Query(t.Context(), client.Query{Table: "surge", Client: "<b>reports</b>"}) })
	}
	every(200*time.Millisecond, func() { _, _ = c.Router(0).Query(t.Context(), client.Query{Table: "orders", Client: "shop"}) })
	every(time.Second, func() {
		_ = c.Store().PostBalancer(t.Context(), client.BalancerStatus{
			Extra: 2, Budget: 7, ExtraBytes: 3e6, BudgetBytes: 12e9, Loading: 1, Problems: []string{"no room in tier hot"},
			Copying: []client.Copying{{Table: "surge", Partition: new(int32(7)), Segments: 1, From: server(11), To: server(5)}},
		})
	})
	t.Cleanup(running.Wait)
	return c, sh
}

func TestTopNamesTheTableThatOverloadsThreeServers(t *testing.T) {
	t.Parallel()
	_, sh := overload(t)
	const refused = ` +[\d.]+ +\d+% +[1-9][\d,.]* +`
	clustertest.Eventually(t, patience, func() error {
		out := sh.run("top")
		for _, want := range []string{
			`HEAVIEST ON\nsurge` + refused + `server-01[123]\norders +[\d.]+ +\d+% +0 `, `\nsurge +7` + refused, `\nsurge +<b>reports</b>` + refused,
			`MOSTLY FOR\n(server-01[123]` + refused + `surge\n){3}`, `of 28 workers`, `2 of 7 extra copies \(3.0 MB of 12 GB\), and waits for 1 load`,
			`Copying 1 segment of surge, partition 7, to server-005, to relieve server-011`, `PROBLEM: no room in tier hot`,
		} {
			if !regexp.MustCompile(want).MatchString(out) {
				return fmt.Errorf("nothing matches %s in:\n%s", want, out)
			}
		}
		t.Log("\n" + out)
		return nil
	})
}

func TestTopCountsNoWorkersOfStubsThatHaveNoLimit(t *testing.T) {
	t.Parallel()
	_, sh := start(t, clustertest.Options{Stores: 1, Routers: 1})
	clustertest.Eventually(t, patience, func() error {
		sh.run("query", "orders")
		if out := sh.run("top"); !regexp.MustCompile(`s, [\d.]+ workers were busy, and`).MatchString(out) {
			return fmt.Errorf("it prints:\n%s", out)
		}
		return nil
	})
}

func TestTheStatusPageNamesTheTableThatOverloadsThreeServers(t *testing.T) {
	t.Parallel()
	open := browser(t)
	c, _ := overload(t)
	page := open(c.Node("store:0").URL)
	page.shows("#refusals", "most of all for table surge on server-01")
	page.inSight("#refusals")
	page.holds("the three lead the servers, are not green, and name the table", `[...document.querySelectorAll("#servers tbody tr")].slice(0, 3).every(
		row => /^server-01[123]\s+(full|slow)\s.*surge/s.test(row.innerText) && row.querySelector('[data-title="Refused/s"]').innerText)`)
	for _, want := range []string{"surge / 7", "surge / <b>reports</b>", "Extra copies: 2 of 7 (3 MB of 12 GB)", "to server-005, to relieve server-011", "no room in tier hot"} {
		page.shows("#work", want)
	}
	page.screenshot("work")
	page.shows("#tiles", "Slow or full servers 3")

	// The link goes with its line, and leaves the focus on the page.
	page.focus("#refusals", "surge")
	c.Node("router:0").Kill()
	page.shows("#refusals", "(hidden)")
	page.holds("the focus is kept", `document.activeElement === document.querySelector("main")`)
}

func TestThePageOfATableOrServerShowsItsOwnWork(t *testing.T) {
	t.Parallel()
	open := browser(t)
	c, _ := overload(t)
	page := open(c.Node("store:0").URL + "/#table=surge")
	visit := func(place string) { evaluate[string](page, fmt.Sprintf("location.hash = %q", place)) }
	page.shows("#servers", "Servers (3)")
	page.shows("#work", "of 6 workers)")
	for _, full := range []string{server(11), server(12), server(13)} {
		visit("server=" + full)
		page.shows("#scope", "Server "+full+" · Show")
		page.shows("#work", "of 2 workers)")
		page.shows("#work", "surge / 7")
	}
	visit("server=nobody")
	page.shows("#scope", "There is no server nobody")
	visit("table=nothing")
	page.shows("#scope", "There is no table nothing")
}
