package mirror

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/sql/source"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

// raced is a folder in which something may happen as a walk ends.
type raced struct {
	source.Folder
	walks int
	after func(walk int, seen []source.Entry) []source.Entry
	// So many of the next walks miss their first name.
	misses    atomic.Int64
	walkTakes atomic.Int64
}

func (r *raced) Walk(ctx context.Context) ([]source.Entry, error) {
	seen, err := r.Folder.Walk(ctx)
	time.Sleep(time.Duration(r.walkTakes.Load()))
	if r.misses.Add(-1) >= 0 {
		seen = seen[1:]
	}
	if r.walks++; r.after != nil {
		seen = r.after(r.walks, seen)
	}
	return seen, err
}

func (r *raced) write(name string, rows int) { r.writeValue(name, rows, 0) }

func (r *raced) writeValue(name string, rows, value int) {
	testkit.Check(os.MkdirAll(filepath.Dir(r.URI(name)), 0o750))
	testkit.Check(parquet.WriteFile(r.URI(name), slices.Repeat([]struct{ N int }{{value}}, rows)))
}

func (r *raced) remove(name string)       { testkit.Check(os.RemoveAll(r.URI(name))) }
func (r *raced) move(from, to string)     { testkit.Check(os.Rename(r.URI(from), r.URI(to))) }
func (r *raced) link(name, target string) { testkit.Check(os.Symlink(r.URI(target), r.URI(name))) }

// newPass has no store to reach, so its run fails if it gets as far as publishing.
func newPass(t *testing.T) (*pass, *raced) {
	folder := &raced{Folder: testkit.Must(source.At(t.TempDir())).Sub("t")}
	testkit.Check(os.Mkdir(folder.URI(""), 0o750))
	m := New(Config{Store: new(client.Store), Logger: slog.New(slog.DiscardHandler)})
	own := &table{Mirror: m, name: "t", folder: folder, notices: m.notices}
	return &pass{table: own, settings: placement.Attrs{}, segments: map[string]client.Segment{}}, folder
}

// try makes one attempt, with the pass's own segments and settings in place of a store.
func (p *pass) try(ctx context.Context) (rows int64, err error) {
	defer func() {
		if err == nil {
			p.succeeded()
		}
	}()
	p.mounts, p.rolled = nil, false
	if err := p.examine(ctx); err != nil {
		return 0, err
	}
	if err := p.awaitRoll(ctx); err != nil {
		return 0, err
	}
	change, result, err := p.change()
	if err != nil || len(change.Ops) == 0 {
		return result.Rows, err
	}
	c := candidate{p.activity, p.effect()}
	if err := p.await(ctx, &c); err != nil {
		return 0, err
	}
	if err := p.checkIntact(ctx, &c); err != nil {
		return 0, err
	}
	for _, op := range change.Ops {
		if delete(p.segments, op.Name); op.Op == client.OpPut {
			p.segments[op.Name] = op.Segment
		}
		maps.Copy(p.settings, op.Settings)
	}
	return result.Rows, nil
}

// want checks the first state that is published.
func (p *pass) want(t *testing.T, rows int64) {
	t.Helper()
	got, err := p.try(t.Context())
	for try := 0; errors.Is(err, errUnsettled) && try < 1000; try++ {
		time.Sleep(time.Millisecond)
		got, err = p.try(t.Context())
	}
	if got != rows || err != nil {
		t.Errorf("got %d rows and %v, want %d rows", got, err, rows)
	}
}

func (p *pass) wantHeld(t *testing.T, saying string) {
	t.Helper()
	if rows, err := p.try(t.Context()); err == nil || !strings.Contains(err.Error(), saying) {
		t.Errorf("got %d rows and %v, want a failure with %q", rows, err, saying)
	}
}
