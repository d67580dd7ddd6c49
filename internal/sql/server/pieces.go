package server

import (
	"context"
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/source"
)

// piece is a Parquet file that never changes.
type piece struct {
	path, sha256 string
	rows         int
}

// piecesOf returns a replica's files. A sealed one has one.
func (e *engine) piecesOf(r *replica) []piece {
	if r.Growing {
		return r.pieces
	}
	return []piece{{path: e.path(r.ID, ".parquet"), sha256: r.SHA256}}
}

func checksumOf(path string) (string, error) {
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	return source.SHA256(file)
}

// writePiece saves a SELECT's rows. The name is new, since DuckDB remembers footers by path, and has a dot, so that a restart removes it.
func (e *engine) writePiece(ctx context.Context, rows int, sql string, args ...string) (piece, error) {
	p := piece{path: filepath.Join(e.dir, "."+rand.Text()+".parquet"), rows: rows}
	conn, err := e.checker.Connect()
	if err != nil {
		return p, err
	}
	defer conn.Close()
	if err = conn.Exec(ctx, "COPY ("+sql+") TO "+duck.Text(p.path), args...); err == nil {
		p.sha256, err = checksumOf(p.path)
	}
	if err != nil {
		return p, errors.Join(err, os.RemoveAll(p.path))
	}
	return p, nil
}

// merge makes one piece of a replica's last few, and returns those. Each piece then has over twice the rows of
// the next, so their number, and the times that a row is copied, grow only with the logarithm of the rows.
func (e *engine) merge(ctx context.Context, r *replica) ([]piece, error) {
	first := len(r.pieces) - 1
	rows := r.pieces[first].rows
	for first > 0 && r.pieces[first-1].rows <= 2*rows && r.pieces[first-1].rows < fullPiece {
		first--
		rows += r.pieces[first].rows
	}
	last := *r
	if last.pieces = r.pieces[first:]; len(last.pieces) == 1 {
		return nil, nil
	}
	if err := e.checkBytes(&last); err != nil { // A copy of a damaged piece would look sound.
		e.giveUp(r)
		return nil, err
	}
	p, err := e.writePiece(ctx, rows, e.fromFiles(&last))
	if err != nil {
		return nil, err
	}
	r.pieces = append(r.pieces[:first:first], p)
	return last.pieces, nil
}

// fullPiece is the number of rows from which a piece is left alone, since progress stands still during a merge.
const fullPiece = 250_000

// sweeper removes a discarded piece once every query that may have found it has ended.
type sweeper struct {
	mu      sync.Mutex
	begun   uint64   // How many queries have begun. Each has its number.
	running []uint64 // In order.
	waiting []discarded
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
	number := s.begun
	s.running = append(s.running, number)
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.running = slices.DeleteFunc(s.running, func(n uint64) bool { return n == number })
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
		s.waiting = s.waiting[1:]
	}
}
