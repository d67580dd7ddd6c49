package ingest

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"strings"
	"unicode/utf8"

	"github.com/zeebo/xxh3"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/protocol/records"
	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/kafka"
	"github.com/tidemark/tidemark/internal/sql/schema"
	"github.com/tidemark/tidemark/internal/sql/source"
	"github.com/tidemark/tidemark/internal/sql/stream"
)

const (
	// asideFolder has the bad records. Its name hides it from readers of the folder's Parquet.
	asideFolder = "_set_aside"
	// Rows wait in memory up to so many bytes of JSON, or so many fetches.
	mostHeldBytes, mostHeldFetches = 1 << 20, 64
)

// spool holds a sealer's rows on its own disk. Nothing leaves it before a commit is due.
type spool struct {
	shop   *workshop
	log    *slog.Logger
	header stream.Header
	source records.Log
	// next is the first record that it lacks.
	next kafka.Place
	// setAside counts bad records, and asideBytes their lines.
	setAside, asideBytes int

	files []*file // These take no more rows.
	last  *file
	// held are the last file's rows that are in no piece.
	held      []stream.Rows
	heldBytes int64
}

// file is what will be one sealed segment.
type file struct {
	from, to    int64
	rows, bytes int64
	pieces      []piece
	// aside has a line for each bad record.
	aside []byte
	// saved says that it is durable, and segment is then set if it has rows.
	saved   bool
	segment *client.Segment
}

// piece is a file in the workshop, which may wait there for minutes.
type piece struct {
	path string
	sum  uint64
}

func sumOf(path string) (uint64, error) {
	file, err := os.Open(path)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	hash := xxh3.New()
	_, err = io.Copy(hash, file)
	return hash.Sum64(), err
}

func newSpool(shop *workshop, log *slog.Logger, header stream.Header, source records.Log, from kafka.Place) *spool {
	return &spool{shop: shop, log: log, header: header, source: source, next: from, last: &file{from: from.Offset, to: from.Offset}}
}

// take adds records, unless they have fields that are no columns, or that need wider ones. It then returns those.
// If it stops before a bad record, that is the error.
func (s *spool) take(fetched kafka.Fetched, fileBytes int64) ([]stream.Field, error) {
	batch := fetched.Rows(s.header, nil, s.next.SetAside)
	if batch.Unread != nil || batch.Stopped != nil {
		if fields := kafka.Needs(s.header, fetched.Values()); len(fields) > 0 {
			return fields, nil
		}
	}
	if batch.Unread != nil {
		return nil, fmt.Errorf("the fields %q cannot become columns", batch.Unread)
	}
	if err := s.add(batch, fileBytes); err != nil || batch.Stopped == nil {
		return nil, err
	}
	return nil, batch.Stopped
}

// add takes a whole batch, or after an error none of it.
func (s *spool) add(batch kafka.Batch, fileBytes int64) error {
	held, heldBytes := s.held, s.heldBytes+batch.Bytes
	if batch.Rows.Len() > 0 {
		held = append(held, batch.Rows)
	}
	full := s.last.bytes+batch.Bytes >= fileBytes
	if full || heldBytes >= mostHeldBytes || len(held) >= mostHeldFetches {
		if err := s.writePiece(held); err != nil {
			return err
		}
		held, heldBytes = nil, 0
	}
	s.held, s.heldBytes = held, heldBytes
	for _, bad := range batch.SetAside {
		line := lineFor(bad)
		s.last.aside, s.asideBytes = append(s.last.aside, line...), s.asideBytes+len(line)
	}
	s.setAside += len(batch.SetAside)
	s.last.rows += int64(batch.Rows.Len())
	s.last.bytes += batch.Bytes
	s.last.to, s.next.Position = batch.Next.Offset, batch.Next
	if full {
		s.endFile()
	}
	return nil
}

func (s *spool) endFile() {
	s.files, s.last = append(s.files, s.last), &file{from: s.last.to, to: s.last.to}
}

// lineFor keeps every byte of a bad record's value.
func lineFor(bad *kafka.BadRecord) []byte {
	fields := map[string]any{"partition": bad.Partition, "offset": bad.Offset, "why": bad.Why.Error()}
	if utf8.Valid(bad.Value) {
		fields["value"] = string(bad.Value)
	} else {
		fields["value_base64"] = bad.Value
	}
	line, _ := json.Marshal(fields) // Strings and integers cannot fail.
	return append(line, '\n')
}

