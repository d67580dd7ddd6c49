package placement

import (
	"bytes"
	"errors"
	"hash/crc32"
	"io"
	"reflect"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/tidemark/tidemark/internal/testkit"
)

func reload(s *Snapshot) *Snapshot { return testkit.Must(Read(bytes.NewReader(checkpointOf(s)), nil)) }

// sample returns a small snapshot of a random world and a sealed delta for it.
func sample(seed uint64) (*Snapshot, *Delta) {
	w := newWorld(seed)
	w.servers[11], w.names = 11, int(seed%3)
	first := putting()
	for i := range 20 {
		first.Tables[0].Put = append(first.Tables[0].Put, w.segment(w.name()+pinotSegment(i).Name[9:]))
	}
	s, held := testkit.Must(withServers(w.servers...).Seal(first)), first.Tables[0].Put
	d := putting(w.place(held[0]), w.segment(held[1].Name), w.segment("new"))
	d.Tables[0].Remove, d.Tables[0].Settings = []string{held[2].Name}, Attrs{}
	d.Servers, d.Retire = []Server{{ID: 12, Name: "new", Address: "a:1", External: true, Attrs: Attrs{"zone": "a"}}}, []ServerID{3}
	testkit.Must(s.Seal(d))
	return s, d
}

func TestADeltaSurvivesEncoding(t *testing.T) {
	for seed := range uint64(20) {
		_, d := sample(seed)
		if got := testkit.Must(DecodeDelta(testkit.Must(d.AppendBinary([]byte("before")))[6:])); !reflect.DeepEqual(got, d) {
			t.Errorf("got %+v, want %+v", got, d)
		}
	}
}

func TestEveryFlippedBitAndEveryCutIsRefused(t *testing.T) {
	s, d := sample(1)
	for _, c := range []struct {
		encoded []byte
		decode  func([]byte) error
	}{
		{testkit.Must(d.AppendBinary(nil)), func(b []byte) error { _, err := DecodeDelta(b); return err }},
		{checkpointOf(s), func(b []byte) error { _, err := Read(bytes.NewReader(b), nil); return err }},
	} {
		for i := range c.encoded {
			damaged := slices.Clone(c.encoded)
			damaged[i] ^= 1 << (i % 8)
			if flipped, cut := c.decode(damaged), c.decode(c.encoded[:i]); !errors.Is(flipped, ErrEncoding) || !errors.Is(cut, ErrEncoding) {
				t.Fatalf("byte %d of %d: flipped gave %v, and cut %v", i, len(c.encoded), flipped, cut)
			}
		}
	}
}

func TestALaterFormatIsRefusedByName(t *testing.T) {
	if _, err := DecodeDelta(checksummed([]byte{99})); !errors.Is(err, ErrEncoding) || !strings.Contains(err.Error(), "format 99") {
		t.Errorf("got %v", err)
	}
}

func TestACheckpointOfSomeTablesServesOnlyThose(t *testing.T) {
	whole := testkit.Must(tableOf(500, pinotSegment).Seal(&Delta{Tables: []TableDelta{{Name: "u", Put: []Segment{pinotSegment(1)}}}}))
	encoded := checkpointOf(whole.Only([]string{"u", "later"}))
	if len(encoded) > len(checkpointOf(whole))-500*10 {
		t.Error("the checkpoint holds the other table")
	}
	for _, only := range [][]string{nil, {"t"}, {"u", "other"}} {
		if _, err := Read(bytes.NewReader(encoded), only); err == nil {
			t.Errorf("it was read for tables %q", only)
		}
	}
	if s := testkit.Must(Read(bytes.NewReader(encoded), []string{"u"})); s.Digest() != whole.Digest() || s.Table("u").Len() != 1 || s.Follows("t") {
		t.Error("it does not match the whole")
	}
}

type limitedWriter struct{ room, largest int }

func (w *limitedWriter) Write(p []byte) (int, error) {
	if w.room, w.largest = w.room-len(p), max(w.largest, len(p)); w.room < 0 {
		return 0, io.ErrShortWrite
	}
	return len(p), nil
}

