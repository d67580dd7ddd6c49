package main

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/google/renameio/v2"

	"github.com/tidemark/tidemark/client"
)

// view is one row: somebody looked at a page.
type view struct {
	Time   int64  `json:"time"` // Epoch milliseconds.
	User   uint32 `json:"user"`
	Page   string `json:"page"`
	Millis int64  `json:"ms"` // How long they stayed.
}

// segment is the content of a segment file. It never changes.
type segment struct {
	Info  client.SegmentInfo `json:"info,omitzero"` // Only in a server's copy.
	Views []view             `json:"views"`
}

// filter is this engine's own part of a query, which Tidemark never sees.
type filter struct {
	Start, End int64
	PagePrefix *string // Without it, only the totals of the segments are wanted.
}

// result is what a scan finds. Results of disjoint segments add up.
type result struct {
	// These three say which segments were covered, so that a client can check.
	Segments int
	Rows     int64
	Checksum uint64
	Pages    map[string]pageTotals
}

// pageTotals adds up the views of one page.
type pageTotals struct {
	Views  int64 `json:"views"`
	Millis int64 `json:"ms"`
}

func (r *result) count(page string, more pageTotals) {
	if r.Pages == nil {
		r.Pages = map[string]pageTotals{}
	}
	r.Pages[page] = pageTotals{r.Pages[page].Views + more.Views, r.Pages[page].Millis + more.Millis}
}

func (r *result) scan(s *segment, f filter) {
	sum := sha256.Sum256([]byte(s.Info.Name))
	r.merge(result{Segments: 1, Rows: int64(len(s.Views)), Checksum: binary.BigEndian.Uint64(sum[:])})
	for _, v := range s.Views {
		if f.PagePrefix != nil && f.Start <= v.Time && v.Time < f.End && strings.HasPrefix(v.Page, *f.PagePrefix) {
			r.count(v.Page, pageTotals{1, v.Millis})
		}
	}
}

func (r *result) merge(other result) {
	r.Segments, r.Rows, r.Checksum = r.Segments+other.Segments, r.Rows+other.Rows, r.Checksum+other.Checksum
	for page, more := range other.Pages {
		r.count(page, more)
	}
}

// archive is a folder that every node can read. It stands for an object store.
type archive string

// path hashes the names, which come from the store and may hold anything.
func (a archive) path(table, name string) string {
	return filepath.Join(string(a), fmt.Sprintf("%x.json", sha256.Sum256([]byte(table+"\x00"+name))))
}

func readSegment(path string) (*segment, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	s := new(segment)
	if err := json.Unmarshal(data, s); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return s, nil
}

// write returns once the file would survive a crash.
func (s *segment) write(path string) error {
	dir := filepath.Dir(path)
	data, err := json.Marshal(s)
	if err = errors.Join(err, os.MkdirAll(dir, 0o750)); err != nil {
		return err
	}
	if err := renameio.WriteFile(path, data, 0o640, renameio.WithTempDir(dir)); err != nil {
		return err
	}
	folder, err := os.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(folder.Sync(), folder.Close())
}