func (s *spool) writePiece(rows []stream.Rows) error {
	if len(rows) == 0 {
		return nil
	}
	var p piece
	var err error
	if p.path, err = s.shop.newPath(); err == nil {
		err = s.header.Save(p.path, rows...)
	}
	if err == nil {
		p.sum, err = sumOf(p.path)
	}
	if err != nil {
		return fmt.Errorf("storing the rows before %s: %w", s.next.Where(), err)
	}
	s.last.pieces = append(s.last.pieces, p)
	return nil
}

// save makes all that it holds durable in a folder, and returns the segments. After an error it can be called again, but errDamaged would stay.
func (s *spool) save(ctx context.Context, folder source.Folder) (segments []client.Segment, _ error) {
	if err := s.writePiece(s.held); err != nil {
		return nil, err
	}
	if s.held, s.heldBytes = nil, 0; s.last.to > s.last.from {
		s.endFile()
	}
	for _, f := range s.files {
		if !f.saved {
			if err := s.saveFile(ctx, f, folder); err != nil {
				return nil, err
			}
			f.saved = true
		}
		if f.segment != nil {
			segments = append(segments, *f.segment)
		}
	}
	return segments, nil
}

// saveFile puts a checksum in each name, so that no sealer overwrites another's file with other bytes.
func (s *spool) saveFile(ctx context.Context, f *file, folder source.Folder) error {
	stem := records.Range{Log: s.source, Partition: s.next.Partition, From: f.from, To: f.to}.Stem()
	if f.aside != nil {
		sum, _ := source.SHA256(bytes.NewReader(f.aside)) // Memory cannot fail.
		if err := source.Save(ctx, folder.Sub(asideFolder).URI(stem+"-"+sum[:16]+".jsonl"), bytes.NewReader(f.aside), int64(len(f.aside))); err != nil {
			return err
		}
	}
	if f.rows == 0 {
		return nil
	}
	path, err := s.shop.newPath()
	if err != nil {
		return err
	}
	defer os.Remove(path)
	times, err := s.join(ctx, f, path)
	// The check comes last, so that it covers what the join has read. Damage may also be why that failed.
	for _, p := range f.pieces {
		if sum, unread := sumOf(p.path); unread != nil || sum != p.sum {
			return errors.Join(errDamaged, unread)
		}
	}
	if err != nil {
		return err
	}
	joined, err := os.Open(path)
	if err != nil {
		return err
	}
	defer joined.Close()
	sum, err := source.SHA256(joined)
	size, unknown := joined.Seek(0, io.SeekCurrent)
	if err := errors.Join(err, unknown); err != nil {
		return err
	}
	segment, content := client.Segment{Name: stem + "-" + sum[:16] + ".parquet", Rows: f.rows, Bytes: size}, schema.Content{Bytes: sum}
	if times != schema.NoTimes {
		ranged := client.SegmentInfo{Start: times.Start, End: times.End}.Segment()
		segment.Start, segment.End = ranged.Start, ranged.End
		content.Time, content.Unit = s.next.Time, schema.Unit(s.next.Unit)
	}
	segment.URI, segment.Content = folder.URI(segment.Name), content.String()
	f.segment = &segment
	// A kill before the commit leaves the file in no segment, so it is named before it exists.
	s.log.Info("saving a file to seal", "file", segment.URI)
	return source.Save(ctx, segment.URI, io.NewSectionReader(joined, 0, size), size)
}

// join writes a file's pieces as one, and returns the range of its times.
func (s *spool) join(ctx context.Context, f *file, path string) (times schema.Range, err error) {
	pieces := make([]string, len(f.pieces))
	for i, piece := range f.pieces {
		pieces[i] = duck.Text(piece.path)
	}
	from := "FROM read_parquet([" + strings.Join(pieces, ", ") + "], hive_partitioning = false)"
	err = s.shop.with(ctx, func(conn *duck.Conn) error {
		if times, err = (schema.File{Stored: s.header.Columns}).Measure(ctx, conn, from, s.next.Time, schema.Unit(s.next.Unit)); err != nil {
			return err
		}
		return conn.Exec(ctx, fmt.Sprintf("COPY (%s) TO %s (FORMAT parquet, COMPRESSION zstd, ROW_GROUP_SIZE %d)", from, duck.Text(path), schema.GroupRows(s.header.Columns)))
	})
	return times, err
}

func (s *spool) discard() {
	for _, f := range append(s.files, s.last) {
		for _, piece := range f.pieces {
			_ = os.Remove(piece.path) // The workshop's folder goes in the end.
		}
	}
}
