package store_test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

func replaceOp(table string, drop []string, add ...client.Segment) client.Op {
	return client.Op{Op: client.OpReplace, Segment: client.Segment{Table: table}, Drop: drop, Add: add}
}

func declareAs(name string, state client.State) client.Op {
	return client.Op{Op: client.OpServer, Server: name, State: state}
}

func (f fleet) revert(r client.Revert) client.Reverted {
	f.t.Helper()
	done, err := f.Store().Revert(f.ctx, r)
	f.must(err)
	done.Version = 0
	return done
}

func (f fleet) view() client.Cluster {
	f.t.Helper()
	view, err := f.Store().Cluster(f.ctx)
	f.must(err)
	return view
}

// whileLoading does something after job has ordered a load on server 0, and before
// that server confirms it.
func (f fleet) whileLoading(job func() error, meanwhile func()) {
	f.t.Helper()
	f.delayLoads(0, 3*time.Second)
	var running errgroup.Group
	running.Go(job)
	f.eventually(func() error {
		if f.view().Servers[0].Loading == 0 {
			return errors.New("no load is ordered")
		}
		return nil
	})
	meanwhile()
	f.delayLoads(0, 0)
	f.must(running.Wait())
}

// slowly is for tests that need a revert to wait for servers: a dropped segment
// is soon unloaded, and a load may take any time.
var slowly = []string{"--confirm-timeout=1h", "--grace=100ms"}

func TestARevertKeepsTheSettingsAndServersThatAreSetWhileItLoads(t *testing.T) {
	f := start(t, clustertest.Options{Servers: 1, StoreFlags: slowly})
	a := segment("t", "a", 1, server(0))
	f.apply(declare("x"), declare("y"), add(a), settings("t", map[string]string{"quota_qps": "1"}))
	bad := f.apply(drop("t", "a"), settings("t", map[string]string{"quota_qps": "2", "x_note": "bad"}), declareAs("x", client.Draining), declareAs("y", client.Down))
	f.awaitStub(0, 0, 0)
	var done client.Reverted
	f.whileLoading(func() (err error) {
		done, err = f.Store().Revert(f.ctx, client.Revert{From: bad, To: bad})
		return err
	}, func() {
		f.apply(settings("t", map[string]string{"quota_qps": "3"}), declareAs("x", client.Down))
	})
	f.same("revert", done, client.Reverted{Version: done.Version, Restored: 1, Servers: 1, Tables: 1, Kept: 2, KeptNames: []string{"server x", "table t"}})
	view := f.view()
	f.same("settings", view.Tables[0].Settings, map[string]string{"quota_qps": "3"})
	f.same("x and y", []client.State{view.Servers[1].State, view.Servers[2].State}, []client.State{client.Down, client.Up})
	f.same("placement", f.head(), listingOf(a))
}

func TestARevertDoesNotBringBackATableThatIsDroppedWhileItLoads(t *testing.T) {
	f := start(t, clustertest.Options{Servers: 1, StoreFlags: slowly})
	f.apply(add(segment("t", "a", 1, server(0))))
	bad := f.apply(drop("t", "a"))
	f.awaitStub(0, 0, 0)
	f.whileLoading(func() error {
		_, err := f.Store().Revert(f.ctx, client.Revert{From: bad, To: bad})
		return err
	}, func() { f.apply(client.Op{Op: client.OpDropTable, Segment: client.Segment{Table: "t"}}) })
	f.same("placement", f.head(), listing{})
}

func TestAReplaceIsRevertedWholeWhileADownReplicasServerReturns(t *testing.T) {
	f := start(t, clustertest.Options{Routers: 1, Servers: 2, StoreFlags: slowly})
	inputs := []client.Segment{segment("t", "a", 1, server(0)), segment("t", "b", 2, server(0))}
	f.apply(each(inputs, add)...)
	away := f.Node("server:1")
	f.must(away.Terminate(f.ctx))
	bad := f.apply(replaceOp("t", []string{"a", "b"}, segment("", "c", 3, server(0), server(1))))
	f.awaitStub(0, 1, 0)
	var done client.Reverted
	f.whileLoading(func() (err error) {
		done, err = f.Store().Revert(f.ctx, client.Revert{From: bad, To: bad})
		return err
	}, func() {
		f.must(away.Start())
		f.eventually(func() error {
			if c, listed := f.head()["t/c"]; listed && len(c.Replicas) != 2 {
				return fmt.Errorf("the replica is not back: %+v", c)
			}
			return nil
		})
	})
	f.same("placement", f.head(), listingOf(inputs...))
	f.expectRows("t", done.Version, 2, 3)
}

