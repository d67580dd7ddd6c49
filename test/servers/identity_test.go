package servers

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/protocol/feedwire"
	"github.com/tidemark/tidemark/internal/store/backup"
	"github.com/tidemark/tidemark/placement"
)

func (s *scene) apply(ops ...client.Op) uint64 {
	s.t.Helper()
	version, err := s.Store().Apply(s.t.Context(), client.Change{Ops: ops})
	s.must(err)
	return version
}

func put(seg client.Segment) client.Op { return client.Op{Op: client.OpPut, Segment: seg} }

// sourced is segment n with a content, and a file that says the same.
func (s *scene) sourced(content string, n int, servers ...int) client.Segment {
	seg := segment(n, servers...)
	path := filepath.Join(s.Dir(), seg.Name+".data")
	s.must(os.WriteFile(path, []byte(content), 0o600))
	seg.Content, seg.URI = content, "file://"+path
	return seg
}

// account is what a server holds, as name#id and state.
func (s *scene) account(server int) (all []string) {
	lines, _ := collect(s, func(ctx context.Context) (*client.Stream[client.Holding], error) {
		return client.ListHoldings(ctx, s.HTTP(), s.server(server).URL)
	})
	for _, h := range lines {
		all = append(all, fmt.Sprintf("%s#%d %s", h.Name, h.ID, h.State))
	}
	return all
}

// checksum asks for the whole table many times, and wants one complete answer.
func (s *scene) checksum() string {
	s.t.Helper()
	q, sums := client.Query{Table: table, MinVersion: s.head()}, []string{}
	for range 30 {
		a, err := s.Router(0).Query(s.t.Context(), q)
		s.must(err)
		sums = append(sums, a.Checksum)
	}
	if sums = slices.Compact(sums); len(sums) > 1 {
		s.t.Fatalf("one placement gives the results %v", sums)
	}
	return sums[0]
}

// problem is why the first offline replica of s0 is so, by every member's word.
func (s *scene) problem(words string) error {
	for _, member := range s.Nodes(cluster.Store) {
		at, err := (&client.Store{URLs: []string{member.URL}, HTTP: s.HTTP()}).Locate(s.t.Context(), table, "s0", nil)
		if err != nil {
			return err
		}
		if last := at.Replicas[len(at.Replicas)-1]; last.State != client.Offline || !strings.Contains(last.Problem, words) {
			return fmt.Errorf("%s has the replicas as %+v", member.Name, at.Replicas)
		}
	}
	return nil
}

func TestReplicasThatLoadedDifferentDataAreNeverBothOnline(t *testing.T) {
	s := start(t, 1, 3, segment(1, 0))
	first := s.sourced("100", 0, 0, 1)
	s.apply(put(first))
	old := s.checksum()

	// The data is refreshed behind the store's back.
	refreshed := s.sourced("999", 0, 0, 1)
	s.apply(put(first))
	if status, reply := s.attempt(move(0, 1, 2)); status != http.StatusServiceUnavailable || !strings.Contains(reply, "other data") {
		t.Fatalf("a move to a server that loads other data gave %d %s", status, reply)
	}
	leader, err := s.Leader(t.Context())
	s.must(err)
	leader.Kill() // The digest is in the log, and not only in its memory.
	s.must(s.server(1).Wipe())
	s.restart(leader, s.server(1))
	s.eventually(func() error { return s.problem("other data") })
	s.must(is("what the wiped server holds", s.holds(1), "[]"))
	s.must(is("the result", s.checksum(), old))

	// It mends itself once the data is back, and a new content is loaded everywhere.
	s.sourced("100", 0)
	s.eventually(func() error { return is("offline", s.offline(), "[]") })
	s.sourced("999", 0)
	s.apply(put(refreshed))
	s.apply(move(0, 1, 2))
	if s.checksum() == old {
		t.Error("a new content was not loaded")
	}
}

