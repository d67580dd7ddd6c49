package keeper_test

import (
	"fmt"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/tidemark/tidemark/internal/protocol/logentry"
	"github.com/tidemark/tidemark/internal/store/consensus/membertest"
	"github.com/tidemark/tidemark/internal/store/log/changelog"
	"github.com/tidemark/tidemark/internal/store/log/history"
	"github.com/tidemark/tidemark/internal/store/log/keeper"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

// A full log is trimmed every second, and has so many keys that a compaction
// takes longer than that.
func TestCompactionsDoNotPileUpBehindAFullLog(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	member := membertest.Single(t)
	etcd := member.Client()
	r := &rig{t: t, ctx: t.Context(), history: history.New(logentry.Position{}, nil), snapshot: placement.Empty(0)}
	r.log, r.head = changelog.Open(etcd, membertest.Identity), logentry.Genesis(membertest.Identity, 0)
	for batch := range 600 {
		puts := make([]clientv3.Op, 128)
		for i := range puts {
			puts[i] = clientv3.OpPut(fmt.Sprint("ballast/", batch, "/", i), "")
		}
		testkit.Must(etcd.Txn(r.ctx).Then(puts...).Commit())
	}
	r.keeper = keeper.New(keeper.Config{
		Log: r.log, History: r.history, Dir: t.TempDir(), KeepVersions: 10, KeepBytes: 1 << 20, Registerer: prometheus.NewRegistry(), Logger: slog.New(slog.DiscardHandler),
		Applied: func(*placement.Snapshot, []keeper.Version) {}, Loaded: func(*placement.Snapshot) {},
	})
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { r.keeper.Run(r.ctx) })
	running.Go(func() { r.keeper.Tend(r.ctx) })

	for _, wantCompacting := range []bool{true, false} {
		for began := time.Now(); (member.Backlog() > 0) != wantCompacting; time.Sleep(20 * time.Millisecond) {
			if time.Since(began) > time.Minute {
				t.Fatalf("after a minute of changes, etcd has been compacting for %v without a break", member.Backlog())
			}
			r.write(1)
		}
	}
	r.expectInStep()
}
