package mirror

import (
	"cmp"
	"context"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/lake"
)

// countingAtOnce bounds the data files that a pass has in TMPDIR.
const countingAtOnce = 4

// followed is what the passes of a table with a log hand on.
type followed struct {
	reader lake.Reader
	// segments are the table's at version, and size is their sum.
	segments map[string]client.Segment
	version  uint64
	size     tableSize
	// touched has each name whose segment may differ from its file, under terms.
	touched map[string]bool
	terms   string
	// columns are those of columnsSQL.
	columns    []duck.Column
	columnsSQL string
	// counted has the live rows of touched files, by their hashes.
	counted map[string]int64
	// former says that the upgrade is not finished, so that some servers may find a file only by its former hash.
	former bool
}

func (f *followed) hash(file *lake.File) string {
	if f.former {
		return file.FormerHash()
	}
	return file.Hash()
}

func (f *followed) touch(name string) { f.touched[name] = true }

// set takes a segment as the store has it, which is nil if it has gone.
func (f *followed) set(name string, line *client.Segment) {
	if was, had := f.segments[name]; had {
		f.size.add(was, -1)
		delete(f.segments, name)
	}
	if line != nil {
		line.Replicas, line.Offline = nil, nil
		f.segments[name] = *line
		f.size.add(*line, 1)
	}
	f.touch(name)
}

func (f *followed) setAll(segments map[string]client.Segment, version uint64) {
	for name := range f.segments {
		f.set(name, nil)
	}
	for name, line := range segments {
		f.set(name, &line)
	}
	f.version = version
}

// catchUp brings the segments to a pass's version, if the store can say what has changed since theirs.
func (p *pass) catchUp(ctx context.Context) (done bool) {
	f := p.followed
	if f == nil || f.version == 0 || f.version > p.view.version {
		return false
	}
	if f.version == p.view.version {
		return true
	}
	stream, err := p.cfg.Store.Diff(ctx, f.version, &p.view.version)
	if err != nil {
		return false
	}
	defer stream.Close()
	f.version = 0 // Until the stream has ended they are of no version.
	for d, err := range stream.All() {
		if err != nil {
			return false
		}
		if d.Segment == nil {
			continue
		}
		if line := cmp.Or(d.Segment.After, d.Segment.Before); line.Table == p.name {
			f.set(line.Name, d.Segment.After)
		}
	}
	f.version = p.view.version
	return true
}

// liveRows knows them if the log says, or the same file has been counted.
func (f *followed) liveRows(name string, file *lake.File) (rows int64, known bool) {
	if rows, known = file.LiveRows(); known {
		return rows, true
	}
	if was := f.segments[name]; strings.HasPrefix(was.Content, f.hash(file)) {
		return was.Rows, true
	}
	rows, known = f.counted[file.Hash()]
	return rows, known
}

// countLive reads each touched file whose live rows are not known. What it has counted outlasts a failure.
func (f *followed) countLive(ctx context.Context, w *workshop) error {
	counted, unknown := map[string]int64{}, []*lake.File(nil)
	for name := range f.touched {
		file, err := f.reader.File(name)
		if err != nil {
			return err
		}
		if file == nil {
			continue
		}
		if _, stated := file.LiveRows(); stated {
			continue
		}
		if rows, known := f.liveRows(name, file); known {
			counted[file.Hash()] = rows
		} else {
			unknown = append(unknown, file)
		}
	}
	f.counted = counted
	var mu sync.Mutex
	counters, ctx := errgroup.WithContext(ctx)
	counters.SetLimit(countingAtOnce)
	for _, file := range unknown {
		counters.Go(func() error {
			rows, err := w.count(ctx, file)
			if err != nil {
				return err
			}
			mu.Lock()
			defer mu.Unlock()
			counted[file.Hash()] = rows
			return nil
		})
	}
	return counters.Wait()
}