func TestContentAndURIAreInEveryViewButARouters(t *testing.T) {
	s := start(t, 1, 2, segment(1, 0))
	want := s.sourced("é \"1\"", 0, 0)
	before := s.head()
	s.apply(put(want))
	s.apply(client.Op{Op: client.OpReplicas, Segment: client.Segment{Table: table, Name: "s0", Replicas: []string{name(1)}}})
	want.Replicas = []string{name(1)}
	listed, _ := s.placement()
	diff, _ := collect(s, func(ctx context.Context) (*client.Stream[client.Difference], error) {
		return s.Store().Diff(ctx, before, nil)
	})
	for view, got := range map[string]client.Segment{"placement": listed[0], "log": s.logAfter(before)[1].Put[0], "diff": *diff[0].Segment.After} {
		s.must(is(view, encode(got), encode(want)))
	}

	s.checksum()
	req, err := http.NewRequestWithContext(t.Context(), http.MethodGet, s.Node("router:0").URL+feedwire.CheckpointPath, nil)
	s.must(err)
	req.Header.Set(feedwire.IdentityHeader, s.Identity())
	feedwire.StateFormat(req.Header)
	resp, err := s.HTTP().Do(req)
	s.must(err)
	defer resp.Body.Close()
	data, err := io.ReadAll(resp.Body)
	s.must(err)
	held, err := placement.Read(bytes.NewReader(data[bytes.LastIndex(data, []byte("tidemark")):]), nil)
	s.must(err)
	if seg, ok := held.Table(table).Lookup("s0"); !ok || seg.Content+seg.URI != "" {
		t.Errorf("the router holds %+v", seg)
	}
}

func encode(value any) string {
	data, _ := json.Marshal(value)
	return string(data)
}

func TestADiffShowsASegmentThatWasReplacedByItsLike(t *testing.T) {
	s := start(t, 1, 1, segment(0, 0))
	before := s.head()
	s.apply(client.Op{Op: client.OpReplace, Segment: client.Segment{Table: table}, Drop: []string{"s0"}, Add: []client.Segment{{
		Name: "s0", Start: new(int64(0)), End: new(int64(1)), Rows: 1, Replicas: []string{name(0)},
	}}})
	diff, _ := collect(s, func(ctx context.Context) (*client.Stream[client.Difference], error) {
		return s.Store().Diff(ctx, before, nil)
	})
	if len(diff) != 1 || !diff[0].OtherData {
		t.Errorf("the diff is %s", encode(diff))
	}
}

func TestContentThatIsListedAgainUsesTheCopyThatAServerStillHas(t *testing.T) {
	s := start(t, 1, 1, segment(1, 0))
	seg := s.sourced("100", 0, 0)
	s.apply(put(seg))
	held := s.account(0)
	s.apply(client.Op{Op: client.OpDrop, Segment: client.Segment{Table: table, Name: "s0"}})
	s.delayLoads(0, time.Hour)
	_, err := s.Store().Import(t.Context(), strings.NewReader(encode(seg)), client.ImportOptions{Base: s.head()})
	s.must(err)
	s.must(is("held", s.account(0), fmt.Sprint(held)))
}

// restore backs up, makes the changes, and then restores without the members' disks or the routers' trails.
func (s *scene) restore(changes []client.Op, flags ...string) (report backup.Report) {
	s.t.Helper()
	run := func(args ...string) []byte {
		cmd := exec.CommandContext(s.t.Context(), s.Binary(), args...)
		cmd.Stderr = s.t.Output()
		out, err := cmd.Output()
		s.must(err)
		return out
	}
	file, members := filepath.Join(s.t.TempDir(), "backup"), s.Nodes(cluster.Store)
	run("backup", file, "--stores", members[0].URL)
	s.must(s.WaitVersion(s.t.Context(), s.apply(changes...)))
	s.must(clustertest.LoseTrails(s.t.Context(), s.Cluster))
	for _, member := range members {
		s.must(member.Wipe())
	}
	s.must(json.Unmarshal(run(append(flags, "restore", file, "--dir", members[0].Dir, "--name", members[0].Name, "--above=1", "--json")...), &report))
	s.restart(members...)
	clustertest.Settle(s.t, s.Cluster)
	return report
}

func TestASegmentThatARestoreLostIsAddedAgainWithoutALoad(t *testing.T) {
	s := start(t, 1, 2, segment(0, 0))
	lost := put(segment(1, 0))
	s.restore([]client.Op{lost}, "--no-roll-forward=true")
	s.eventually(func() error { return is("orphans", strings.Count(fmt.Sprint(s.account(0)), "orphan"), "1") })
	orphaned := fmt.Sprint(s.account(0))
	s.delayLoads(0, time.Hour)
	s.delayLoads(1, time.Hour)

	// A change that orders the orphan and fails must not cost it.
	if status, reply := s.attempt(lost, put(segment(2, 1))); status != http.StatusServiceUnavailable {
		t.Fatalf("got %d %s", status, reply)
	}
	s.eventually(func() error { return is("after a failed change", s.account(0), orphaned) })

	if status, reply := s.attempt(lost); status != http.StatusOK {
		t.Fatalf("got %d %s", status, reply)
	}
	s.must(is("held", s.account(0), strings.Replace(orphaned, "orphan", "kept", 1)))
	s.apply(client.Op{Op: client.OpDrop, Segment: client.Segment{Table: table, Name: "s1"}})
	s.eventually(func() error {
		return is("once dropped", s.account(0), strings.Replace(orphaned, "orphan", "released", 1))
	})
}

