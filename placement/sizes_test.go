package placement

import (
	"bytes"
	"testing"
	"unsafe"

	"github.com/tidemark/tidemark/internal/testkit"
)

func sized(i int) Segment {
	s := pinotSegment(i)
	s.Bytes = s.Rows*300 + 1
	return s
}

func TestSizesAreReadInBulkWithoutAllocating(t *testing.T) {
	table, b := tableOf(5000, sized).Table("t"), new(Batch)
	table.Scan(Filter{}, b, func(b *Batch) bool {
		for i, id := range b.IDs {
			want := sized(int(id))
			rows, size := b.Size(i)
			if start, end := b.Span(i); rows != want.Rows || size != want.Bytes || start != want.Start || end != want.End {
				t.Fatalf("got %d rows and %d bytes in [%d,%d) for %+v", rows, size, start, end, want)
			}
		}
		if n := testing.AllocsPerRun(3, func() { b.Size(0); b.Span(0) }); n > 0 {
			t.Fatalf("%v allocations", n)
		}
		return true
	})
}

func TestSegmentsWithNoSizeTakeNoRoomForOneAndKeepTheFirstFormat(t *testing.T) {
	if size := unsafe.Sizeof(leaf{}); size > 3*line {
		t.Errorf("a leaf takes %d bytes, over three cache lines", size)
	}
	for want, segment := range map[byte]func(int) Segment{formatPlain: pinotSegment, formatSizes: sized} {
		d := putting(segment(1))
		s := testkit.Must(fleet().Seal(d))
		var checkpoint bytes.Buffer
		testkit.Must(s.WriteTo(&checkpoint))
		delta, header := testkit.Must(d.AppendBinary(nil))[0], checkpoint.Bytes()[len(checkpointMagic)+lengthBytes+1]
		if delta != want || header != want {
			t.Errorf("a delta of format %d and a checkpoint of %d, want %d", delta, header, want)
		}
		if width := s.Table("t").root.leaves[0].offset.width(colBytes); (width == 0) != (want == formatPlain) {
			t.Errorf("in format %d, a size takes %d bytes", want, width)
		}
	}
}

func TestAGrowingSegmentNeedsTheThirdFormatAndIsCounted(t *testing.T) {
	live := pinotSegment(1)
	live.Growing, live.Start, live.End = true, NoStart, NoEnd
	d := putting(live, pinotSegment(2))
	s := testkit.Must(fleet().Seal(d))
	checkpoint := checkpointOf(s)
	if delta, header := testkit.Must(d.AppendBinary(nil))[0], checkpoint[len(checkpointMagic)+lengthBytes+1]; delta != formatSizes || header != formatSizes {
		t.Errorf("a delta of format %d and a checkpoint of %d", delta, header)
	}
	s = testkit.Must(Read(bytes.NewReader(checkpoint), nil))
	if !s.Table("t").HasGrowing() || s.Table("t").AllGrowing() {
		t.Error("the checkpoint's table miscounts")
	}
	if s = testkit.Must(s.Seal(putting(pinotSegment(1)))); s.Table("t").HasGrowing() {
		t.Error("it is still counted once sealed")
	}
}
