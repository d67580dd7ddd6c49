package store_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

func settings(table string, values map[string]string) client.Op {
	return client.Op{Op: client.OpTable, Segment: client.Segment{Table: table}, Settings: values}
}

func TestRevertUndoesAMassDropAndKeepsLaterChanges(t *testing.T) {
	f := start(t, clustertest.Options{Routers: 1, Servers: 2})
	segments, small := many("t", 1500, server(0)), segment("small", "a", 5, server(1))
	f.apply(append(each(segments, add), add(small), settings("small", map[string]string{"policy": "balanced"}))...)
	from, err := f.Store().Apply(f.ctx, client.Change{Force: true, Ops: each(segments[1:], dropOf)})
	f.must(err)
	f.apply(move("t", "s0", server(0), server(1)), add(segment("mistake", "a", 1, server(0))))
	to := f.apply(client.Op{Op: client.OpDropTable, Segment: client.Segment{Table: "small"}})
	later := []client.Segment{segment("t", "s1", 1000, server(1)), segment("t", "later", 1, server(1))}
	head := f.apply(each(later, add)...)

	// For all that the store knows, table "mistake" has the only rows of the old t/s1.
	_, err = f.Store().Revert(f.ctx, client.Revert{From: from, To: to})
	f.expectError(err, http.StatusConflict, "part of the range", "t/s1")

	want := client.Reverted{Version: head, DryRun: true, Restored: 1500, Removed: 1, Tables: 2, Kept: 1, KeptNames: []string{"t/s1"}}
	got, err := f.Store().Revert(f.ctx, client.Revert{From: from, To: to, Partial: true, DryRun: true})
	f.must(err)
	f.same("dry run", got, want)
	got, err = f.Store().Revert(f.ctx, client.Revert{From: from, To: to, Partial: true})
	f.must(err)
	want.Version, want.DryRun = head+1, false
	f.same("revert", got, want)
	f.same("placement", f.head(), listingOf(slices.Concat(segments, later, []client.Segment{small})...))
	f.expectRows("t", got.Version, 1501, 2500)
	view, err := f.Store().Cluster(f.ctx)
	f.must(err)
	f.same("tables", view.Tables, []client.Table{{Name: "small", Segments: 1, Settings: map[string]string{"policy": "balanced"}}, {Name: "t", Segments: 1501}})

	got, err = f.Store().Revert(f.ctx, client.Revert{From: from, To: to})
	f.must(err)
	f.same("the same revert again", got, client.Reverted{Version: head + 2, Kept: 1, KeptNames: []string{"t/s1"}})
}

func TestDrainThenRetireAServer(t *testing.T) {
	f := start(t, clustertest.Options{Routers: 2, Servers: 2})
	f.apply(add(segment("t", "both", 1, server(0), server(1))), add(segment("t", "only", 1, server(0))))
	_, err := f.Store().Drain(f.ctx, client.Drain{Server: server(0)})
	f.expectError(err, http.StatusConflict, "1 segments", `"only"`)
	f.apply(move("t", "only", server(0), server(1)))
	drained, err := f.Store().Drain(f.ctx, client.Drain{Server: server(0)})
	f.must(err)
	f.same("routers that know", drained.Routers, 2)
	for router := range 2 {
		for range 20 {
			a, err := f.Router(router).Query(f.ctx, client.Query{Table: "t", Explain: true})
			if err != nil || len(a.Plan[server(0)]) > 0 {
				t.Fatalf("after the drain: %+v, %v", a, err)
			}
		}
	}
	_, err = f.Store().Drain(f.ctx, client.Drain{Server: server(1)})
	f.expectError(err, http.StatusConflict, "2 segments")

	retire := ops(client.Op{Op: client.OpRetireServer, Server: server(0)})
	f.expect(f.change(f.Node("store:0"), retire), http.StatusBadRequest, "is running")
	f.must(f.Node("server:0").Terminate(f.ctx))
	version := f.apply(retire.Ops...)
	f.same("placement", f.head(), listingOf(segment("t", "both", 1, server(1)), segment("t", "only", 1, server(1))))
	f.same("the log's last line", f.log(version - 1)[0].RetiredServers, []string{server(0)})
	then, _ := f.placement(f.Store(), &drained.Version)
	f.same("replicas before it retired", then["t/both"].Replicas, []string{server(0), server(1)})
}

