package upgrade

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/build"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

// What the last release's nodes say when they are turned away.
const logTooNew, storeTooNew = "the log has format 8, but this build reads", "the store has been upgraded to format 8"

func TestAnUpgradeWaitsForMembersAndRunningNodesAndThenTurnsOldBuildsAway(t *testing.T) {
	t.Parallel()
	old, current := clustertest.Release(t, lastRelease), clustertest.Binary(t)
	c := clustertest.Start(t, clustertest.Options{Binary: old, Routers: 2, Servers: 2})
	members, router, server := c.Nodes(cluster.Store), c.Node("router:0"), c.Node("server:0")
	sleepyRouter, sleepyServer := c.Node("router:1"), c.Node("server:1")
	clustertest.Apply(t, c, client.Op{Op: client.OpAdd, Segment: client.Segment{Table: "only", Name: "copy", Rows: 3, Replicas: []string{sleepyServer.Name}}})
	sleepyRouter.Kill()
	sleepyServer.Kill()
	wantRefused := func(label string) {
		t.Helper()
		if out, err := command(t, c, "upgrade", "finish", "--accept", label); err == nil || !strings.Contains(out, label) && !strings.Contains(out, "every member") {
			t.Fatalf("a finish before %s is upgraded gave %v: %s", label, err, out)
		}
	}

	restart(t, members[0], current)
	restart(t, members[1], current)
	wantRefused("member/" + members[2].Name)
	must(t, members[2].Terminate(t.Context()))
	awaitUnready(t, c, "member/"+members[2].Name, "router/"+router.Name, "server/"+server.Name)
	startOn(t, members[2], current)
	awaitUnready(t, c, "router/"+router.Name, "server/"+server.Name)
	wantRefused("router/" + router.Name)
	restart(t, router, current)
	awaitUnready(t, c, "server/"+server.Name)
	wantRefused("server/" + server.Name)
	restart(t, server, current)
	awaitUnready(t, c)

	// Nothing new is stored yet, so any node can still go back.
	commit(t, c, "before", members...)
	for _, n := range []*cluster.Node{members[0], router, server} {
		restart(t, n, old)
		restart(t, n, current)
	}
	wantUnfinished(t, c, true)
	clustertest.FinishUpgrade(t, c)
	commit(t, c, "after", members...)
	wantUnfinished(t, c, false)

	must(t, members[2].Terminate(t.Context()))
	returning := map[*cluster.Node]string{members[2]: logTooNew, sleepyRouter: storeTooNew, sleepyServer: storeTooNew}
	for n, says := range returning {
		startOn(t, n, old)
		awaitComplaint(t, n, says)
	}
	commit(t, c, "beside old builds", members[:2]...)
	for n := range returning {
		if isReady(t.Context(), c.HTTP(), n) {
			t.Errorf("%s is ready on the old build", n.Name)
		}
		restart(t, n, current)
	}
	clustertest.Settle(t, c)
	if a, err := c.Router(1).Query(t.Context(), client.Query{Table: "only"}); err != nil || a.Rows != 3 {
		t.Errorf("the nodes that slept through the upgrade answer %+v, %v", a, err)
	}
}

// wantUnfinished checks what the status and the metric say of the upgrade.
func wantUnfinished(t *testing.T, c *cluster.Cluster, want bool) {
	t.Helper()
	clustertest.Eventually(t, clustertest.Patience, func() error {
		status, err := command(t, c, "status")
		metric := clustertest.Metric(t, c, c.Node("store:0"), "tidemark_store_upgrade_unfinished")
		if err == nil && (strings.Contains(status, "UPGRADE NOT FINISHED") != want || (metric == 1) != want) {
			err = fmt.Errorf("unfinished should be %v, but the metric is %v and the status is:\n%s", want, metric, status)
		}
		return err
	})
}

func TestAFinishThatIsInterruptedCanBeRepeated(t *testing.T) {
	t.Parallel()
	old := clustertest.Release(t, lastRelease)
	c := clustertest.Start(t, clustertest.Options{Binary: old, Stores: 1})
	member := c.Node("store:0")
	restart(t, member, clustertest.Binary(t))
	// Each try has a little longer, until one has committed. It may not have closed the log yet.
	for allowed, finished := 200*time.Microsecond, false; !finished; allowed += allowed / 2 {
		awaitUnready(t, c)
		ctx, cancel := context.WithTimeout(t.Context(), allowed)
		_, _ = c.Store().FinishUpgrade(ctx, client.Finish{}) // The status tells.
		cancel()
		status, err := member.Status(t.Context())
		must(t, err)
		finished = status.Format == build.Format
		member.Kill()
		must(t, member.Start())
		must(t, member.WaitReady(t.Context()))
		state, err := c.Store().CheckUpgrade(t.Context())
		must(t, err)
		if finished && !state.Finished {
			t.Fatal("the format went back in a restart")
		}
		finished = state.Finished
	}
	clustertest.Settle(t, c)
	// A member is ready before its term's first version, which must not pass for the repeat's.
	clustertest.Eventually(t, clustertest.Patience, func() error {
		status, err := member.Status(t.Context())
		if err == nil && !status.Leader {
			err = fmt.Errorf("%s has not begun its term", member.Name)
		}
		return err
	})
	first, err := c.Store().FinishUpgrade(t.Context(), client.Finish{})
	must(t, err)
	if again, err := c.Store().FinishUpgrade(t.Context(), client.Finish{}); err != nil || !again.Finished || again.Version != first.Version {
		t.Errorf("a repeat gave %+v, %v; want %+v", again, err, first)
	}
	member.Kill()
	startOn(t, member, old)
	awaitComplaint(t, member, logTooNew)
}

func TestANewStoreIsFinishedFromItsFirstVersion(t *testing.T) {
	t.Parallel()
	old := clustertest.Release(t, lastRelease)
	c := clustertest.Start(t, clustertest.Options{Stores: 1})
	if state, err := c.Store().CheckUpgrade(t.Context()); err != nil || !state.Finished || state.Version != 1 {
		t.Errorf("got %+v, %v", state, err)
	}
	member := c.Node("store:0")
	member.Kill()
	startOn(t, member, old)
	awaitComplaint(t, member, logTooNew)
}

// A leader that stops picks its heir by raft's progress, which a member that cannot read the log keeps up with.
func TestAMemberThatMissedAnUpgradeDoesNotKeepTheLead(t *testing.T) {
	t.Parallel()
	old := clustertest.Release(t, lastRelease)
	c := clustertest.Start(t, clustertest.Options{Binary: old, Routers: 1, Servers: 1})
	members := c.Nodes(cluster.Store)
	late, upgraded := members[0], members[1:]
	commit(t, c, "first", members...)
	for _, n := range slices.Concat(members, c.Nodes(cluster.Router), c.Nodes(cluster.Server)) {
		restart(t, n, clustertest.Binary(t))
	}
	clustertest.FinishUpgrade(t, c)
	must(t, late.Terminate(t.Context()))
	startOn(t, late, old)
	awaitComplaint(t, late, logTooNew)

	reigns := func() int { return strings.Count(late.Tail(10_000), "leader="+late.Name) }
	for turn, before := 0, reigns(); reigns() == before; turn++ {
		n := upgraded[turn%len(upgraded)]
		must(t, n.Terminate(t.Context()))
		must(t, n.Start())
		must(t, n.WaitReady(t.Context()))
	}
	commit(t, c, "second", upgraded...)
}