func TestCheckpointsStreamInSmallPiecesAndPassErrorsOn(t *testing.T) {
	s := tableOf(20_000, pinotSegment)
	w := &limitedWriter{room: 300_000}
	if n, err := s.WriteTo(w); !errors.Is(err, io.ErrShortWrite) || n == 0 || w.largest > 2*chunkTarget {
		t.Errorf("wrote %d bytes, at most %d at once: %v", n, w.largest, err)
	}
	encoded := checkpointOf(s)
	if _, err := Read(io.MultiReader(bytes.NewReader(encoded[:100_000]), iotest.ErrReader(io.ErrClosedPipe)), nil); !errors.Is(err, io.ErrClosedPipe) {
		t.Errorf("got %v", err)
	}
	r := bytes.NewReader(append(encoded, "next"...))
	if testkit.Must(Read(iotest.HalfReader(r), nil)); r.Len() != len("next") {
		t.Errorf("%d bytes are left", r.Len())
	}
}

func checksummed(b []byte) []byte {
	return le.AppendUint32(slices.Clip(b), crc32.Checksum(b, castagnoli))
}

// The fuzzers repair checksums, or little would get past them.

func FuzzDecodeDelta(f *testing.F) {
	s, _ := sample(0)
	for seed := range uint64(3) {
		_, d := sample(seed)
		encoded := testkit.Must(d.AppendBinary(nil))
		f.Add(encoded[:len(encoded)-crc32.Size])
	}
	withOrigins := testkit.Must(putting(sourced(1), sourced(2)).AppendRecord(nil))
	f.Add(withOrigins[:len(withOrigins)-crc32.Size])
	f.Fuzz(func(t *testing.T, body []byte) {
		wantScanLikeDecode(t, checksummed(body))
		d, err := DecodeDelta(checksummed(body))
		if err != nil {
			return
		}
		if next, err := s.next(d); err == nil {
			exercise(t, next)
		}
	})
}

func FuzzRead(f *testing.F) {
	var withOrigins bytes.Buffer
	testkit.Must(tableOf(3, sourced).WriteTo(&withOrigins))
	f.Add(withOrigins.Bytes())
	for seed := range uint64(3) {
		s, d := sample(seed)
		f.Add(checkpointOf(testkit.Must(s.Apply(d))))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		encoded := slices.Clone(input)
		for rest := encoded[min(len(encoded), len(checkpointMagic)):]; len(rest) >= lengthBytes; {
			end := lengthBytes + int(le.Uint32(rest))
			if end+crc32.Size > len(rest) {
				break
			}
			rest = rest[copy(rest, checksummed(rest[:end])):]
		}
		if s, err := Read(bytes.NewReader(encoded), nil); err == nil {
			exercise(t, s)
		}
	})
}

// FuzzLeaf gets behind the digest, which stops almost every mutation in FuzzRead.
func FuzzLeaf(f *testing.F) {
	for seed := range uint64(3) {
		s, _ := sample(seed)
		f.Add(s.Table("t").root.leaves[0].appendBinary(nil, formatSizes))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		d := newDecoder(encoded)
		l, checks := d.leaf(formatSizes), leafChecker{servers: fleet().servers}
		if d.Err() != nil {
			return
		}
		var err error
		if l.sum, err = checks.check(l); err == nil {
			s := *fleet()
			_, loose := l.partition(NoPartition)
			e := editor{built: []child{{node: node{leaf: l}}}}
			s.tables = newTableList([]*Table{newTable(newHeading("t", nil), tree{e.takeRoot(), int(l.n), loose, checks.growing, l.sum})})
			exercise(t, &s)
		}
	})
}

// exercise checks that a snapshot made of accepted bytes is sound.
func exercise(t *testing.T, s *Snapshot) {
	for table := range s.Tables() {
		for segment := range table.All() {
			f := Filter{Start: segment.End - 1, End: segment.End, IDs: []SegmentID{segment.ID}}
			if _, found := table.Lookup(segment.Name); !found || count(table, f) == 0 {
				t.Fatalf("%+v cannot be found", segment)
			}
			if next, err := s.Seal(&Delta{Tables: []TableDelta{{Name: table.Name(), Remove: []string{segment.Name}}}}); err != nil || next.Verify() != nil {
				t.Fatalf("%+v cannot be removed: %v", segment, err)
			}
		}
	}
	if err := reload(s).Verify(); err != nil {
		t.Fatal(err)
	}
}
