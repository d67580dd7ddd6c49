package history

import (
	"io"
	"os"
	"slices"

	"github.com/tidemark/tidemark/placement"
)

// blockSegments is how many of a run's segments are read from the disk at once.
var blockSegments = 1000

// former is a segment as it was. old is nil if it did not exist.
type former struct {
	Ref
	old *placement.Segment
}

func sortFormer(list []former) {
	slices.SortFunc(list, func(a, b former) int { return a.Compare(b.Ref) })
}

// run is the segments that one stretch of the log touched, in order of [Ref.Compare].
type run struct {
	number int // Earlier stretches have lower ones.
	next   []former
	blocks []*io.SectionReader // Those after next.
}

func newRun(number int, segments map[Ref]*placement.Segment) *run {
	r := &run{number: number, next: make([]former, 0, len(segments))}
	for ref, old := range segments {
		r.next = append(r.next, former{ref, old})
	}
	sortFormer(r.next)
	return r
}

// moveTo appends the run's segments to a file, and lets go of them.
func (r *run) moveTo(file *os.File) error {
	offset, err := file.Seek(0, io.SeekEnd)
	if err != nil {
		return err
	}
	var encoded []byte
	for block := range slices.Chunk(r.next, blockSegments) {
		if encoded, err = recordOf(block).AppendRecord(encoded[:0]); err != nil {
			return err
		}
		if _, err := file.Write(encoded); err != nil {
			return err
		}
		r.blocks = append(r.blocks, io.NewSectionReader(file, offset, int64(len(encoded))))
		offset += int64(len(encoded))
	}
	r.next = nil
	return nil
}

// recordOf returns a delta that puts the segments which existed, and removes the others.
func recordOf(block []former) *placement.Delta {
	d := new(placement.Delta)
	for i, s := range block {
		if i == 0 || s.Table != block[i-1].Table {
			d.Tables = append(d.Tables, placement.TableDelta{Name: s.Table})
		}
		if t := &d.Tables[len(d.Tables)-1]; s.old != nil {
			t.Put = append(t.Put, *s.old)
		} else {
			t.Remove = append(t.Remove, s.Name)
		}
	}
	return d
}

// refill reads a block, if the last is used up and there is another.
func (r *run) refill() error {
	if len(r.next) > 0 || len(r.blocks) == 0 {
		return nil
	}
	encoded := make([]byte, r.blocks[0].Size())
	if _, err := io.ReadFull(r.blocks[0], encoded); err != nil {
		return err
	}
	d, err := placement.DecodeDelta(encoded)
	if err != nil {
		return err
	}
	r.blocks = r.blocks[1:]
	for _, t := range d.Tables {
		for i := range t.Put {
			r.next = append(r.next, former{Ref{t.Name, t.Put[i].Name}, &t.Put[i]})
		}
		for _, name := range t.Remove {
			r.next = append(r.next, former{Ref: Ref{t.Name, name}})
		}
	}
	sortFormer(r.next)
	return nil
}
