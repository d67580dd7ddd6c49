package history

import (
	"cmp"
	"context"
	"iter"
	"os"
	"slices"

	"github.com/tidemark/tidemark/internal/durable"
	"github.com/tidemark/tidemark/internal/protocol/logentry"
	"github.com/tidemark/tidemark/placement"
)

// runSegments keeps what a read holds to about 100 MiB.
var runSegments = 400_000

// Sorted is a [Past] in bounded memory, whose segments are read once, in order of [Ref.Compare].
// If they are too many to hold, they go to a scratch file in sorted runs, which are merged. It must be closed.
type Sorted struct {
	Servers map[placement.ServerID]*placement.Server
	Tables  map[string]placement.Attrs

	held *Past    // It has no segment if there is a file.
	file *os.File // Nil while they all fit.
	runs []*run   // Those with segments left, in order of the next one.
	err  error
}

// Sort works out the past of a run of entries, as far as the wanted segments go. It opens each entry once.
// It stops when ctx ends: a client that gave up has asked again, and needs the turn and the memory that this holds.
func Sort(ctx context.Context, entries []logentry.Entry, wanted func(Ref) bool, scratchDir string) (*Sorted, error) {
	held := newPast()
	s := &Sorted{Servers: held.Servers, Tables: held.Tables, held: held}
	err := held.read(ctx, entries, func(ref Ref, old *placement.Segment) error {
		if wanted(ref) {
			held.keepSegment(ref, old)
		}
		if len(held.Segments) < runSegments {
			return nil
		}
		return s.spill(scratchDir)
	})
	if err == nil && s.file != nil {
		err = s.spill(scratchDir)
	}
	if err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

// MayHave reports whether a segment may be among those touched. It must be asked before any is read.
func (s *Sorted) MayHave(ref Ref) bool {
	_, held := s.held.Segments[ref]
	return held || s.file != nil
}

// Segments yields each as it was, or nil if it did not exist. [Sorted.Err] then says whether those were all.
func (s *Sorted) Segments() iter.Seq2[Ref, *placement.Segment] {
	s.enqueue(s.takeHeld())
	return s.while(func(Ref) bool { return true })
}

// Err returns why the scratch file could not be read.
func (s *Sorted) Err() error { return s.err }

// Close frees any scratch file.
func (s *Sorted) Close() {
	if s.file != nil {
		_ = s.file.Close() // Nothing in it is needed.
	}
}

// spill moves the held segments to the file.
func (s *Sorted) spill(dir string) (err error) {
	if s.file == nil {
		if s.file, err = durable.Scratch(dir); err != nil {
			return err
		}
	}
	r := s.takeHeld()
	if err := r.moveTo(s.file); err != nil {
		return err
	}
	s.enqueue(r)
	return s.err
}

func (s *Sorted) takeHeld() *run {
	r := newRun(len(s.runs), s.held.Segments)
	s.held.Segments = map[Ref]*placement.Segment{}
	return r
}

// enqueue gives a run its place, unless it has ended. Of those that have a segment, the earliest run comes first.
func (s *Sorted) enqueue(r *run) {
	s.err = cmp.Or(s.err, r.refill())
	if len(r.next) == 0 {
		return
	}
	i, _ := slices.BinarySearchFunc(s.runs, r, func(a, b *run) int {
		return cmp.Or(a.next[0].Compare(b.next[0].Ref), cmp.Compare(a.number, b.number))
	})
	s.runs = slices.Insert(s.runs, i, r)
}

// while takes the runs' next segments for as long as they are due.
func (s *Sorted) while(due func(Ref) bool) iter.Seq2[Ref, *placement.Segment] {
	return func(yield func(Ref, *placement.Segment) bool) {
		for s.err == nil && len(s.runs) > 0 && due(s.runs[0].next[0].Ref) {
			first := s.runs[0].next[0]
			// Later runs have it as it was between two of the entries.
			for len(s.runs) > 0 && s.runs[0].next[0].Ref == first.Ref {
				r := s.runs[0]
				s.runs = slices.Delete(s.runs, 0, 1)
				r.next = r.next[1:]
				s.enqueue(r)
			}
			if !yield(first.Ref, first.old) {
				return
			}
		}
	}
}