func TestARevertNeverLeavesHalfAReplaceUnasked(t *testing.T) {
	f := start(t, clustertest.Options{})
	f.apply(declare("x"), declare("y"))
	for table, c := range map[string]struct {
		later client.Op
		kept  []string
		left  []string // After a partial revert.
	}{
		"rewritten": {put(segment("rewritten", "c", 4, "y")), []string{"a", "b", "c"}, []string{"a", "b", "c"}},
		"compacted": {replaceOp("compacted", []string{"c"}, segment("", "d", 3, "x")), []string{"a", "b", "c"}, []string{"a", "b", "d"}},
		"reused":    {add(segment("reused", "a", 50, "x")), []string{"a", "b", "c"}, []string{"a", "b"}},
	} {
		f.apply(add(segment(table, "a", 1, "x")), add(segment(table, "b", 2, "x")))
		bad := f.apply(replaceOp(table, []string{"a", "b"}, segment("", "c", 3, "x")))
		f.apply(c.later)
		before := f.head()
		want := client.Reverted{Kept: len(c.kept)}
		for _, name := range c.kept {
			want.KeptNames = append(want.KeptNames, table+"/"+name)
		}
		f.same(table, f.revert(client.Revert{From: bad, To: bad}), want)
		f.same(table+": placement", f.head(), before)

		f.revert(client.Revert{From: bad, To: bad, Partial: true})
		var left []string
		for _, s := range f.head() {
			if s.Table == table {
				left = append(left, s.Name)
			}
		}
		f.same(table+": forced", slices.Sorted(slices.Values(left)), c.left)
	}
}

func TestAReplaceWhoseInputCannotReturnKeepsItsOutput(t *testing.T) {
	f := start(t, clustertest.Options{})
	f.apply(declare("x"), declare("y"), add(segment("t", "a", 1, "x")), add(segment("t", "b", 2, "y")))
	bad := f.apply(replaceOp("t", []string{"a", "b"}, segment("", "c", 3, "x")))
	f.apply(client.Op{Op: client.OpRetireServer, Server: "y"})
	f.same("kept", f.revert(client.Revert{From: bad, To: bad}).KeptNames, []string{"t/a", "t/b", "t/c"})
	f.same("placement", f.head(), listingOf(segment("t", "c", 3, "x")))
}

func TestARevertIsNotForcedUnasked(t *testing.T) {
	f := start(t, clustertest.Options{})
	f.apply(declare("x"), declare("y"), add(segment("t", "a", 1, "x")))
	moved := f.apply(move("t", "a", "x", "y"))
	f.apply(declareAs("x", client.Down))
	_, err := f.Store().Revert(f.ctx, client.Revert{From: moved, To: moved})
	f.expectError(err, http.StatusConflict, "force")
	_, err = f.Store().Import(f.ctx, jsonLines([]client.Segment{segment("t", "a", 1, "x")}), f.asOfNow(client.ImportOptions{}))
	if err == nil {
		t.Error("an import put the segment on a server that is down")
	}
	f.same("placement", f.head(), listingOf(segment("t", "a", 1, "y")))
}

func TestAnImportKeepsWhatAWriterReplacesWhileItRuns(t *testing.T) {
	f := start(t, clustertest.Options{Servers: 1, StoreFlags: slowly})
	f.apply(declare("x"), declare("y"), add(segment("t", "input", 1, "x")), add(segment("t", "moved", 1, "x")))
	// Its moves stand or fall each by itself.
	file := []client.Segment{segment("t", "new", 1, server(0)), segment("t", "input", 1, "y"), segment("t", "moved", 1, "x", "y")}
	later := []client.Segment{segment("t", "output", 1, "x"), segment("t", "reborn", 9, "x")}
	var done client.ImportProgress
	f.whileLoading(func() (err error) {
		done, err = f.Store().Import(f.ctx, jsonLines(file), f.asOfNow(client.ImportOptions{Prune: true}))
		return err
	}, func() {
		f.apply(drop("t", "input"), add(later[0]), put(later[1]), move("t", "moved", "x", "y"))
	})
	f.same("placement", f.head(), listingOf(file[0], file[2], later[0], later[1]))
	f.same("committed and kept", []int{done.Committed, done.Kept}, []int{2, 1})
}

