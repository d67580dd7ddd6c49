package main

import (
	"context"
	"crypto/sha256"
	"database/sql"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"github.com/google/renameio/v2"

	"github.com/tidemark/tidemark/client"
)

// storage is a folder with ID.parquet for each replica, and ID.json to describe it.
// A segment's uri is the path of its Parquet file, and its content is that file's SHA-256.
type storage struct {
	dir  string
	db   *sql.DB
	held sync.Map // From id to client.SegmentInfo.

	columns sync.Map // From id to []column.
}

func openStorage(dir string) (*storage, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	db, err := sql.Open("duckdb", "")
	if err != nil {
		return nil, err
	}
	s := &storage{dir: dir, db: db}
	entries, _ := os.ReadDir(dir) // Whatever cannot be read is loaded again.
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) == ".json" {
			var segment client.SegmentInfo
			text, _ := os.ReadFile(filepath.Join(dir, entry.Name()))
			if json.Unmarshal(text, &segment) == nil && s.describe(context.Background(), segment.ID) == nil {
				s.held.Store(segment.ID, segment)
				s.verify(segment.ID)
			}
		}
	}
	return s, os.MkdirAll(dir, 0o750)
}

func (s *storage) path(id uint64, extension string) string {
	return filepath.Join(s.dir, fmt.Sprint(id, extension))
}

// read returns a file's bytes only if they are the segment's.
func read(path string, segment client.SegmentInfo) ([]byte, error) {
	data, err := os.ReadFile(path)
	if err == nil && fmt.Sprintf("%x", sha256.Sum256(data)) != segment.Content {
		return nil, fmt.Errorf("the SHA-256 of %s is not the content of segment %q", path, segment.Name)
	}
	return data, err
}

// verify reads a replica's whole file, and stops holding it if that is gone or damaged.
func (s *storage) verify(id uint64) (sound bool) {
	segment, _ := s.Lookup(id)
	_, err := read(s.path(id, ".parquet"), segment)
	if err != nil {
		s.held.Delete(id)
	}
	return err == nil
}

func (s *storage) IDs() iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		s.held.Range(func(id, _ any) bool { return yield(id.(uint64)) })
	}
}

func (s *storage) Lookup(id uint64) (client.SegmentInfo, bool) {
	value, _ := s.held.Load(id)
	segment, ok := value.(client.SegmentInfo)
	return segment, ok
}

func (s *storage) Load(ctx context.Context, segments []client.SegmentInfo) error {
	for _, segment := range segments {
		data, err := read(strings.TrimPrefix(segment.URI, "file://"), segment)
		if err != nil {
			return err
		}
		path := s.path(segment.ID, ".parquet")
		if err := renameio.WriteFile(path, data, 0o400); err != nil {
			return err
		}
		if err := s.scan(ctx, segment.ID); err != nil {
			return errors.Join(fmt.Errorf("segment %q cannot be queried: %w", segment.Name, err), os.Remove(path))
		}
		text, _ := json.Marshal(segment) // Strings and integers cannot fail.
		if err := renameio.WriteFile(s.path(segment.ID, ".json"), text, 0o400); err != nil {
			return err
		}
		s.held.Store(segment.ID, segment)
	}
	// The files are synced, but their names survive a power loss only once the folder is.
	dir, err := os.Open(s.dir)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// scan decodes every value in a file, and compares its times with a number, as queries do. A checksum
// shows only that the file is as it was published, and a load lets older copies be unloaded.
func (s *storage) scan(ctx context.Context, id uint64) error {
	_, err := s.db.ExecContext(ctx, `SELECT count(time >= 0), max(hash(COLUMNS(*))) `+fromParquet(s.path(id, ".parquet")))
	if err != nil {
		return err
	}
	return s.describe(ctx, id)
}

func (s *storage) Unload(ids []uint64) (err error) {
	for _, id := range ids {
		s.held.Delete(id)
		err = errors.Join(err, os.RemoveAll(s.path(id, ".json")), os.RemoveAll(s.path(id, ".parquet")))
		s.columns.Delete(id)
	}
	return err
}
