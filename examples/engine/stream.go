package main

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/client"
)

const pollEvery = 100 * time.Millisecond

// streams adds growing segments to a storage. A stream is a file of JSON Lines that is only appended
// to, and whose first line gives the columns' types. A growing segment's uri is FILE#OFFSET: it has
// every row from that byte on. The rows are kept only in memory, so a restarted server loads them again.
type streams struct {
	*storage
	root  string   // The folder of the streams' files.
	tails sync.Map // From id to *tail.
}

// A tail copies one stream into one DuckDB table.
type tail struct {
	table    string
	columns  []column
	file     string
	offset   int64
	progress atomic.Int64
	stop     func()
}

func (s *streams) Load(ctx context.Context, segments []client.SegmentInfo) error {
	failed := client.LoadErrors{}
	for _, segment := range segments {
		var err error
		if segment.Growing {
			err = s.follow(ctx, segment)
		} else {
			err = s.storage.Load(ctx, []client.SegmentInfo{segment})
		}
		if err != nil {
			failed[segment.ID] = err
		}
	}
	if len(failed) > 0 {
		return failed
	}
	return nil
}

// follow catches up with the stream, and then polls it until the segment is unloaded. It does not
// stop at a commit: a router on an older version still needs the later rows from this segment.
func (s *streams) follow(ctx context.Context, segment client.SegmentInfo) (err error) {
	if s.tail(segment.ID) != nil {
		return nil
	}
	file, offset, _ := strings.Cut(segment.URI, "#")
	// vet lets no user name a table that has a dot.
	t := &tail{table: fmt.Sprintf(`"%d.rows"`, segment.ID), file: file}
	t.offset, err = strconv.ParseInt(offset, 10, 64)
	if err != nil {
		return fmt.Errorf("the uri of growing segment %q must be FILE#OFFSET", segment.Name)
	}
	err = s.poll(ctx, t, "CREATE OR REPLACE TABLE "+t.table+" AS")
	if err != nil {
		return err
	}
	t.columns, err = s.columnsOf(ctx, "FROM "+t.table)
	if err != nil {
		return err
	}

	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	var polling sync.WaitGroup
	polling.Go(func() {
		for failing := false; ctx.Err() == nil; time.Sleep(pollEvery) {
			// A failed poll leaves the progress as it was, and the store takes a laggard offline.
			err := s.poll(ctx, t, "INSERT INTO "+t.table)
			if err != nil && !failing && ctx.Err() == nil {
				log.Printf("segment %q has stalled: %v", segment.Name, err)
			}
			failing = err != nil
		}
	})
	t.stop = func() { cancel(); polling.Wait() }
	s.tails.Store(segment.ID, t)
	s.held.Store(segment.ID, segment)
	return nil
}

// poll gives the stream's new rows to a statement. The order is what makes progress true: note the
// time, read to the end, store the rows, and only then publish that time.
func (s *streams) poll(ctx context.Context, t *tail, statement string) error {
	began := time.Now()
	columns, lines, err := s.read(t)
	if err != nil {
		return err
	}
	if first := t.progress.Load() == 0; first || len(lines) > 0 {
		rows := "[" + strings.ReplaceAll(strings.TrimSpace(string(lines)), "\n", ",") + "]"
		_, err = s.db.ExecContext(ctx, statement+` SELECT unnest(from_json_strict(?, `+quote("["+columns+"]", `'`)+`), max_depth := 2)`, rows)
		if err != nil {
			return err
		}
	}
	t.offset += int64(len(lines))
	t.progress.Store(began.UnixMilli())
	return nil
}

// read returns a stream's first line, and its whole lines from the tail's offset.
func (s *streams) read(t *tail) (columns string, lines []byte, err error) {
	file, err := os.OpenInRoot(s.root, t.file)
	if err != nil {
		return "", nil, err
	}
	defer file.Close()
	columns, err = bufio.NewReader(file).ReadString('\n')
	if err != nil {
		return "", nil, fmt.Errorf("%s has no line of columns: %w", t.file, err)
	}
	// One byte early, to see that the offset is still at the start of a line.
	t.offset = max(t.offset, int64(len(columns)))
	_, seekErr := file.Seek(t.offset-1, io.SeekStart)
	lines, err = io.ReadAll(file)
	if err = cmp.Or(seekErr, err); err != nil {
		return "", nil, err
	}
	if !bytes.HasPrefix(lines, []byte("\n")) {
		return "", nil, fmt.Errorf("no line of %s starts at byte %d", t.file, t.offset)
	}
	return columns, lines[1 : bytes.LastIndexByte(lines, '\n')+1], nil
}

// tail returns nil unless the id is a growing replica's.
func (s *streams) tail(id uint64) *tail {
	value, _ := s.tails.Load(id)
	t, _ := value.(*tail)
	return t
}

// Progress makes this a client.Grower.
func (s *streams) Progress() map[uint64]int64 {
	progress := map[uint64]int64{}
	for id, t := range s.tails.Range {
		progress[id.(uint64)] = t.(*tail).progress.Load()
	}
	return progress
}

func (s *streams) Unload(ids []uint64) error {
	err := s.storage.Unload(ids)
	for _, id := range ids {
		if t := s.tail(id); t != nil {
			s.tails.Delete(id)
			t.stop()
			_, dropErr := s.db.Exec("DROP TABLE " + t.table)
			err = errors.Join(err, dropErr)
		}
	}
	return err
}