func TestIfVersionCoversSettingsAndServers(t *testing.T) {
	f := start(t, clustertest.Options{})
	seen := f.apply(declare("x"), declare("y"), add(segment("t", "a", 1, "x")))
	f.apply(settings("t", map[string]string{"quota_qps": "5"}), declareAs("y", client.Down))
	guarded := func(op client.Op) reply {
		return f.change(f.Node("store:0"), client.Change{IfVersion: &seen, Ops: []client.Op{op}})
	}
	f.expect(guarded(settings("t", map[string]string{"quota_qps": "6"})), http.StatusConflict, `setting "quota_qps"`)
	f.expect(guarded(declare("y")), http.StatusConflict, `server "y"`)
	f.expect(guarded(client.Op{Op: client.OpDropTable, Segment: client.Segment{Table: "t"}}), http.StatusConflict, `setting "quota_qps"`)
	f.expect(guarded(settings("t", map[string]string{"x_other": "1"})), http.StatusOK)
	f.expect(guarded(declare("x")), http.StatusOK)
}

func TestAVersionThatAnyMemberHasServedIsNeverAheadOfTheHead(t *testing.T) {
	f := start(t, clustertest.Options{})
	f.apply(declare("x"), add(segment("t", "first", 1, "x")))
	members := f.Nodes(cluster.Store)
	var writers errgroup.Group
	for w := range 6 {
		writers.Go(func() error {
			for i := range int64(300) {
				member := members[w%len(members)]
				stream, err := f.member(member).Placement(f.ctx, nil)
				if err != nil {
					return err
				}
				_, _ = io.Copy(io.Discard, stream) // Only its version is wanted.
				_ = stream.Close()
				r, err := f.tryChange(f.ctx, member, client.Change{IfVersion: &stream.Version, Ops: []client.Op{put(segment("t", fmt.Sprint(w), i, "x"))}})
				if err != nil || r.Status != http.StatusOK {
					return errors.Join(err, fmt.Errorf("writer %d got %+v", w, r))
				}
			}
			return nil
		})
	}
	f.must(writers.Wait())
}

func TestAReplaceByEqualRowsIsRevertedWithTheCopyThatIsStillHeld(t *testing.T) {
	f := start(t, clustertest.Options{Servers: 1, StoreFlags: []string{"--grace=1h"}})
	f.apply(add(segment("t", "s", 5, server(0))))
	_, others := f.roles()
	bad := f.apply(replaceOp("t", []string{"s"}, segment("", "s", 5, server(0))))
	f.delayLoads(0, time.Hour)
	done, err := f.member(others[0]).Revert(f.ctx, client.Revert{From: bad, To: bad})
	f.must(err)
	f.same("revert", done, client.Reverted{Version: bad + 1, Restored: 1})
	f.awaitStub(0, 2, 0)
	f.same("the same revert again", f.revert(client.Revert{From: bad, To: bad}), client.Reverted{})
}

func TestAnImportSwapsACompactionsInputsForItsOutputInOneVersion(t *testing.T) {
	f := start(t, clustertest.Options{})
	before := f.apply(declare("x"), add(segment("t", "a", 1, "x")), add(segment("t", "b", 2, "x")))
	output := segment("t", "c", 3, "x")
	done, err := f.Store().Import(f.ctx, jsonLines([]client.Segment{output}), f.asOfNow(client.ImportOptions{Prune: true}))
	f.must(err)
	f.same("version", done.Version, before+1)
	f.same("placement", f.head(), listingOf(output))
}

func TestARevertedReplaceDoesNotGiveUpTheLastConfirmedCopyOfItsRows(t *testing.T) {
	f := start(t, clustertest.Options{Servers: 1})
	f.apply(declare("x"), add(segment("t", "a", 1, "x")), add(segment("t", "b", 2, "x")))
	bad := f.apply(replaceOp("t", []string{"a", "b"}, segment("", "c", 3, server(0))))
	_, err := f.Store().Revert(f.ctx, client.Revert{From: bad, To: bad})
	f.expectError(err, http.StatusConflict, "force")
	f.same("forced", f.revert(client.Revert{From: bad, To: bad, Force: true}), client.Reverted{Restored: 2, Removed: 1})
}
