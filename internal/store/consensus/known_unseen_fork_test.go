package consensus_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/store/consensus"
	"github.com/tidemark/tidemark/internal/testkit"
)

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
	r, err := tryRecovery(s, router)
	if err != nil && !strings.Contains(err.Error(), "another history") {
		t.Fatal(err)
	}
	testkit.KnownBug(t, "after old disks that no router noticed, and a crash, a recovery takes a router's history in place of the disk's",
		err == nil && r.Newer != nil && r.Newer.Taken && slices.Contains(r.Newer.Removed, "t/acknowledged"))
}
