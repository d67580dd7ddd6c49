package server

// The engine's folder has ID.parquet for each sealed replica, and ID.json to describe it.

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

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/durable"
	"github.com/tidemark/tidemark/internal/sql/schema"
)

type replica struct {
	client.SegmentInfo
	// SHA256 is that of the server's own file, and Fetched that of the one which it was made from.
	SHA256, Fetched string

	content schema.Content
	file    schema.File
	// shape is the same for replicas whose rows are selected in the same way.
	shape [sha256.Size]byte

	growth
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
		if strings.HasPrefix(entry.Name(), ".") { // A growing replica's piece, or a load that a crash cut short.
			err = errors.Join(err, os.RemoveAll(filepath.Join(e.dir, entry.Name())))
			continue
		}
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

func (e *engine) describe(ctx context.Context, r *replica) error {
	conn, err := e.db.Connect()
	if err != nil {
		return err
	}
	defer conn.Close()
	if r.content, err = schema.ParseContent(r.Content); err != nil {
		return err
	}
	r.file.Path = schema.InPath(r.Name)
	r.file.Stored, err = conn.Describe(ctx, e.fromFiles(r))
	r.shape = sha256.Sum256(fmt.Appendf(nil, "%q", r.file))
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
			failed[segment.ID] = errors.Join(fmt.Errorf("%q: %w", segment.URI, err), e.Unload([]uint64{segment.ID}))
		}
	}
	if len(failed) > 0 {
		e.checkDatabase(ctx)
		return failed
	}
	return nil
}

func (e *engine) load(ctx context.Context, r *replica) error {
	if r.Growing {
		return e.follow(ctx, r)
	}
	for _, step := range []func(context.Context, *replica) error{e.fetch, e.describe, e.check} {
		if err := step(ctx, r); err != nil {
			return err
		}
	}
	err := durable.Replace(e.path(r.ID, ".json"), 0o400, func(w io.Writer) error { return json.NewEncoder(w).Encode(r) })
	if err == nil {
		e.held.Store(r.ID, r)
	}
	return err
}

// giveUp stops holding a damaged replica, and tells the store.
func (e *engine) giveUp(r *replica) {
	if r.Growing { // A later poll's replica may have taken its place.
		e.held.Delete(r.ID)
	} else if !e.held.CompareAndDelete(r.ID, r) {
		return
	}
	e.lost(r.ID)
}

// Unload implements client.Storage.
func (e *engine) Unload(ids []uint64) (err error) {
	for _, id := range ids {
		e.held.Delete(id)
		e.growing.Delete(id)
		err = errors.Join(err, os.RemoveAll(e.path(id, ".json")), os.RemoveAll(e.path(id, ".parquet")))
	}
	return err
}
