package server

import (
	"encoding/json"
	"testing"

	"github.com/tidemark/tidemark/dataserver"
	"github.com/tidemark/tidemark/internal/sql/order"
	"github.com/tidemark/tidemark/internal/sql/scan"
	"github.com/tidemark/tidemark/internal/testkit"
)

// scans reports whether the scan gives a result for count(x).
func (r *rig) scans(o order.Order, ids ...uint64) bool {
	o.Scan = &scan.Plan{Measures: []scan.Measure{{Function: scan.Count}}}
	result := new(dataserver.Result)
	err := r.query(r.t.Context(), result, &dataserver.Request{IDs: ids, Payload: testkit.Must(json.Marshal(o))})
	data, _ := order.ReadResult(result.Body())
	return err == nil && len(data) > 0
}

func TestNoScanReadsADamagedCopy(t *testing.T) {
	for name, damage := range map[string]func(*rig){"rotted": (*rig).rot, "overwritten": func(r *rig) { r.flipAmount() }} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.allowScans(1<<20, 1<<20)
			r.loadAmount()
			damage(r)
			if scanned := r.scans(orderOf("", "BIGINT"), 1); scanned || len(r.losses) != 1 {
				t.Errorf("scanned: %v, with %d losses", scanned, len(r.losses))
			}
		})
	}
}

func TestAScanMakesNoTextOfAWholeFloatThatAStreamHasAsText(t *testing.T) {
	r := newRig(t)
	r.allowScans(1<<20, 1<<20)
	testkit.Check(r.loadFile(1, 1, r.parquet("SELECT 2::DOUBLE AS x")))
	o := orderOf("count(x)", "VARCHAR")
	if !r.scans(o, 1) { // Its column must not be used for the next.
		t.Error("a plain table was not scanned")
	}
	o.Share.Unlike = []string{"x"}
	if _, _, err := r.send(o, dataserver.Request{IDs: []uint64{1}}); err == nil || r.scans(o, 1) {
		t.Errorf("DuckDB's error is %v, and scanned is %v", err, r.scans(o, 1))
	}
}
