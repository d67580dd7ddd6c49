package stub

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/google/renameio/v2"

	"github.com/tidemark/tidemark/internal/durable"
	"github.com/tidemark/tidemark/internal/protocol/varint"
)

// The journal is a stub's only record of its replicas:
//
//	file   = "tidemark-stub/3\n" record...
//	record = length:u32 crc32c:u32 body          (little-endian; both cover the body)
//	body   = 1 segment [origin checksum] | 2 ids (a load or an unload) | 3 as 1, of a growing segment
//
// Format 2 lacked kind 3, and format 1 the part in brackets too, so only their first lines need changing.
const (
	journalFile  = "replicas.log"
	journalName  = "tidemark-stub/"
	journalMagic = journalName + "3\n"
	secondMagic  = journalName + "2\n"
	firstMagic   = journalName + "1\n"
	recordHeader = 8

	usualRecord, longestRecord = 256, 8192

	recordLoad, recordUnload, recordGrowing = 1, 2, 3
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

type journal struct {
	file *os.File
	end  int64 // Of the last record.

	syncing sync.Mutex
	// begun counts the syncs, and done is the number of the last that succeeded.
	begun atomic.Uint64
	done  uint64
}

// sync makes what has been written durable. Loads that wait together share one, and one thread.
func (j *journal) sync() error {
	before := j.begun.Load()
	j.syncing.Lock()
	defer j.syncing.Unlock()
	if j.done > before {
		return nil
	}
	own := j.begun.Add(1)
	if err := j.file.Sync(); err != nil {
		return err
	}
	j.done = own
	return nil
}

// appendRecord frames the body that fill appends.
func appendRecord(dst []byte, kind byte, fill func([]byte) []byte) []byte {
	start := len(dst)
	dst = fill(append(append(dst, make([]byte, recordHeader)...), kind))
	body := dst[start+recordHeader:]
	binary.LittleEndian.PutUint32(dst[start:], uint32(len(body)))
	binary.LittleEndian.PutUint32(dst[start+4:], crc32.Checksum(body, castagnoli))
	return dst
}

// recordAt returns the body of the record that data starts with, or nil if
// there is no whole, sound record.
func recordAt(data []byte) []byte {
	if len(data) < recordHeader {
		return nil
	}
	size := uint64(binary.LittleEndian.Uint32(data))
	if size == 0 || size > uint64(len(data)-recordHeader) {
		return nil
	}
	body := data[recordHeader:][:size]
	if crc32.Checksum(body, castagnoli) != binary.LittleEndian.Uint32(data[4:]) {
		return nil
	}
	return body
}

// openJournal replays the journal in dir, creating it if need be. It stops at
// the first bad record and cuts off the rest: the store orders again whatever
// the stub then lacks, so even damage in the middle costs only a reload.
func openJournal(dir string, replay func(place int64, kind byte, body varint.Cursor) (sound bool)) (_ *journal, torn bool, _ error) {
	path := filepath.Join(dir, journalFile)
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) || err == nil && len(data) == 0 {
		j, err := writeJournal(dir, []byte(journalMagic))
		return j, false, err
	} else if err != nil {
		return nil, false, err
	}
	line := string(data[:min(len(data), len(journalMagic))])
	switch {
	case line == journalMagic || line == secondMagic || line == firstMagic:
	case bytes.HasPrefix(data, []byte(journalName)):
		return nil, false, fmt.Errorf("%s is from another build, so run that one: it starts with %q, and this build reads up to %q", path, line, journalMagic)
	default:
		// Without the file, the folder would pass for a real engine's. See [checkFolder].
		return nil, false, fmt.Errorf("%s does not start with %q, so it is damaged: put an empty file in its place to reload everything", path, journalMagic)
	}
	end := len(journalMagic)
	for body := recordAt(data[end:]); body != nil && replay(int64(end), body[0], varint.NewCursor(body[1:])); body = recordAt(data[end:]) {
		end += recordHeader + len(body)
	}
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return nil, false, err
	}
	if line != journalMagic {
		_, err = file.WriteAt([]byte(journalMagic), 0)
	}
	// The sync also covers records that a killed process wrote and never synced,
	// which are about to be reported as held.
	if err := errors.Join(err, file.Truncate(int64(end)), file.Sync()); err != nil {
		return nil, false, errors.Join(err, file.Close())
	}
	return &journal{file: file, end: int64(end)}, end < len(data), nil
}

// writeJournal atomically replaces the journal in dir. If it returns a journal,
// that one is in place, even with an error.
func writeJournal(dir string, content []byte) (*journal, error) {
	path := filepath.Join(dir, journalFile)
	pending, err := renameio.NewPendingFile(path, renameio.WithTempDir(dir), renameio.WithPermissions(0o600))
	if err != nil {
		return nil, err
	}
	defer func() { _ = pending.Cleanup() }()
	file, err := os.OpenFile(pending.Name(), os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	if _, err = file.Write(content); err == nil {
		err = pending.CloseAtomicallyReplace()
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &journal{file: file, end: int64(len(content))}, durable.SyncDir(dir)
}

// write appends records without syncing them, and returns where they start.
// After an error the next write covers the same bytes.
func (j *journal) write(records []byte) (int64, error) {
	place := j.end
	if _, err := j.file.WriteAt(records, place); err != nil {
		return 0, err
	}
	j.end += int64(len(records))
	return place, nil
}

// replica reads the load record at place.
func (j *journal) replica(place int64) (replica, error) {
	body, err := (&window{size: usualRecord}).body(j, place)
	if err != nil {
		return replica{}, err
	}
	c := varint.NewCursor(body[1:])
	r := readReplica(&c)
	r.Growing = body[0] == recordGrowing
	return r, c.Err()
}

// window is a stretch of a journal. Neighbours are mostly loaded and asked for together, so one read serves many.
type window struct {
	size int // of a read
	from int64
	data []byte
}

// body returns the body of the record at place, which is valid until the next call.
func (w *window) body(j *journal, place int64) ([]byte, error) {
	if at := place - w.from; 0 <= at && at < int64(len(w.data)) {
		if body := recordAt(w.data[at:]); body != nil {
			return body, nil
		}
	}
	for _, size := range [...]int{w.size, longestRecord} {
		w.from, w.data = place, slices.Grow(w.data[:0], size)[:size]
		n, err := j.file.ReadAt(w.data, place)
		w.data = w.data[:n]
		if err != nil && !errors.Is(err, io.EOF) {
			return nil, err
		}
		if body := recordAt(w.data); body != nil {
			return body, nil
		}
	}
	return nil, fmt.Errorf("%s: the record at byte %d is damaged", journalFile, place)
}
