package cli

import (
	"testing"

	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

func TestAPinotJoinGivesWayOnlyToOtherWritersOfTheLiveHalf(t *testing.T) {
	t.Parallel()
	c, _ := start(t, clustertest.Options{Stores: 1, Routers: 1})
	sh := in(t, c.Dir())
	history := map[string]half{"OFFLINE": {segments: historyOf(1)}}
	stream := map[string]pinotSegment{"t__0__0__x": {from: 1, days: 1}, "t__0__1__x": {}}
	live := map[string]half{"REALTIME": {segments: stream}}
	sh.run(importOf(t, "t", history)...)
	sh.run(importOf(t, "t", live)...)
	base := sh.version()
	sh.piping(`{"op":"drop","table":"t_REALTIME","segment":"t__0__0__x"}`).run("apply")
	sh.fails("fetch Pinot's files again", importOf(t, "t", history, "--base", base, wholeBefore(1))...)

	stream["t__0__1__x"] = pinotSegment{from: 2, days: 1}
	sh.run(importOf(t, "t", live, "--prune", "--base", sh.version(), wholeBefore(1))...)
	contains(t, sh.run("table", "list"), "history_table")
}
