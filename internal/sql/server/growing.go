package server

// A growing replica copies its stream into small Parquet files, its pieces, so a query reads it just as it reads a sealed one.
// Each poll holds a new *replica in the last one's place, with the pieces and the progress that belong together.
// Pieces do not outlast the process: the store has a restarted server load the segment again.

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/stream"
)

const pollEvery = 100 * time.Millisecond

// growth is what only a growing replica has.
type growth struct {
	cursor   stream.Cursor
	pieces   []piece
	progress int64
}

// follow catches up with a segment's stream, and then polls it for as long as the replica is held.
// It does not stop at a commit: a router on an older version still needs the later rows from this segment.
func (e *engine) follow(ctx context.Context, r *replica) error {
	r, err := e.poll(ctx, r)
	if err != nil {
		return err
	}
	e.growing.Store(r.ID, struct{}{})
	e.held.Store(r.ID, r)
	e.following.Go(func() {
		for stalled, held := false, true; held && backoff.Sleep(e.life, pollEvery); {
			next, err := e.poll(e.life, r)
			if err != nil && !stalled && e.life.Err() == nil {
				e.logger.Error("a growing segment has stalled", "table", r.Table, "segment", r.Name, "uri", r.URI, "error", err)
				e.checkDatabase(e.life)
			}
			stalled = err != nil
			held = e.held.CompareAndSwap(r.ID, r, next)
			e.sweeper.discard(r.pieces, next.pieces)
			r = next
		}
		e.sweeper.discard(r.pieces, nil)
	})
	return nil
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
	file, start, err := e.openStream(r.URI)
	if err != nil {
		return err
	}
	defer file.Close()
	if r.pieces == nil {
		if r.cursor, err = stream.At(file, start); err != nil {
			return err
		}
		if err := e.addPiece(ctx, r, nil); err != nil {
			return err
		}
	}
	info, err := file.Stat()
	if err != nil {
		return err
	}
	for {
		rows, next, err := r.cursor.Next(file, info.Size())
		if err != nil || next.Offset == r.cursor.Offset {
			return err
		}
		if err := e.addPiece(ctx, r, rows); err != nil {
			return fmt.Errorf("a line between bytes %d and %d: %w", r.cursor.Offset, next.Offset, err)
		}
		r.cursor = next
		merged, err := e.merge(ctx, r)
		if err != nil {
			return err
		}
		e.sweeper.discard(merged, inUse)
	}
}

func (e *engine) openStream(uri string) (_ *os.File, start int64, _ error) {
	name, offset, _ := strings.Cut(uri, "#")
	start, err := strconv.ParseInt(offset, 10, 64)
	switch {
	case err != nil || start < 0:
		return nil, 0, errors.New("a growing segment's uri must be FILE#OFFSET")
	case e.streams == "":
		return nil, 0, errors.New("a server needs --streams to take a growing segment")
	}
	file, err := os.OpenInRoot(e.streams, name)
	return file, start, err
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
