package server

// The engine's folder has ID.parquet for each replica, and ID.json to describe it.

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"path/filepath"
	"strings"

	"github.com/google/renameio/v2"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/sql/duck"
)

type replica struct {
	client.SegmentInfo
	columns []duck.Column
}

func (e *engine) path(id uint64, extension string) string {
	return filepath.Join(e.dir, fmt.Sprint(id, extension))
}

func (e *engine) replica(id uint64) *replica {
	value, _ := e.held.Load(id)
	r, _ := value.(*replica)
	return r
}

// reopen holds each replica that is sound. The store has any other loaded again.
func (e *engine) reopen(ctx context.Context) error {
	entries, err := os.ReadDir(e.dir)
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) != ".json" {
			continue
		}
		r := new(replica)
		text, err := os.ReadFile(filepath.Join(e.dir, entry.Name()))
		if err == nil && json.Unmarshal(text, r) == nil && e.checkBytes(r) == nil && e.describe(ctx, r) == nil {
			e.held.Store(r.ID, r)
		}
	}
	return errors.Join(err, ctx.Err())
}

// checkBytes reads a replica's whole file. Its content is the file's SHA-256.
func (e *engine) checkBytes(r *replica) error {
	file, err := os.Open(e.path(r.ID, ".parquet"))
	if err != nil {
		return err
	}
	defer file.Close()
	sum := sha256.New()
	if _, err := io.Copy(sum, file); err != nil {
		return err
	}
	if fmt.Sprintf("%x", sum.Sum(nil)) != r.Content {
		return fmt.Errorf("the SHA-256 of %s is not the segment's content", r.URI)
	}
	return nil
}

func (e *engine) describe(ctx context.Context, r *replica) error {
	conn, err := e.db.Connect()
	if err != nil {
		return err
	}
	defer conn.Close()
	r.columns, err = conn.Describe(ctx, e.fromFiles(r))
	return err
}

// checkRows decodes every value. A checksum shows only that the file is as it was published, and a load lets older copies go.
func (e *engine) checkRows(ctx context.Context, r *replica) error {
	conn, err := e.db.Connect()
	if err != nil {
		return err
	}
	defer conn.Close()
	found, err := conn.Row(ctx, "SELECT count(*)::VARCHAR, max(hash(COLUMNS(*)))::VARCHAR "+e.fromFiles(r))
	if err == nil && found[0] != fmt.Sprint(r.Rows) {
		return fmt.Errorf("%s has %s rows, and the segment states %d", r.URI, found[0], r.Rows)
	}
	return err
}

// IDs implements client.Storage.
func (e *engine) IDs() iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		e.held.Range(func(id, _ any) bool { return yield(id.(uint64)) })
	}
}

// Lookup implements client.Storage.
func (e *engine) Lookup(id uint64) (client.SegmentInfo, bool) {
	if r := e.replica(id); r != nil {
		return r.SegmentInfo, true
	}
	return client.SegmentInfo{}, false
}

// Load implements client.Storage.
func (e *engine) Load(ctx context.Context, segments []client.SegmentInfo) error {
	failed := client.LoadErrors{}
	for _, segment := range segments {
		if e.replica(segment.ID) != nil {
			continue
		}
		if err := e.load(ctx, &replica{SegmentInfo: segment}); err != nil {
			failed[segment.ID] = errors.Join(err, e.Unload([]uint64{segment.ID}))
		}
	}
	if len(failed) > 0 {
		return failed
	}
	return nil
}

func (e *engine) load(ctx context.Context, r *replica) error {
	if err := e.fetch(r); err != nil {
		return err
	}
	if err := e.checkBytes(r); err != nil {
		return err
	}
	if err := errors.Join(e.checkRows(ctx, r), e.describe(ctx, r)); err != nil {
		return err
	}
	text, _ := json.Marshal(r) // Strings and integers cannot fail.
	if err := renameio.WriteFile(e.path(r.ID, ".json"), text, 0o400); err != nil {
		return err
	}
	// The files are synced, but their names survive a power loss only once the folder is.
	dir, err := os.Open(e.dir)
	if err != nil {
		return err
	}
	if err := errors.Join(dir.Sync(), dir.Close()); err != nil {
		return err
	}
	e.held.Store(r.ID, r)
	return nil
}

// fetch copies a segment's uri, which is a path.
func (e *engine) fetch(r *replica) error {
	source, err := os.Open(strings.TrimPrefix(r.URI, "file://"))
	if err != nil {
		return err
	}
	defer source.Close()
	file, err := renameio.NewPendingFile(e.path(r.ID, ".parquet"), renameio.WithTempDir(e.dir))
	if err != nil {
		return err
	}
	if _, err = io.Copy(file, source); err == nil {
		err = file.CloseAtomicallyReplace()
	}
	return errors.Join(err, file.Cleanup())
}

// Unload implements client.Storage.
func (e *engine) Unload(ids []uint64) (err error) {
	for _, id := range ids {
		e.held.Delete(id)
		err = errors.Join(err, os.RemoveAll(e.path(id, ".json")), os.RemoveAll(e.path(id, ".parquet")))
	}
	return err
}