func TestRollingForwardRecoversWhatRoutersDoNotHold(t *testing.T) {
	s := start(t, 1, 2, segment(2, 0))
	early, late := s.sourced("early", 1, 0), s.sourced("late", 0, 0)
	s.apply(put(early))
	far := client.Segment{Table: "far", Name: "f", Content: "c", Replicas: []string{"outside"}}
	report := s.restore([]client.Op{put(late), {Op: client.OpServer, Server: "outside", State: client.Up}, put(far)})
	s.must(is("tables not recovered", report.Inexact, "[far]"))
	s.must(is("segments not recovered", report.Sourceless, "[far/f]"))
	listed, _ := s.placement()
	s.must(is("placement", encode(listed[:2]), encode([]client.Segment{late, early})))
	s.sourced("changed", 0)
	if status, reply := s.attempt(move(0, 0, 1)); !strings.Contains(reply, "other data") {
		t.Errorf("the data digest was lost: a move gave %d %s", status, reply)
	}
}

func TestARewoundStoreGivesFreshIDsAndServersKeepTheirData(t *testing.T) {
	t.Parallel()
	const grace = time.Second
	s := &scene{t: t, Cluster: clustertest.Start(t, clustertest.Options{Routers: 1, Servers: 2, StoreFlags: []string{"--grace", grace.String()}})}
	members, router := s.Nodes(cluster.Store), s.Node("router:0")
	each := func(do func(*cluster.Node) error) {
		for _, member := range members {
			member.Kill()
		}
		for _, member := range members {
			s.must(do(member))
		}
		s.restart(members...)
	}
	each((*cluster.Node).SaveDisk)
	s.apply(put(segment(10, 0)), put(segment(11, 1)))
	s.apply(put(segment(12, 1)))
	s.must(router.Wipe())
	each((*cluster.Node).RestoreDisk)
	s.restart(router)

	// The server would refuse s0 under the id that s10 had.
	s.eventually(func() error {
		status, reply := s.attempt(put(segment(0, 0)))
		if strings.Contains(reply, "s10") {
			t.Fatalf("s0 was given a forgotten id: %s", reply)
		}
		return is("the status of "+reply, status, "200")
	})
	s.apply(put(segment(1, 0)))
	a, err := s.Router(0).Query(t.Context(), client.Query{Table: table, MinVersion: s.head()})
	s.must(err)
	s.must(covers(a, []client.Segment{segment(0), segment(1)}))

	// Once a later release has run its course, so would any of theirs have.
	s.apply(client.Op{Op: client.OpDrop, Segment: client.Segment{Table: table, Name: "s1"}})
	s.awaitHolds(0, "[s0 s10]")
	s.must(is("the other server", s.holds(1), "[s11 s12]"))
}

func TestTheExportOfASegmentWithManyLongNamedReplicasImports(t *testing.T) {
	s := start(t, 1, 1, segment(0, 0))
	wide := segment(1)
	var ops []client.Op
	for i := range 1100 {
		server := fmt.Sprintf("%04d", i) + strings.Repeat("x", 1020)
		ops, wide.Replicas = append(ops, client.Op{Op: client.OpServer, Server: server, State: client.Up}), append(wide.Replicas, server)
	}
	s.apply(append(ops, put(wide))...)
	file := filepath.Join(t.TempDir(), "export.jsonl")
	run := func(args ...string) {
		if out, err := exec.CommandContext(t.Context(), s.Binary(), append(args, "--stores", s.Node("store:0").URL)...).CombinedOutput(); err != nil {
			t.Fatalf("%s: %v: %.500s", args[0], err, out)
		}
	}
	run("export", "--out", file)
	s.apply(client.Op{Op: client.OpDrop, Segment: client.Segment{Table: table, Name: "s1"}})
	run("import", file, "--base", fmt.Sprint(s.head()))
	listed, _ := s.placement()
	s.must(is("imported", encode(listed[1:]), encode([]client.Segment{wide})))
}
