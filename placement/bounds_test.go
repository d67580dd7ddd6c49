package placement

import (
	"bytes"
	"errors"
	"reflect"
	"slices"
	"testing"
	"unsafe"

	"github.com/tidemark/tidemark/internal/testkit"
)

func TestBoundsSurviveScannedDeltasAndRewinds(t *testing.T) {
	w := newWorld(3)
	s, m, withBounds := withServers(w.servers...), model{}, 0
	for range 60 {
		d, before := w.delta(m), s
		s, m = testkit.Must(s.Seal(d)), m.after(d)
		past := testkit.Must(s.Rewind([]*Undo{before.UndoOf(d, s)}, nil))
		_, puts, err := ScanDelta(testkit.Must(d.AppendBinary(nil)))
		if err != nil {
			t.Fatal(err)
		}
		for table, put := range puts {
			withBounds += min(len(put.Bounds), 1)
			if put.Bounds != m[table][put.Name].Bounds {
				t.Fatalf("version %d: %q has other bounds", s.Version(), put.Name)
			}
		}
		for table := range before.Tables() {
			if !reflect.DeepEqual(slices.Collect(table.All()), slices.Collect(past.Table(table.Name()).All())) {
				t.Fatalf("version %d was not taken back", s.Version())
			}
		}
	}
	if withBounds == 0 {
		t.Fatal("no segment had bounds")
	}
}

func TestOnlyBoundsCallForTheirFormatAndDamageToThemIsFound(t *testing.T) {
	if size := unsafe.Sizeof(leaf{}); size > 3*line {
		t.Errorf("a leaf takes %d bytes", size)
	}
	plain := Segment{ID: 2, Name: "s", End: 1, Online: []ServerID{0}}
	bounded := plain
	bounded.Bounds = boundsOf(plain.ID)
	digests := map[uint64]bool{}
	for want, segment := range map[byte]Segment{formatPlain: plain, formatBounds: bounded} {
		d := &Delta{Tables: []TableDelta{{Name: "t", Put: []Segment{segment}}}}
		s := testkit.Must(withServers(0).Seal(d))
		digests[s.Digest()] = true
		if delta, file := testkit.Must(d.AppendBinary(nil))[0], checkpointOf(s)[len(checkpointMagic)+lengthBytes+1]; delta != want || file != want {
			t.Errorf("formats %d and %d, want %d", delta, file, want)
		}
		l := s.Table("t").root.leaves[0]
		for bit := 8 * (l.slotBytes() + padding); bit < 8*len(l.replicas); bit++ {
			l.replicas[bit/8] ^= 1 << (bit % 8)
			if _, err := Read(bytes.NewReader(checkpointOf(s)), nil); err == nil || !errors.Is(s.Verify(), ErrDigest) {
				t.Fatalf("a flip of bit %d went unnoticed", bit)
			}
			l.replicas[bit/8] ^= 1 << (bit % 8)
		}
	}
	if len(digests) != 2 {
		t.Error("the digest does not cover bounds")
	}
}
