package run

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/check/recording"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/jsonl"
)

// tailEvery is short beside the time for which any store keeps its log.
const tailEvery = 500 * time.Millisecond

// logTail is the copy of the log so far.
type logTail struct {
	sync.Mutex
	out   *jsonl.Writer
	after uint64
}

// readLog copies the log up to its head. r.log is held.
func (r *runner) readLog(ctx context.Context) (err error) {
	// A member that is cut off in the middle of a reply would hold it for ever.
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	stream, err := r.store.Log(ctx, r.log.after)
	if err != nil {
		return err
	}
	defer stream.Close()
	for line := range jsonl.Until(stream.All(), &err) {
		r.log.out.Add(line)
		r.log.after = line.Version
	}
	return err
}

// tailLog copies the log as it grows, since the store trims it. Once loadOver
// is closed it reads to the head one last time, and notes that as the final version.
func (r *runner) tailLog(ctx context.Context, loadOver <-chan struct{}) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-loadOver:
			err := keepTrying(ctx, "read the log", r.readLog)
			r.header.FinalVersion = r.log.after
			return err
		case <-time.After(tailEvery):
		}
		r.log.Lock()
		err := r.readLog(ctx)
		r.log.Unlock()
		if reply, ok := errors.AsType[*client.Error](err); ok && reply.StatusCode == http.StatusGone {
			return fmt.Errorf("the log was gone before it could be read, so the run cannot be checked: %w", reply)
		}
	}
}

// aroundRestore records both sides of a restore, which starts a new log and
// forgets the ids of changes. Writers are held meanwhile and router 0 has every
// change, so the restore has no excuse for losing one. Queries and the balancer go on.
func (r *runner) aroundRestore(ctx context.Context, restore func() (cluster.Injected, error)) error {
	select {
	case r.interrupt <- struct{}{}:
	default:
	}
	r.writing.Lock()
	defer r.writing.Unlock()
	r.log.Lock()
	defer r.log.Unlock()
	for seen := uint64(0); seen != r.log.after; {
		seen = r.log.after
		if _, err := r.awaitNodes(ctx, r.Routers[:1], seen); err != nil {
			return err
		}
		if err := keepTrying(ctx, "read the log", r.readLog); err != nil {
			return err
		}
	}
	did, err := restore()
	if err != nil {
		return err
	}
	var report struct {
		Sourceless []string
		Withheld   []client.SegmentRef
	}
	if err := json.Unmarshal(did.Report, &report); err != nil {
		return fmt.Errorf("the restore's report: %w", err)
	}
	found := recording.Restored{Sourceless: report.Sourceless, Withheld: report.Withheld}
	if err := keepTrying(ctx, "read the restored store", func(ctx context.Context) (err error) {
		if found.Version, found.Settings, err = r.readSettings(ctx); err != nil {
			return err
		}
		if found.Servers, err = collect(r.bulk().Servers(ctx, &found.Version)); err != nil {
			return err
		}
		found.Placement, err = collect(r.bulk().Placement(ctx, &found.Version))
		return err
	}); err != nil {
		return err
	}
	r.log.after = found.Version
	return jsonl.WriteFile(r.dir.Path(recording.Restores+recording.Stream(fmt.Sprintf("-%020d", found.Version))), slices.Values([]recording.Restored{found}))
}

func collect[T any](stream *client.Stream[T], err error) ([]T, error) {
	if err != nil {
		return nil, err
	}
	defer stream.Close()
	all := slices.Collect(jsonl.Until(stream.All(), &err))
	return all, err
}
