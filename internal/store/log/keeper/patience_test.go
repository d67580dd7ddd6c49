package keeper_test

import (
	"context"
	"io"
	"log/slog"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tidemark/tidemark/internal/protocol/logentry"
	"github.com/tidemark/tidemark/internal/store/log/checkpointfile"
	"github.com/tidemark/tidemark/internal/store/log/history"
	"github.com/tidemark/tidemark/internal/store/log/keeper"
	"github.com/tidemark/tidemark/placement"
)

// hungAndSlow are two members. The first never sends its file, and the second takes longer than the first was given.
type hungAndSlow struct{ *other }

func (hungAndSlow) Others() []string { return []string{"hung", "slow"} }

func (p hungAndSlow) Stream(ctx context.Context, name, path string, read func(io.Reader) error) error {
	var begins <-chan time.Time
	if name == "slow" {
		begins = time.After(3500 * time.Millisecond)
	}
	select {
	case <-begins:
		return p.other.Stream(ctx, name, path, read)
	case <-ctx.Done():
		return ctx.Err()
	}
}

func TestAWipedMemberGoesPastOneThatDoesNotSendItsFile(t *testing.T) {
	r := newFilesRig(t, time.Hour)
	r.writeAndFile()
	r.otherFiles()
	r.awaitTrimmed()

	dir := t.TempDir()
	wiped := keeper.New(keeper.Config{
		Log: r.log, History: history.New(logentry.Position{}, nil), Dir: dir, KeepVersions: 10, KeepBytes: 1 << 20,
		File: checkpointfile.File(filepath.Join(dir, "own")), Peers: hungAndSlow{r.other},
		Registerer: prometheus.NewRegistry(), Logger: slog.New(slog.DiscardHandler),
		Applied: func(*placement.Snapshot, []keeper.Version) {}, Loaded: func(*placement.Snapshot) {},
	})
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { wiped.Run(t.Context()) })
	r.await("the wiped member has loaded", func() bool { return wiped.Err() == nil })
}
