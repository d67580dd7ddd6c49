package cli

import (
	"regexp"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/testkit"
)

// The first stream had rows up to day 10, and ended at segment 1. The second was made on day 10, and a late row makes its oldest segment span day 9, which it lacks.
func TestARemadePinotStreamThatHasDroppedItsEarlySegmentsHidesNoRows(t *testing.T) {
	t.Parallel()
	const table = "t"
	type live = map[string]pinotSegment
	c, _ := start(t, clustertest.Options{Stores: 1, Routers: 1})
	sh := in(t, c.Dir())
	importing := func(days int, l live) []string { return importOf(t, table, hybridOf(historyOf(days), l), "--prune") }

	out, notes, err := sh.try(importing(3, live{"t__0__0__20241007T0000Z": {}})...)
	must(t, err)
	join := regexp.MustCompile(`tidemark (table set .*)=TIME`).FindStringSubmatch(out + notes)
	if join == nil {
		t.Fatalf("no command in %q", out+notes)
	}
	sh.run(strings.Fields(join[1] + "=" + day(0))...)
	sh.run(importing(3, live{"t__0__0__20241007T0000Z": {days: 10}, "t__0__1__20241007T0100Z": {}})...)
	sh.run(importOf(t, table, map[string]half{"OFFLINE": {segments: historyOf(10)}}, "--prune")...)

	remade := func(sealed, consuming string) []string {
		return importing(10, live{sealed: {from: 8, days: 3}, consuming: {}})
	}
	if !sh.readsHistoryTo(table, 9) {
		t.Fatal("the first stream is not read for day 9")
	}
	// While it has a number that the first stream had, its names give it away.
	sh.fails("first import t_OFFLINE by itself", remade("t__0__1__20241014T0100Z", "t__0__2__20241014T0200Z")...)
	_, complaint, err := sh.try(remade("t__0__2__20241014T0200Z", "t__0__3__20241014T0300Z")...)
	if err != nil {
		contains(t, complaint+err.Error(), "whole_from")
	}
	testkit.KnownBug(t, "a remade Pinot stream passes for the first once it has none of that one's numbers, and is read for a day that it lacks",
		err == nil && sh.readsHistoryTo(table, 9))
}
