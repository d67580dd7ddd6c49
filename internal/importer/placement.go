package importer

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"regexp"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/importer/pinot"
	"github.com/tidemark/tidemark/internal/strictjson"
)

// Source names a placement file, and what goes with an ExternalView.
type Source struct {
	Path string
	// Table names the table of a reply from Pinot's controller.
	Table string
	// IdealState, Lineage, Metadata and TableConfig list files of those kinds from Pinot.
	IdealState, Lineage, Metadata, TableConfig []string
	// PartitionColumn chooses among the metadata's partitioned columns.
	PartitionColumn string
	// TrustView takes a view as it stands, whatever its files cannot show. The store's own checks still apply.
	TrustView bool
	// TrustOffline takes each replica that a line lists as offline to have been switched off.
	TrustOffline bool
}

// placement is an open Source.
type placement struct {
	*File
	Source
	isPinot bool
	pinot   pinot.Options
	tables  []pinot.Table // of the view, once it has been read
	lines   []int         // the file's line for each line written, if they differ
	notes   []string      // for the user, on hybrid tables
}

var firstKey = regexp.MustCompile(`^\s*\[?\s*\{\s*"(\w+)"`)

func (s Source) open() (*placement, error) {
	f, err := Open(s.Path)
	if err != nil {
		return nil, err
	}
	p := &placement{File: f, Source: s}
	start, _ := f.Peek(4 << 10) // An error comes back when the file is read.
	if key := firstKey.FindSubmatch(start); key != nil {
		p.isPinot = pinot.IsViewKey(string(key[1]))
	}
	if p.isPinot {
		p.pinot, err = s.readPinotFiles()
	} else if s.Table != "" || len(s.pinotFiles()) > 0 {
		err = fmt.Errorf("%s is not an ExternalView, so --table, --ideal-state, --lineage, --metadata and --table-config do not apply", s.Path)
	}
	if err != nil {
		_ = f.Close()
		return nil, err
	}
	return p, nil
}

// writeLines writes the placement to w in JSON Lines.
func (p *placement) writeLines(w io.Writer) error {
	if !p.isPinot && p.TrustOffline {
		return p.writeStated(w)
	}
	if !p.isPinot {
		_, err := io.Copy(w, struct{ io.Reader }{p.File})
		return err
	}
	out := bufio.NewWriterSize(w, 64<<10)
	enc := json.NewEncoder(out)
	err := p.readView(func(s client.Segment, line int) error {
		p.lines = append(p.lines, line)
		return enc.Encode(stated(s))
	})
	if err != nil {
		return err
	}
	return out.Flush()
}

// writeStated copies JSON Lines, and adds to each line with offline replicas what [stated] does.
func (p *placement) writeStated(w io.Writer) error {
	out := bufio.NewWriterSize(w, 64<<10)
	for {
		line, err := p.ReadBytes('\n')
		if err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		var has struct{ Offline []string }
		// The store says what is wrong with any other line.
		if bytes.Contains(line, []byte(`"offline"`)) && json.Unmarshal(line, &has) == nil && len(has.Offline) > 0 {
			line = strictjson.Without(line, "switched_off")
			line = append(line[:len(line)-len("}")], `,"switched_off":true}`+"\n"...)
		}
		if _, failed := out.Write(line); failed != nil || err != nil {
			return out.Flush() // It repeats a write's error.
		}
	}
}

// stated returns a line whose offline replicas are meant to take no queries.
func stated(s client.Segment) client.ExportLine {
	return client.ExportLine{Segment: s, SwitchedOff: len(s.Offline) > 0}
}

func (p *placement) readView(emit func(client.Segment, int) error) (err error) {
	p.tables, err = pinot.ReadView(p.File, p.pinot, emit)
	return err
}
