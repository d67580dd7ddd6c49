package pinot

import (
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/go-faster/jx"

	"github.com/tidemark/tidemark/client"
)

// NoPartitions is the [Metadata].PartitionColumn that ignores partitions.
const NoPartitions = "-"

// Metadata holds what Pinot knows of segments, by name. The zero value is empty.
type Metadata struct {
	// PartitionColumn chooses among several partitioned columns. Set it before Read.
	PartitionColumn string

	segments map[string]*entry
	streams  streamSteps
}

type entry struct {
	facts
	table string // the table that has used it
}

// Read adds the metadata in r: a reply of /segments/{table}/zkmetadata or of
// /segments/{table}/metadata, or segments' records as ZooKeeper stores them.
func (m *Metadata) Read(r io.Reader) error {
	if m.segments == nil {
		m.segments = map[string]*entry{}
	}
	d := newDecoder(r)
	return d.documents(func() error {
		var id string
		var stored map[string]string
		err := d.document(func(key string) (err error) {
			switch {
			case key == "id" && d.Next() != jx.Object:
				id, err = d.scalar()
			case key == "simpleFields":
				stored, err = readFields(d)
			case key == "mapFields" || key == "listFields" || key == "rawPayload":
				err = d.Skip()
			case key == "OFFLINE" || key == "REALTIME" || key == "tableNameWithType" || key == "lineageEntries":
				err = errors.New("this is a view, an ideal state or a lineage, not segment metadata")
			default:
				var fields map[string]string
				if fields, err = readFields(d); err != nil {
					return fmt.Errorf("segment %q: %w", key, err)
				}
				return m.add(key, fields)
			}
			return err
		})
		if err != nil || stored == nil {
			return err
		}
		if id == "" {
			return errors.New(`the record has no "id", which names its segment`)
		}
		return m.add(id, stored)
	})
}

// readFields reads an object's strings and numbers, and skips the rest.
func readFields(d *decoder) (map[string]string, error) {
	fields := map[string]string{}
	return fields, d.object(func(key string) (err error) {
		if kind := d.Next(); kind != jx.String && kind != jx.Number {
			return d.Skip()
		}
		fields[key], err = d.scalar()
		return err
	})
}

func (m *Metadata) add(name string, fields map[string]string) error {
	f, err := parseFacts(fields, m.PartitionColumn)
	if earlier := m.segments[name]; err == nil && earlier != nil && earlier.facts != f {
		err = errors.New("it is described twice, differently")
	}
	if err != nil {
		return fmt.Errorf("segment %q: %w", name, err)
	}
	m.segments[name] = &entry{facts: f}
	if table, streamed := streamTable(name); streamed && f.guessedAt != 0 {
		m.streams.add(table, f.timeSpan)
	}
	return nil
}

// streamTable returns the table in the name of a segment that came from a stream.
func streamTable(name string) (table string, streamed bool) {
	_, _, streamed = splitRealtimeName(name)
	table, _, _ = strings.Cut(name, "__")
	return table, streamed
}

// describe fills in what is known of s, and reports whether s has no rows. What
// is not known stays absent, and so matches every query. growing says that s
// is not yet committed.
func (m *Metadata) describe(t *table, s *client.Segment, growing bool) (empty bool, err error) {
	if m == nil {
		return false, nil
	}
	e := m.segments[s.Name]
	if e == nil {
		t.Undescribed++
		return false, nil
	}
	if e.table != "" && e.table != s.Table {
		return false, fmt.Errorf("tables %q and %q both have it, and the metadata does not say whose it is: import them one at a time", e.table, s.Table)
	}
	if e.upserted && t.config.TableName == "" {
		return false, fmt.Errorf("it is from a table with upserts, whose replaced rows would count twice: fetch %s", configRequest(t.Name))
	}
	e.table, s.Rows, s.Bytes = s.Table, e.rows, e.bytes
	if e.merged || t.mergeLevelOf(s.Name) != "" {
		t.merged = s.Name
	}

	// Until a segment is committed, its range and checksum are those of the rows so far.
	if !growing {
		s.Content, s.URI = e.crc, e.url
		if e.start < e.end {
			end := e.end
			if table, streamed := streamTable(s.Name); streamed && e.guessedAt != 0 {
				end = max(end, e.guessedAt+m.streams.step(table))
			}
			s.Start, s.End = &e.start, &end
		}
	}

	if e.scheme != (scheme{}) {
		if err := t.follow(e.scheme); err != nil {
			return false, err
		}
		s.Partition = &e.partition
	}
	if e.status == "DONE" && !e.empty {
		t.noteCommitted(s)
	}
	return e.empty && !growing, nil
}
