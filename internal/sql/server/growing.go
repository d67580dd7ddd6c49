package server

// A growing replica copies its stream into small Parquet files, its pieces, so a query reads it just as it reads a sealed one.
// Each poll holds a new *replica in the last one's place, with the pieces and the progress that belong together.
// Pieces do not outlast the process: the store has a restarted server load the segment again.

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/stream"
)

const pollEvery = 100 * time.Millisecond

// growth is what only a growing replica has.
type growth struct {
	source   fs.FileInfo // Of the stream, as this load first opened it.
	cursor   stream.Cursor
	progress int64
}

// follow catches up with a segment's stream, and then polls it for as long as the replica is held.
func (e *engine) follow(ctx context.Context, r *replica) error {
	file, start, err := e.openStream(r.URI)
	if err != nil {
		return err
	}
	if r, err = e.begin(ctx, r, file, start); err != nil {
		return errors.Join(err, file.Close())
	}
	e.held.Store(r.ID, r)
	e.following.Go(func() {
		defer file.Close() // While it is open, no other file can get its inode.
		e.keepUp(r, file)
	})
	return nil
}

// begin returns a replica with the rows that its stream has now.
func (e *engine) begin(ctx context.Context, r *replica, file *os.File, start int64) (_ *replica, err error) {
	if r.source, err = file.Stat(); err != nil {
		return nil, err
	}
	if r.cursor, err = stream.At(file, start); err != nil {
		return nil, err
	}
	if err := e.checkBookmark(r, file); err != nil {
		return nil, err
	}
	if r, err = e.poll(ctx, r); err != nil {
		return nil, e.nameBadLine(ctx, r, err)
	}
	if err := r.checkFirstRow(); err != nil {
		e.sweeper.discard(r.pieces, nil)
		return nil, err
	}
	e.growing.Store(r.ID, struct{}{})
	if err := e.saveBookmark(r); err != nil {
		e.sweeper.discard(r.pieces, nil)
		return nil, err
	}
	return r, nil
}

func (e *engine) keepUp(r *replica, opened *os.File) {
	marked, markedAt := r.cursor.Offset, time.Time{}
	for stalled, held := false, true; held; {
		if !backoff.Sleep(e.life, pollEvery) {
			return // A server that is stopping still answers. Its next start removes the pieces.
		}
		next, err := e.poll(e.life, r)
		// Routers on older versions still ask for a segment that a commit has ended. Its stream may go on in another file.
		if err == nil && e.stateOf(r.ID) == client.Released {
			next.progress = r.progress
		}
		if errors.Is(err, errRotated) || errors.Is(err, fs.ErrNotExist) {
			next = withFirstRowOf(opened, next)
		}
		held = e.held.CompareAndSwap(r.ID, r, next)
		e.sweeper.discard(r.pieces, next.pieces)
		r = next
		if held && r.cursor.Offset != marked && time.Since(markedAt) >= bookmarkEvery {
			if markedAt = time.Now(); e.saveBookmark(r) == nil { // Otherwise the last one stands, and it is tried again.
				marked = r.cursor.Offset
			}
		}
		if err != nil && !stalled && e.life.Err() == nil {
			e.logger.Error("a growing segment has stalled", "table", r.Table, "segment", r.Name, "uri", r.URI, "error", e.nameBadLine(e.life, r, err))
			e.checkDatabase(e.life)
		}
		stalled = err != nil
	}
	e.sweeper.discard(r.pieces, nil)
}

// poll returns a replica with the stream's new rows, or after an error the old one. The order is what makes
// progress true: note the time, read to the end, store the rows, and only then publish that time.
func (e *engine) poll(ctx context.Context, old *replica) (*replica, error) {
	r := *old
	r.progress = time.Now().UnixMilli() - 1 // More rows can come within this millisecond.
	if err := e.catchUp(ctx, &r, old.pieces); err != nil {
		e.sweeper.discard(r.pieces, old.pieces)
		return old, err
	}
	return &r, nil
}

// catchUp discards each piece that it merges, unless that is one of those in use.
func (e *engine) catchUp(ctx context.Context, r *replica, inUse []piece) error {
	file, _, err := e.openStream(r.URI)
	if err != nil {
		return err
	}
	defer file.Close()
	if r.pieces == nil {
		if err := e.addPiece(ctx, r, nil); err != nil {
			return err
		}
	}
	info, err := file.Stat()
	if err != nil {
		return err
	}
	if !os.SameFile(info, r.source) {
		return errRotated
	}
	for {
		rows, next, err := r.cursor.Next(file, info.Size())
		if err != nil || next.Offset == r.cursor.Offset {
			return err
		}
		if err := e.addPiece(ctx, r, rows); err != nil {
			return batchError{r.cursor, next.Offset, err}
		}
		r.cursor = next
		client.LoadAdvanced(ctx)
		merged, err := e.merge(ctx, r)
		if err != nil {
			return err
		}
		e.sweeper.discard(merged, inUse)
	}
}

// addPiece stores rows, and holds them against the segment's bounds as a load would.
func (e *engine) addPiece(ctx context.Context, r *replica, rows []stream.Row) error {
	values := make([]string, len(r.cursor.Columns))
	for i, c := range r.cursor.Columns {
		values[i] = fmt.Sprintf("CAST(lines.texts[%d] AS %s) AS %s", i+1, c.Type, duck.Name(c.Name))
	}
	texts, _ := json.Marshal(rows) // Strings cannot fail.
	sql := "SELECT " + strings.Join(values, ", ") + ` FROM (SELECT unnest(from_json($1, '[["VARCHAR"]]'))) lines(texts)`
	p, err := e.writePiece(ctx, len(rows), sql, string(texts))
	if err != nil {
		return err
	}
	if r.pieces = append(slices.Clip(r.pieces), p); len(r.pieces) == 1 {
		if err := e.describe(ctx, r); err != nil {
			return err
		}
	}
	alone := *r
	alone.pieces, alone.Rows = []piece{p}, int64(len(rows))
	return e.check(ctx, &alone)
}

// Progress implements client.Grower.
func (e *engine) Progress() map[uint64]int64 {
	progress := map[uint64]int64{}
	for id := range e.growing.Range {
		if r := e.replica(id.(uint64)); r != nil {
			progress[r.ID] = r.progress
		}
	}
	return progress
}

// leastProgress is 0 if no replica is growing.
func leastProgress(replicas []*replica) (least int64) {
	for _, r := range replicas {
		if r.Growing && (least == 0 || r.progress < least) {
			least = r.progress
		}
	}
	return least
}
