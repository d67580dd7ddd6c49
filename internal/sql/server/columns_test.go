package server

import (
	"errors"
	"path/filepath"
	"slices"
	"testing"

	"github.com/tidemark/tidemark/dataserver"
	"github.com/tidemark/tidemark/internal/sql/schema"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/scatter"
)

const refused = ""

func isRejection(err error) bool {
	_, is := errors.AsType[*scatter.Rejection](err)
	return is
}

func TestASegmentIsReadInItsTablesTypeAndNoValueChanges(t *testing.T) {
	r := newRig(t)
	const large = "1234567890123456789"
	for i, c := range []struct{ one, other, kind, value, want string }{
		{large + " + range", "NULL::DOUBLE", "BIGINT", "count(DISTINCT x)", "3"},
		{large + " + range", "0.5::DOUBLE", "DOUBLE", "count(DISTINCT x)", refused},
		{large + " + range", "0.5::DOUBLE", "BIGINT", "count(DISTINCT x)", refused},
		{"range::INTEGER", large, "BIGINT", "max(x)", large},
		{"range::INTEGER", large, "INTEGER", "max(x)", refused},
		{"[range]", "NULL::INTEGER", "BIGINT[]", "max(x)", "[2]"},
		{"9 + range", "'1'", "BIGINT", "max(x)", "11"},
		{"9 + range", "'007'", "BIGINT", "max(x)", refused},
		{"9 + range", "'many'", "BIGINT", "max(x)", refused},
		{"0.1::FLOAT", "0.1::DOUBLE", "FLOAT", "max(x)", refused},
		{"(-5)::TINYINT", "(-5)::BIGINT", "BIGINT", "count(DISTINCT (hash(x), bit_count(x)))", "1"},
		{"15", "15::DOUBLE", "DOUBLE", "list(DISTINCT x::VARCHAR)", "[15.0]"},
		{"'Aarau'", "encode('Bern')", "VARCHAR", "max(x)", "Bern"},
		{"'Aarau'", "encode('Zürich')", "VARCHAR", "max(x)", refused},
		{"['Aarau']", "[encode('O''Hare')]", "VARCHAR[]", "max(x)", refused},
		{"encode('Bern')", `'\x00'`, "BLOB", "max(x)", refused},
		{"TIMESTAMP '2001-01-01'", "TIMESTAMPTZ '2001-01-01 23:00:00+00'", "TIMESTAMP", "max(x)", "2001-01-01 23:00:00"},
	} {
		one, other, o := uint64(2*i+1), uint64(2*i+2), orderOf(c.value, c.kind)
		o.Zone = "Asia/Bangkok"
		testkit.Check(r.loadFile(one, 3, r.parquet("SELECT "+c.one+" AS x FROM range(3)")))
		testkit.Check(r.loadFile(other, 1, r.parquet("SELECT "+c.other+` AS "X"`)))
		for _, ids := range [][]uint64{{one, other}, {other, one}} {
			if got, _, err := r.send(o, dataserver.Request{IDs: ids}); got != c.want || isRejection(err) != (c.want == refused) {
				t.Errorf("%+v: got %q, %v", c, got, err)
			}
		}
	}
}

func TestARowWithNoTimeIsNotLostAtABoundary(t *testing.T) {
	r := newRig(t)
	testkit.Check(r.loadFile(1, 2, r.parquet("SELECT unnest([4, 5]) AS x")))
	testkit.Check(r.loadFile(2, 1, r.parquet("SELECT NULL::INT AS x")))
	o := orderOf("count(*)", "INTEGER")
	o.Share.Time, o.Share.Unit, o.Start, o.End = "x", schema.Milliseconds, placement.NoStart, placement.NoEnd
	for _, half := range [][2]int64{{placement.NoStart, 5}, {5, placement.NoEnd}} {
		if got, _, err := r.send(o, dataserver.Request{IDs: []uint64{1}, Start: half[0], End: half[1]}); got != "1" {
			t.Errorf("%v, where each row has a time: got %q, %v", half, got, err)
		}
		// The live half counts it, so the history must not.
		got, _, err := r.send(o, dataserver.Request{IDs: []uint64{1, 2}, Start: half[0], End: half[1]})
		if live := half[0] != placement.NoStart; live && got != "2" || !live && !isRejection(err) {
			t.Errorf("%v: got %q, %v", half, got, err)
		}
	}
}

func TestAFileThatWasPublishedDamagedIsNotHeld(t *testing.T) {
	r := newRig(t)
	whole := r.parquet("SELECT range AS x, 'row ' || range AS note FROM range(10000)")
	hollow := slices.Clone(whole)
	clear(hollow[len(hollow)/4 : len(hollow)*3/4])
	for name, file := range map[string][]byte{"cut short": whole[:len(whole)/2], "zeros before a good footer": hollow} {
		err := r.loadFile(1, 10000, file)
		if left := testkit.Must(filepath.Glob(r.path(1, ".*"))); err == nil || r.replica(1) != nil || len(left) > 0 {
			t.Errorf("%s: got %v, and the files %v", name, err, left)
		}
	}
	testkit.Check(r.loadFile(1, 10000, whole))
}

// A store of the last release let a table's time change alone.
func TestASegmentWhoseRangeIsOfAnotherColumnIsNotRead(t *testing.T) {
	r := newRig(t)
	testkit.Check(r.loadFile(1, 1, r.parquet("SELECT 1 AS x, 5 AS sent")))
	segment := r.replica(1).SegmentInfo
	segment.ID, segment.Start, segment.End = 2, 5, 6
	segment.Content += "?time=sent&unit=ms"
	testkit.Check(r.loadSegment(segment))
	o := orderOf("count(*)", "INTEGER")
	o.Share.Time, o.Share.Unit = "x", schema.Milliseconds
	if got, _, err := r.send(o, dataserver.Request{IDs: []uint64{2}}); !isRejection(err) {
		t.Errorf("got %q, %v", got, err)
	}
}
