package consensus_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/netx"
	"github.com/tidemark/tidemark/internal/protocol/feedwire"
	"github.com/tidemark/tidemark/internal/protocol/logentry"
	"github.com/tidemark/tidemark/internal/store/backup"
	"github.com/tidemark/tidemark/internal/store/consensus"
	"github.com/tidemark/tidemark/internal/store/consensus/membertest"
	"github.com/tidemark/tidemark/internal/store/log/changelog"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

func TestRecoverAsksAReplacedMemberAtItsNewAddress(t *testing.T) {
	t.Parallel()
	s := newStore(t, 3)
	fresh := membertest.Configs(t, 3)[2]
	to := consensus.Address{URL: fresh.Members["store-2"], PeerURL: fresh.Peers["store-2"]}
	s.stop(2)
	s.replace(0, "store-2", to)
	s.move(2, to)
	s.start(2)
	s.ready(2)
	eventually(t, "the new address", func(context.Context) error {
		if s.members[0].URL("store-2") != to.URL {
			return errors.New("store-0 has yet to hear of it")
		}
		return nil
	})
	s.stop(0)
	s.write(2)
	s.stop(1, 2)
	s.start(2)
	folder := testkit.Must(consensus.OpenOffline(s.configs[0].Dir, "", ""))
	defer folder.Close()
	if err := folder.CheckBest(t.Context(), new(netx.Network)); err == nil || !strings.Contains(err.Error(), "store-2 has a longer log") {
		t.Errorf("got %v", err)
	}
}

// version is one step of a history, in which each step adds a segment.
type version struct {
	entry    logentry.Entry
	at       logentry.Position
	snapshot *placement.Snapshot
	trail    []byte // Of the versions before it.
}

func (v version) add(id placement.SegmentID, name string) version {
	delta := &placement.Delta{Tables: []placement.TableDelta{{Name: "t", Put: []placement.Segment{{ID: id, Name: name, End: 1}}}}}
	snapshot := testkit.Must(v.snapshot.Seal(delta))
	entry := logentry.New(v.at, nil, testkit.Must(delta.AppendBinary(nil)))
	before := feedwire.EncodeStep(feedwire.Step{Version: v.at.Version, Digest: v.snapshot.Digest()})
	return version{entry, entry.Position(), snapshot, slices.Concat(v.trail, before)}
}

// router serves the version as a router would to a recovery.
func (v version) router(t *testing.T) (url string) {
	mux := http.NewServeMux()
	mux.HandleFunc("/v1/status", func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, `{"name":"router","identity":%q,"version":%d}`, membertest.Identity, v.at.Version)
	})
	mux.HandleFunc(feedwire.CheckpointPath, func(w http.ResponseWriter, _ *http.Request) {
		_ = feedwire.WriteCheckpoint(w, feedwire.Label{Identity: membertest.Identity, Position: v.at}, v.snapshot)
	})
	mux.HandleFunc(feedwire.DigestsPath, func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(v.trail) })
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	return server.URL
}

func TestRecoverTellsARouterOfAnotherHistoryFromOneThatIsBehind(t *testing.T) {
	t.Parallel()
	s := newStore(t, 1)
	commit := func(after version, next ...version) {
		var entries []logentry.Entry
		for _, v := range next {
			entries = append(entries, v.entry)
		}
		testkit.Check(changelog.Open(s.members[0].Client(), membertest.Identity).Append(t.Context(), after.at, entries))
		s.stop(0)
	}
	genesis := version{at: logentry.Genesis(membertest.Identity, 0), snapshot: placement.Empty(0)}
	first := genesis.add(1, "first")
	commit(genesis, first)
	forgetCommits := consensus.MarkCommitted(s.configs[0].Dir)
	s.start(0)
	s.ready(0)
	second := first.add(2, "in flight")
	commit(first, second, second.add(3, "in flight too"))
	behind, other := second.router(t), first.add(4, "acknowledged").router(t)
	preferRouter := false
	recoverWith := func(routers ...string) (*backup.Report, error) {
		folder := testkit.Must(consensus.OpenOffline(s.configs[0].Dir, "", ""))
		defer folder.Close()
		return backup.Recover(t.Context(), folder, backup.Options{Network: new(netx.Network), Routers: routers, PreferRouter: preferRouter, Above: 1, DryRun: true})
	}

	if _, err := recoverWith(other); err == nil || !strings.Contains(err.Error(), "another history") {
		t.Errorf("with both histories committed, the recovery gave %v", err)
	}
	forgetCommits()
	if r := testkit.Must(recoverWith(behind)); r.Using != 3 || r.Newer != nil || len(r.Unasked) > 0 {
		t.Errorf("beside a router that is only behind: %+v", r)
	}
	if _, err := recoverWith(other); err == nil || !strings.Contains(err.Error(), "--prefer-router") {
		t.Errorf("with a disk whose last versions may have been acknowledged, the recovery gave %v", err)
	}
	if _, err := recoverWith(behind, other); err == nil || !strings.Contains(err.Error(), "another history") {
		t.Errorf("with a router in each history, the recovery gave %v", err)
	}
	preferRouter = true
	if r := testkit.Must(recoverWith(other)); r.From != 3 || r.Using != 2 || r.Newer == nil || !slices.Equal(r.Newer.Added, []string{"t/acknowledged"}) {
		t.Errorf("told to prefer a router that is at a lower version: %+v", r)
	}
}
