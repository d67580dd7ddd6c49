package placement

import (
	"iter"
	"reflect"
	"testing"

	"github.com/tidemark/tidemark/internal/testkit"
)

// wantScanLikeDecode fails unless the two readers agree, on a refusal too.
func wantScanLikeDecode(t *testing.T, encoded []byte) {
	t.Helper()
	want, refused := DecodeDelta(encoded)
	got, puts, err := ScanDelta(encoded)
	if (err == nil) != (refused == nil) {
		t.Fatalf("scanning gave %v, and decoding %v", err, refused)
	}
	if err != nil {
		return
	}
	for range puts {
		break // A walk that is given up must not move the next one.
	}
	next, stop := iter.Pull2(puts)
	defer stop()
	for i, td := range want.Tables {
		for _, s := range td.Put {
			if table, put, ok := next(); !ok || table != td.Name || !reflect.DeepEqual(*put, s) {
				t.Fatalf("got %+v of %q, want %+v of %q", put, table, s, td.Name)
			}
		}
		want.Tables[i].Put, want.Tables[i].originsSum = nil, 0
	}
	want.sealed = false
	if _, _, more := next(); more || !reflect.DeepEqual(got, want) {
		t.Fatalf("got %+v, want %+v; more puts: %v", got, want, more)
	}
}

func TestScanningADeltaGivesWhatDecodingDoes(t *testing.T) {
	sized := sourced(3)
	sized.Bytes = 1 << 40
	for _, last := range []Segment{pinotSegment(3), sourced(3), sized} { // One for each format.
		_, d := sample(1)
		d.Tables = append(d.Tables, TableDelta{Name: "empty", Drop: true}, TableDelta{Name: "u", Put: []Segment{last, pinotSegment(4), last}})
		encoded := testkit.Must(d.AppendRecord(nil))
		wantScanLikeDecode(t, encoded)
		for i := range encoded[4:] {
			body := append([]byte(nil), encoded[:len(encoded)-4]...)
			wantScanLikeDecode(t, checksummed(body[:i]))
			body[i] ^= 1 << (i % 8)
			wantScanLikeDecode(t, checksummed(body))
		}
	}
}
