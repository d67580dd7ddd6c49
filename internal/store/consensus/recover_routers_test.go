package consensus_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/netx"
	"github.com/tidemark/tidemark/internal/protocol/logentry"
	"github.com/tidemark/tidemark/internal/store/backup"
	"github.com/tidemark/tidemark/internal/store/consensus"
	"github.com/tidemark/tidemark/internal/store/consensus/membertest"
	"github.com/tidemark/tidemark/internal/store/log/changelog"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

var genesis = version{at: logentry.Genesis(membertest.Identity, 0), snapshot: placement.Empty(0)}

// commitAndStop appends one version to the log of a store of one member.
func commitAndStop(s *store, after, next version) {
	testkit.Check(changelog.Open(s.members[0].Client(), membertest.Identity).Append(s.t.Context(), after.at, []logentry.Entry{next.entry}))
	s.stop(0)
}

func tryRecovery(s *store, routers ...string) (*backup.Report, error) {
	folder := testkit.Must(consensus.OpenOffline(s.configs[0].Dir, "", ""))
	defer folder.Close()
	return backup.Recover(s.t.Context(), folder, backup.Options{Network: new(netx.Network), Routers: routers, Above: 1, DryRun: true})
}

func TestRecoverKeepsADisksLastChangeOnceARouterHasSeenTheStoreGoBack(t *testing.T) {
	t.Parallel()
	s, first := newStore(t, 1), genesis.add(1, "first")
	commitAndStop(s, genesis, first)
	forgetCommits := consensus.MarkCommitted(s.configs[0].Dir)
	s.start(0)
	s.ready(0)
	commitAndStop(s, first, first.add(2, "acknowledged"))
	forgetCommits() // As a crash does.

	other := first.add(3, "lost").add(4, "lost too")
	mux := http.NewServeMux()
	mux.Handle("/", httputil.NewSingleHostReverseProxy(testkit.Must(url.Parse(other.router(t)))))
	mux.HandleFunc("/v1/status", func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, `{"identity":%q,"version":%d,"feed":{"lost":true}}`, membertest.Identity, other.at.Version)
	})
	router := httptest.NewServer(mux)
	defer router.Close()
	if _, err := tryRecovery(s, router.URL); err == nil || !strings.Contains(err.Error(), "another history") {
		t.Errorf("the recovery gave %v", err)
	}
}

func TestRecoverKeepsADisksLastChangeThoughNoRouterSawTheStoreGoBack(t *testing.T) {
	t.Parallel()
	s, first := newStore(t, 1), genesis.add(1, "first")
	commitAndStop(s, genesis, first)
	forgetCommits := consensus.MarkCommitted(s.configs[0].Dir)
	s.start(0)
	s.ready(0)
	commitAndStop(s, first, first.add(2, "acknowledged"))
	router := first.add(3, "lost").add(4, "lost too").router(t)
	if _, err := tryRecovery(s, router); err == nil || !strings.Contains(err.Error(), "another history") {
		t.Fatalf("while the disk notes its commit, the recovery gave %v", err)
	}

	forgetCommits() // As a crash does.
	if r, err := tryRecovery(s, router); err == nil || !strings.Contains(err.Error(), "another history") {
		t.Errorf("after the crash, the recovery gave %+v, %v", r, err)
	}
}

func TestAnyRouterMayShowThatALaterPlacementCameByWayOfTheDisk(t *testing.T) {
	t.Parallel()
	s, first := newStore(t, 1), genesis.add(1, "first")
	commitAndStop(s, genesis, first)
	old := first.add(2, "second")
	began := old
	began.trail = nil
	fresh := began.add(3, "third").router(t)
	if r, err := tryRecovery(s, fresh, old.add(3, "third").router(t)); err != nil || r.Using != 3 {
		t.Errorf("beside an older router, the recovery gave %+v, %v", r, err)
	}
	fresher := began.add(3, "third").add(4, "fourth").router(t)
	if r, err := tryRecovery(s, fresher, old.add(3, "third").router(t)); err != nil || r.Using != 4 {
		t.Errorf("beside an older router that is behind, the recovery gave %+v, %v", r, err)
	}
	if _, err := tryRecovery(s, fresher, first.add(5, "forked").add(6, "forked too").router(t)); err == nil || !strings.Contains(err.Error(), "another history") {
		t.Errorf("beside a router of another history, the recovery gave %v", err)
	}
}