func TestTheClusterViewShowsWhatIsDown(t *testing.T) {
	f := start(t, clustertest.Options{Routers: 2, Servers: 2})
	f.apply(add(segment("t", "safe", 1, server(0), server(1))), add(segment("t", "lost", 1, server(0))))
	leader, others := f.roles()
	f.Node("router:1").Kill()
	f.Node("server:0").Kill()
	others[0].Kill()
	f.apply(declare("x"))
	want := fmt.Sprint(leader.Name, " unreachable:", others[0].Name, " connected:router-0 behind:router-1 down:server-000 unavailable:lost")
	f.eventually(func() error {
		view, err := f.member(others[1]).Cluster(f.ctx)
		got := []string{view.Leader}
		note := func(holds bool, what, name string) {
			if holds {
				got = append(got, what+":"+name)
			}
		}
		for _, m := range view.Members {
			note(!m.Reachable, "unreachable", m.Name)
			note(m.Reachable && m.Digest != view.Digest, "differs", m.Name)
		}
		for _, r := range view.Routers {
			note(r.Connected && r.Digest == view.Digest, "connected", r.Name)
			note(!r.Connected && r.Lag > 0 && r.LagMS > 0, "behind", r.Name)
		}
		for _, s := range view.Servers {
			note(s.State == client.Down, "down", s.Name)
		}
		for _, s := range view.Unavailable.Segments {
			note(true, "unavailable", s.Name)
		}
		if strings.Join(got, " ") != want {
			return fmt.Errorf("got %q (%v), want %q", got, err, want) //nolint:errorlint // It may be nil.
		}
		return nil
	})
	found, err := f.Store().Locate(f.ctx, "t", "lost", nil)
	f.must(err)
	if found.Available || len(found.Replicas) != 1 || found.Replicas[0].Server.State != client.Down {
		t.Fatalf("got %+v", found)
	}
}

func TestTheLogSaysWhoChangedWhat(t *testing.T) {
	f := start(t, clustertest.Options{})
	a, b := segment("t", "a", 1, "x"), segment("t", "b", 1, "x")
	first := f.apply(declare("x"), add(a), add(b))
	_, others := f.roles()
	req, err := http.NewRequestWithContext(f.ctx, http.MethodPost, others[0].URL+"/v1/changes", strings.NewReader(`{"id":"mine","ops":[
		{"op":"server","server":"y","state":"draining","address":"y.example:1","zone":"north"},
		{"op":"move","table":"t","segment":"a","from":"x","to":"y"},
		{"op":"drop","table":"t","segment":"b"}]}`))
	f.must(err)
	req.Header.Set(client.WriterHeader, "rebalancer")
	req.Header.Set("X-Request-Id", "r-17")
	resp, err := f.HTTP().Do(req)
	f.must(err)
	f.must(resp.Body.Close())
	f.apply(add(segment("t", "brief", 1, "x")))
	named := f.member(others[1])
	named.Writer = "janitor"
	last, err := named.Apply(f.ctx, ops(drop("t", "brief")))
	f.must(err)
	f.same("writer", f.log(last - 1)[0].Writer, "janitor (127.0.0.1)")

	moved, line := segment("t", "a", 1, "y"), f.log(first)[0]
	f.same("log line", line, client.LogLine{
		Version: first + 1, ID: "mine", Time: max(line.Time, 1), Writer: "rebalancer (127.0.0.1)", RequestID: "r-17",
		Remove: []client.SegmentRef{{Table: "t", Name: "b"}}, Put: []client.Segment{moved},
		Servers: map[string]client.State{"y": client.Draining}, Addresses: map[string]string{"y": "y.example:1"},
	})
	diff, _, err := collect(f.Store().Diff(f.ctx, first, nil))
	f.must(err)
	f.same("diff", diff, []client.Difference{
		{Server: &client.Pair[client.Server]{After: &client.Server{Name: "y", State: client.Draining, Address: "y.example:1", External: true, Zone: "north"}}},
		{Segment: &client.Pair[client.Segment]{Before: &a, After: &moved}},
		{Segment: &client.Pair[client.Segment]{Before: &b}},
	})
	found, err := f.Store().Locate(f.ctx, "t", "b", nil)
	f.must(err)
	if found.Segment != nil || len(found.Changes) != 2 || found.Changes[0].Writer != line.Writer || len(found.Changes[0].Remove) != 1 {
		t.Fatalf("a dropped segment: %+v", found)
	}
	_, err = f.Store().Locate(f.ctx, "t", "never", nil)
	f.expectError(err, http.StatusNotFound)
}
