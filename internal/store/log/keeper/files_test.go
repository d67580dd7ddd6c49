package keeper_test

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tidemark/tidemark/internal/protocol/logentry"
	"github.com/tidemark/tidemark/internal/store/consensus/membertest"
	"github.com/tidemark/tidemark/internal/store/log/changelog"
	"github.com/tidemark/tidemark/internal/store/log/checkpointfile"
	"github.com/tidemark/tidemark/internal/store/log/history"
	"github.com/tidemark/tidemark/internal/store/log/keeper"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

// other is the one other member, as far as its file goes.
type other struct {
	file   checkpointfile.File
	silent atomic.Bool
}

func (*other) Others() []string { return []string{"other"} }

func (o *other) Call(_ context.Context, _, _, _ string, _ io.Reader, out any) (err error) {
	if o.silent.Load() {
		return errors.New("no contact")
	}
	*out.(*logentry.Position), err = o.file.Position()
	return err
}

func (o *other) Stream(_ context.Context, _, _ string, read func(io.Reader) error) error {
	file, err := os.Open(string(o.file))
	if err != nil {
		return err
	}
	defer file.Close()
	return read(file)
}

// filesRig is a leader with a file, and one other member whose file the test writes.
type filesRig struct {
	*rig
	own   checkpointfile.File
	other *other
}

func newFilesRig(t *testing.T, patience time.Duration) *filesRig {
	t.Parallel()
	dir := t.TempDir()
	r := &filesRig{
		rig: &rig{t: t, history: history.New(logentry.Position{}, nil), snapshot: placement.Empty(0), head: logentry.Genesis(membertest.Identity, 0)},
		own: checkpointfile.File(filepath.Join(dir, "own")), other: &other{file: checkpointfile.File(filepath.Join(dir, "other"))},
	}
	r.log = changelog.Open(membertest.Single(t).Client(), membertest.Identity)
	r.keeper = keeper.New(keeper.Config{
		Log: r.log, History: r.history, Dir: dir, KeepVersions: 10, KeepBytes: 1 << 20, File: r.own, Peers: r.other, FilesPatience: patience,
		Registerer: prometheus.NewRegistry(), Logger: slog.New(slog.DiscardHandler),
		Applied: func(*placement.Snapshot, []keeper.Version) {}, Loaded: func(*placement.Snapshot) {},
	})
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	var running sync.WaitGroup
	t.Cleanup(func() { cancel(); running.Wait() })
	running.Go(func() { r.keeper.Run(ctx) })
	running.Go(func() { r.keeper.Tend(ctx) })
	r.ctx = ctx
	return r
}

func (r *filesRig) await(what string, done func() bool) {
	r.t.Helper()
	for !done() {
		if r.ctx.Err() != nil {
			r.t.Fatalf("waited in vain until %s", what)
		}
		time.Sleep(20 * time.Millisecond)
	}
}

// writeAndFile adds enough versions for a checkpoint, and waits for the leader's own.
func (r *filesRig) writeAndFile() {
	r.write(20)
	r.await("the leader has written its file", func() bool {
		at, err := r.own.Position()
		return err == nil && at.Version+5 > r.head.Version
	})
}

func (r *filesRig) otherFiles() { r.must(r.other.file.Save(r.ctx, r.head, r.snapshot)) }

func (r *filesRig) oldest() uint64 { return testkit.Must(r.log.Oldest(r.ctx)).Version }

func TestTheLogIsTrimmedOnlyAsFarAsEveryMembersFile(t *testing.T) {
	r := newFilesRig(t, time.Hour)
	r.write(7)
	r.otherFiles()
	r.writeAndFile()
	r.await("the log is trimmed", func() bool { return r.oldest() > 0 })

	// A later file from a history that was lost stands for nothing.
	r.must(r.other.file.Save(r.ctx, logentry.Position{Version: r.head.Version, Hash: logentry.Hash{1}}, r.snapshot))
	r.writeAndFile()
	time.Sleep(2500 * time.Millisecond) // Two rounds of the leader's.
	if got := r.oldest(); got != 7 {
		t.Fatalf("the log starts after version %d, but the other member's last good file is of 7", got)
	}
	r.otherFiles()
	r.awaitTrimmed()
	if _, _, err := r.log.OpenCheckpoint(r.ctx); !errors.Is(err, changelog.ErrInFiles) {
		t.Fatalf("etcd's checkpoint gives %v", err)
	}
}

func TestASilentMemberSendsCheckpointsToEtcdUntilItIsBack(t *testing.T) {
	r := newFilesRig(t, time.Second)
	r.other.silent.Store(true)
	r.writeAndFile()
	r.writeAndFile()
	r.awaitTrimmed()
	// The silent member needs no file of anyone's.
	c, err := keeper.ReadCheckpoint(r.ctx, r.log, r.other.file, nil)
	if err != nil || c.At != r.head || c.Snapshot.Digest() != r.snapshot.Digest() {
		t.Fatalf("etcd's checkpoint is at %v: %v", c.At, err)
	}

	r.other.silent.Store(false)
	r.writeAndFile()
	r.otherFiles()
	r.await("files take over", func() bool { return testkit.Must(r.log.Filed(r.ctx)) > c.At.Version })
}

func TestAMemberMakesGoodItsOwnFile(t *testing.T) {
	r := newFilesRig(t, time.Hour)
	r.write(3)
	r.otherFiles()
	old := testkit.Must(os.ReadFile(string(r.other.file)))
	r.writeAndFile()
	r.otherFiles()
	r.awaitTrimmed()
	sound := func() bool {
		c, err := r.own.Read(func(logentry.Position) error { return nil })
		return err == nil && c.At.Version >= r.oldest()
	}

	r.must(os.Remove(string(r.own)))
	r.await("a running member writes the file that it lacks", sound)

	good := testkit.Must(os.ReadFile(string(r.own)))
	for name, content := range map[string][]byte{"old": old, "cut short": good[:len(good)-1], "empty": nil} {
		file := checkpointfile.File(filepath.Join(t.TempDir(), "checkpoint"))
		r.must(os.WriteFile(string(file), content, 0o600))
		if _, err := keeper.ReadCheckpoint(r.ctx, r.log, file, nil); !errors.Is(err, changelog.ErrInFiles) {
			t.Errorf("a file that is %s, and no other member, gave %v", name, err)
		}
		testkit.Must(keeper.ReadCheckpoint(r.ctx, r.log, file, r.other))
		if c, err := keeper.ReadCheckpoint(r.ctx, r.log, file, nil); err != nil || c.Snapshot.Digest() != r.snapshot.Digest() {
			t.Errorf("a file that is %s was not replaced with the other member's: %v", name, err)
		}
	}
}
