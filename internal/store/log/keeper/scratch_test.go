package keeper_test

import (
	"context"
	"log/slog"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tidemark/tidemark/internal/protocol/logentry"
	"github.com/tidemark/tidemark/internal/store/consensus/membertest"
	"github.com/tidemark/tidemark/internal/store/log/changelog"
	"github.com/tidemark/tidemark/internal/store/log/history"
	"github.com/tidemark/tidemark/internal/store/log/keeper"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

// On an external etcd nothing else would notice that folder, and the member would keep the lead.
func TestALeaderThatCannotWriteToItsFolderStillTrimsTheLog(t *testing.T) {
	t.Parallel()
	r := &rig{t: t, history: history.New(logentry.Position{}, nil), snapshot: placement.Empty(0), head: logentry.Genesis(membertest.Identity, 0)}
	r.log = changelog.Open(membertest.Single(t).Client(), membertest.Identity)
	r.keeper = keeper.New(keeper.Config{
		Log: r.log, History: r.history, Dir: os.DevNull, KeepVersions: 10, KeepBytes: 1 << 20, Registerer: prometheus.NewRegistry(), Logger: slog.New(slog.DiscardHandler),
		Applied: func(*placement.Snapshot, []keeper.Version) {}, Loaded: func(*placement.Snapshot) {},
	})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	var running sync.WaitGroup
	t.Cleanup(func() { cancel(); running.Wait() })
	running.Go(func() { r.keeper.Run(ctx) })
	running.Go(func() { r.keeper.Tend(ctx) })
	r.ctx = ctx
	r.write(30)
	r.awaitTrimmed()
	if c := testkit.Must(keeper.ReadCheckpoint(ctx, r.log, "", nil)); c.Snapshot.Verify() != nil || c.At.Version < 20 {
		t.Errorf("the checkpoint is at %v", c.At)
	}
}
