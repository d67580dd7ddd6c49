package server

import (
	"encoding/json"
	"fmt"
	"reflect"
	"testing"

	"github.com/tidemark/tidemark/dataserver"
	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/order"
	"github.com/tidemark/tidemark/internal/sql/scan"
	"github.com/tidemark/tidemark/internal/sql/schema"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

const declined = "declined"

// countByScan sends the scan's count(x) in place of an order's SQL.
func (r *rig) countByScan(o order.Order, request dataserver.Request, formulas ...scan.Formula) (count string) {
	o.Scan = &scan.Plan{Measures: []scan.Measure{{Function: scan.Count}}, Formulas: formulas}
	request.Payload = testkit.Must(json.Marshal(o))
	result := new(dataserver.Result)
	testkit.Check(r.query(r.t.Context(), result, &request))
	data, _ := order.ReadResult(result.Body())
	if len(data) == 0 {
		return declined
	}
	take := func(g *scan.Groups) (bool, error) {
		count = scan.Int128{Low: g.Totals(0)[0].Count}.String()
		return false, nil
	}
	testkit.Check(o.Scan.Merge(r.t.Context(), nil, [][]byte{data}, func() scan.Taker { return take }))
	return count
}

func TestAScanOfOneSideOfABoundaryHasTheRowsThatDuckDBFindsThere(t *testing.T) {
	r := newRig(t)
	r.allowScans(1<<20, 1<<20)
	for i, c := range []struct {
		value, kind string
		unit        schema.Unit
	}{
		{"make_timestamp((range - 20) * 250)", "TIMESTAMP", ""}, {"DATE '1970-01-01' + (range - 20)::INTEGER", "DATE", ""},
		{"range - 20", "BIGINT", schema.Seconds}, {"(range * 500000)::UBIGINT", "UBIGINT", schema.Nanoseconds},
		{"9223372036854775807 - range", "BIGINT", schema.Milliseconds},
	} {
		id, o := uint64(i+1), orderOf("count(x)", c.kind)
		testkit.Check(r.loadFile(id, 40, r.parquet("SELECT "+c.value+" AS x FROM range(40)")))
		o.Share.Time, o.Share.Unit, o.Start, o.End = "x", c.unit, placement.NoStart, placement.NoEnd
		for _, side := range [][2]int64{{o.Start, -1}, {-1, o.End}, {o.Start, 0}, {1, o.End}, {-1000, 1001}} {
			request := dataserver.Request{IDs: []uint64{id}, Start: side[0], End: side[1]}
			if want, _, err := r.send(o, request); err != nil || r.countByScan(o, request) != want {
				t.Errorf("%s in %d: got %s, want %s, %v", c.value, side, r.countByScan(o, request), want, err)
			}
		}
	}
}

func TestAScanIsDeclinedWhereOnlyDuckDBCanBeRight(t *testing.T) {
	r := newRig(t)
	r.allowScans(100_000, 1<<20)
	for i, c := range []struct{ why, value, kind string }{
		{"the column does not fit", "repeat('x', 9000) || range", "VARCHAR"},
		{"its values depend on the zone", "TIMESTAMP '2024-01-01'", "TIMESTAMP WITH TIME ZONE"},
		{"its type would change a value", "range / 2", "BIGINT"},
		{"its type is not just a name", "range", "BIGINT) FROM 'file' --"},
		{"a row beside a boundary has no time", "make_timestamp(nullif(range, 3))", "TIMESTAMP"},
	} {
		id, o := uint64(i+1), orderOf("", c.kind)
		if c.kind == "TIMESTAMP" {
			o.Share.Time, o.End = "x", placement.NoEnd
		}
		testkit.Check(r.loadFile(id, 40, r.parquet("SELECT "+c.value+" AS x FROM range(40)")))
		if got := r.countByScan(o, dataserver.Request{IDs: []uint64{id}, End: 5}); got != declined {
			t.Errorf("got %s, though %s", got, c.why)
		}
	}
}

func TestALoadDecodesTheColumnsInUseAndAnUnloadFreesThem(t *testing.T) {
	r := newRig(t)
	r.allowScans(1<<24, 1<<20)
	file := r.parquet(fmt.Sprintf("SELECT range AS x, range AS y FROM range(%d)", rowsToWarm))
	testkit.Check(r.loadFile(1, rowsToWarm, file))
	unread := r.columns.Bytes()
	r.countByScan(orderOf("", "BIGINT"), dataserver.Request{IDs: []uint64{1}})
	one := r.columns.Bytes()
	testkit.Check(r.loadFile(2, rowsToWarm, file))
	two := r.columns.Bytes()
	testkit.Check(r.Unload([]uint64{1}))
	r.giveUp(r.replica(2), errChanged)
	if unread != 0 || one == 0 || two != 2*one || r.columns.Bytes() != 0 {
		t.Errorf("columns took %d, %d, %d and %d bytes", unread, one, two, r.columns.Bytes())
	}
}

func TestALargeColumnIsLeftToDuckDBUntilItHasBeenDecoded(t *testing.T) {
	r := newRig(t)
	r.allowScans(1<<24, 1<<20)
	const rows = valuesToWaitFor + 1
	testkit.Check(r.loadFile(1, rows, r.parquet(fmt.Sprintf("SELECT range AS x FROM range(%d)", rows))))
	count := func() string { return r.countByScan(orderOf("", "BIGINT"), dataserver.Request{IDs: []uint64{1}}) }
	if got := count(); got != declined {
		t.Fatalf("the first scan waited, and got %s", got)
	}
	for range cap(r.decoders.waiting) { // The last place is free once the decoding has ended.
		r.decoders.waiting <- struct{}{}
	}
	if got := count(); got != fmt.Sprint(rows) {
		t.Errorf("then it got %s", got)
	}
}

func TestAColdScanHasTheOtherReplicasDecodedWhileMemoryIsPlentiful(t *testing.T) {
	const rows, replicas = valuesToWaitFor + 1, 9
	for memory, isPlentiful := range map[int64]bool{1 << 25: true, 6 << 20: false} {
		t.Run(fmt.Sprint(memory), func(t *testing.T) {
			r := newRig(t)
			r.allowScans(memory, 1<<20)
			file := r.parquet(fmt.Sprintf("SELECT range AS x FROM range(%d)", rows))
			for id := range uint64(replicas) {
				testkit.Check(r.loadFile(id+1, rows, file))
			}
			r.countByScan(orderOf("", "BIGINT"), dataserver.Request{IDs: []uint64{1}})
			for range cap(r.decoders.waiting) { // The last place is free once the decoding has ended.
				r.decoders.waiting <- struct{}{}
			}
			if decoded := r.columns.Bytes() / (4 * rows); decoded == 0 || decoded == replicas != isPlentiful {
				t.Errorf("with %d bytes, %d replicas were decoded", memory, decoded)
			}
		})
	}
}

func TestALoadWorksOutTheFormulasThatHaveBeenUsedAgain(t *testing.T) {
	r := newRig(t)
	r.allowScans(1<<25, 1<<20)
	file := r.parquet(fmt.Sprintf("SELECT range AS x FROM range(%d)", rowsToWarm))
	testkit.Check(r.loadFile(1, rowsToWarm, file))
	o := orderOf("", "BIGINT")
	o.Share.Columns = append([]duck.Column{{Name: "formula", Type: "BIGINT"}}, o.Share.Columns...)
	for _, n := range []string{"3", "3", "4"} {
		r.countByScan(o, dataserver.Request{IDs: []uint64{1}}, scan.Formula{SQL: "SELECT nullif(x, " + n + `) FROM "tidemark:share"`, Reads: []int{1}})
	}
	two := r.formulas.Bytes()
	testkit.Check(r.loadFile(2, rowsToWarm, file))
	for range cap(r.decoders.waiting) { // The last place is free once the work has ended.
		r.decoders.waiting <- struct{}{}
	}
	if three := r.formulas.Bytes(); two == 0 || three != two/2*3 {
		t.Errorf("two formulas took %d bytes, and then all took %d", two, three)
	}
}

func TestAFormulaReadsOnlyItsShareAndNoHiddenRow(t *testing.T) {
	r := newRig(t)
	r.allowScans(1<<24, 1<<20)
	testkit.Check(r.loadFile(1, 40, r.parquet("SELECT range AS x FROM range(40)")))
	const sound = `SELECT nullif(x, 3) FROM "tidemark:share"`
	for _, c := range []struct {
		sql, want string
		filter    order.Filter
	}{
		{sound, "39", nil}, {sound, declined, order.Filter{"x": {"1"}}},
		{"SELECT x FROM " + duck.Text(r.replica(1).pieces[0].path), declined, nil},
		{`SELECT x + random() FROM "tidemark:share"`, declined, nil}, {sound + " WHERE x > 0", declined, nil}, {sound + ") FROM (" + sound, declined, nil},
	} {
		o := orderOf("", "BIGINT")
		o.Share.Columns, o.Filter = append([]duck.Column{{Name: "formula", Type: "BIGINT"}}, o.Share.Columns...), c.filter
		if got := r.countByScan(o, dataserver.Request{IDs: []uint64{1}}, scan.Formula{SQL: c.sql, Reads: []int{1}}); got != c.want {
			t.Errorf("%s, with the filter %v: got %s", c.sql, c.filter, got)
		}
	}
}

func TestAScanOfALaterReleaseIsRejectedAndIsNotTheServersFault(t *testing.T) {
	r := newRig(t)
	o := orderOf("", "BIGINT")
	o.SQL = `-- scan {"where":{},"later":true}`
	want := dataserver.Reject(order.ErrUnknownScan.Error() + `: json: unknown field "later"`)
	if _, _, err := r.send(o, dataserver.Request{}); !reflect.DeepEqual(err, want) {
		t.Errorf("got %#v", err)
	}
}
