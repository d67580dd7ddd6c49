package server

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/schema"
)

// piece is a Parquet file that never changes.
type piece struct {
	path, sha256 string
	rows         int
	// checked is its stamp when it last had that checksum.
	checked *atomic.Pointer[stamp]
	// blocks are known from its first check on.
	blocks *atomic.Pointer[blockSums]
	// census is the last that was taken of it.
	census *atomic.Pointer[census]
}

func pieceAt(path, sha256 string) piece {
	return piece{path: path, sha256: sha256, checked: new(atomic.Pointer[stamp]), blocks: new(atomic.Pointer[blockSums]), census: new(atomic.Pointer[census])}
}

// writePiece saves a SELECT's rows. The more columns it is said to have, the smaller are its row groups.
func (e *engine) writePiece(ctx context.Context, rows int, sql string, columns ...duck.Column) (piece, error) {
	return e.makePiece(rows, func(path string) error {
		conn, err := e.checker.Connect()
		if err != nil {
			return err
		}
		defer conn.Close()
		return conn.Exec(ctx, fmt.Sprintf("COPY (%s) TO %s (FORMAT parquet, ROW_GROUP_SIZE %d)", sql, duck.Text(path), schema.GroupRows(columns)))
	})
}

func (e *engine) makePiece(rows int, write func(path string) error) (p piece, err error) {
	p = pieceAt(e.scratchPath(), "")
	p.rows = rows
	if err = write(p.path); err == nil {
		var at stamp
		blocks := new(blockSums)
		p.sha256, at, err = checksumOf(p.path, blocks)
		p.blocks.Store(blocks)
		p.checked.Store(&at)
	}
	if err != nil {
		return p, errors.Join(err, os.RemoveAll(p.path))
	}
	return p, nil
}

// merge makes one piece of a replica's last few, and returns those.
func (e *engine) merge(ctx context.Context, r *replica) ([]piece, error) {
	first, rows := toMerge(r.pieces)
	last := *r
	if last.pieces = r.pieces[first:]; len(last.pieces) == 1 {
		return nil, nil
	}
	if err := e.verify(ctx, (*replica).checkBytes, &last); err != nil { // A copy of a damaged piece would look sound.
		return nil, err
	}
	p, err := e.writePiece(ctx, rows, fromFiles(&last), r.cursor.Columns...)
	if err != nil {
		return nil, err
	}
	r.pieces = append(r.pieces[:first:first], p)
	return last.pieces, nil
}

// A piece with fullPiece rows is left alone, since progress stands still during a merge.
const largePiece, fullPiece = 8192, 250_000

// toMerge returns the first of the last pieces that should be one, and their rows. Each small piece then has over twice the rows
// of the next, so their number grows only with the logarithm of the rows. Large ones wait to make a full one, so a busy stream's rows are copied once.
func toMerge(pieces []piece) (first, rows int) {
	reach := func(joins func(p piece) bool) {
		for first, rows = len(pieces)-1, pieces[len(pieces)-1].rows; first > 0 && joins(pieces[first-1]); first-- {
			rows += pieces[first-1].rows
		}
	}
	if reach(func(p piece) bool { return p.rows < fullPiece }); rows < fullPiece {
		reach(func(p piece) bool { return p.rows <= 2*rows && p.rows < largePiece })
	}
	return first, rows
}

// sweeper removes a discarded piece once every query that may have found it has ended.
type sweeper struct {
	mu      sync.Mutex
	begun   uint64   // How many queries have begun. Each has its number.
	running []uint64 // In order.
	waiting []discarded
	removed func(path string)
}

type discarded struct {
	path  string
	begun uint64
}

// enter must come before a query looks for its replicas.
func (s *sweeper) enter() (leave func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.begun++
	s.running = append(s.running, s.begun)
	return s.leaver(s.begun)
}

// linger is for work that a running query leaves behind. It keeps every piece that any of them may have found.
func (s *sweeper) linger() (leave func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.running = slices.Insert(s.running, 0, s.running[0])
	return s.leaver(s.running[0])
}

func (s *sweeper) leaver(number uint64) func() {
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		at := slices.Index(s.running, number)
		s.running = slices.Delete(s.running, at, at+1)
		s.sweep()
	}
}

// discard is for pieces that no new query can find, apart from those to keep.
func (s *sweeper) discard(pieces, keep []piece) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, p := range pieces {
		if !slices.Contains(keep, p) {
			s.waiting = append(s.waiting, discarded{p.path, s.begun})
		}
	}
	s.sweep()
}

func (s *sweeper) sweep() {
	for len(s.waiting) > 0 && (len(s.running) == 0 || s.running[0] > s.waiting[0].begun) {
		_ = os.Remove(s.waiting[0].path) // The next start tries again.
		s.removed(s.waiting[0].path)
		s.waiting = s.waiting[1:]
	}
}
