package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"log/slog"
	"os"
	"path/filepath"
	"sync"

	"github.com/tidemark/tidemark/client"
)

// storage is a server's client.Storage: a file for each segment, named by its
// id, and the same in memory.
type storage struct {
	dir      string
	archive  archive
	segments sync.Map // From id to *segment.
}

const fileName = "%d.segment"

func openStorage(dir string, from archive) (*storage, error) {
	s := &storage{dir: dir, archive: from}
	files, err := os.ReadDir(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, file := range files {
		var id uint64
		if _, err := fmt.Sscanf(file.Name(), fileName, &id); err != nil {
			continue
		}
		// There is no need to repair anything: the store orders what is lacking.
		if seg, err := readSegment(s.path(id)); err != nil {
			slog.Warn("skipping a segment file", "error", err)
		} else {
			s.segments.Store(id, seg)
		}
	}
	return s, nil
}

func (s *storage) path(id uint64) string { return filepath.Join(s.dir, fmt.Sprintf(fileName, id)) }

func (s *storage) get(id uint64) (*segment, bool) {
	seg, _ := s.segments.Load(id)
	held, ok := seg.(*segment)
	return held, ok
}

func (s *storage) IDs() iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		s.segments.Range(func(id, _ any) bool { return yield(id.(uint64)) })
	}
}

func (s *storage) Lookup(id uint64) (client.SegmentInfo, bool) {
	seg, ok := s.get(id)
	if !ok {
		return client.SegmentInfo{}, false
	}
	return seg.Info, true
}

func (s *storage) Load(_ context.Context, wanted []client.SegmentInfo) error {
	for _, info := range wanted {
		seg, err := readSegment(s.archive.path(info.Table, info.Name))
		if err != nil {
			return err
		}
		seg.Info = info
		if err := seg.write(s.path(info.ID)); err != nil {
			return err
		}
		s.segments.Store(info.ID, seg)
	}
	return nil
}

func (s *storage) Unload(ids []uint64) (err error) {
	for _, id := range ids {
		s.segments.Delete(id) // A scan that has already found it carries on.
		err = errors.Join(err, os.Remove(s.path(id)))
	}
	return err
}
