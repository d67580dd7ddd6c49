package importer

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/client"
)

// Result is what an import did, or would do.
type Result struct {
	client.ImportProgress
	// Undescribed counts the segments of an ExternalView that its metadata lacks.
	Undescribed int `json:"without_metadata,omitempty"`
	// Ignored counts those left out because Pinot's brokers do not query them.
	Ignored int `json:"ignored,omitempty"`
	// Absent counts those that the view lacks, which are imported as offline.
	Absent int `json:"absent_from_view,omitempty"`
}

// Import streams the file to the store, which changes nothing unless all of it
// is right. The servers of an ExternalView are always allowed to be external.
// progress gets a line about once a second.
func (s Source) Import(ctx context.Context, store *client.Store, o client.ImportOptions, progress func(string)) (Result, error) {
	p, err := s.open()
	if err != nil {
		return Result{}, err
	}
	defer p.Close()
	o.External = o.External || p.isPinot

	var latest atomic.Pointer[client.ImportProgress]
	o.Progress = func(line client.ImportProgress) { latest.Store(&line) }
	defer everySecond(func() {
		if l := latest.Load(); l != nil {
			progress(fmt.Sprintf("committed %d of %d segments", l.Committed, l.Added+l.Changed+l.Removed))
		} else {
			progress(fmt.Sprintf("read %s of %s", p.Progress(), s.Path))
		}
	})()

	var result Result
	if p.isPinot {
		result.ImportProgress, err = p.convertAndImport(ctx, store, o)
	} else {
		result.ImportProgress, err = p.stream(ctx, store, o)
	}
	if err != nil || !p.isPinot {
		return result, p.blame(err)
	}
	for _, t := range p.tables {
		result.Undescribed += t.Undescribed
		result.Ignored += t.Ignored
		result.Absent += t.Absent
		if t.Ignored > 0 {
			progress(fmt.Sprintf("%s: segments left out, since Pinot's brokers do not query them: %d", t.Name, t.Ignored))
		}
		if t.BlankLineage {
			progress(t.Name + ": the lineage file is empty, so no segment is taken to be replaced")
		}
		if t.OptionsLost {
			progress(t.Name + ": queries by key will be refused, since the metadata may lack the partition function's options: give --table-config (/tables/TABLE)")
		}
		if t.MayUpsert {
			progress(t.Name + ": a view cannot show upserts or dedup; if it has either, replaced rows may count twice until it is imported with --table-config (/tables/TABLE)")
		}
		if t.Absent > 0 {
			progress(fmt.Sprintf("%s: segments that the view lacks, which queries will report missing: %d", t.Name, t.Absent))
		}
	}
	for _, note := range p.notes {
		progress(note)
	}
	s.sayWhatIsAssumed(progress)
	return result, nil
}

// stream sends the file to the store as it is read.
func (p *placement) stream(ctx context.Context, store *client.Store, o client.ImportOptions) (client.ImportProgress, error) {
	// An error in the file breaks the request off, so the store never takes
	// the part before it for the whole.
	body, w := io.Pipe()
	written := make(chan error, 1)
	go func() {
		err := p.writeLines(w)
		written <- err
		_ = w.CloseWithError(err)
	}()
	done, err := store.Import(ctx, body, o)
	_ = body.Close()
	select {
	case bad := <-written:
		if bad != nil && !errors.Is(bad, io.ErrClosedPipe) {
			return done, fmt.Errorf("%s: %w", p.Path, bad)
		}
	default: // The copy may be blocked on a terminal.
	}
	return done, err
}

// blame words a refusal of some line as an error in the user's own file.
func (p *placement) blame(err error) error {
	var at struct{ Line int }
	reply, ok := errors.AsType[*client.Error](err)
	if !ok || json.Unmarshal(reply.Body, &at) != nil || at.Line < 1 {
		return err
	}
	cause := strings.TrimPrefix(reply.Message, fmt.Sprintf("line %d: ", at.Line))
	if at.Line <= len(p.lines) {
		at.Line = p.lines[at.Line-1]
	}
	if at.Line == 0 { // The segment came from one of Pinot's other files.
		return errors.New(cause)
	}
	return fmt.Errorf("%s: line %d: %s", p.Path, at.Line, cause)
}

// everySecond calls tick until the function that it returns is called.
func everySecond(tick func()) (stop func()) {
	quit := make(chan struct{})
	go func() {
		for {
			select {
			case <-quit:
				return
			case <-time.After(time.Second):
				tick()
			}
		}
	}()
	return func() { quit <- struct{}{} }
}
