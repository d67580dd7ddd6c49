package server

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/bounds"
	"github.com/tidemark/tidemark/dataserver"
	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/order"
	"github.com/tidemark/tidemark/internal/sql/scan"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestDoublesThatNoAuditHasClearedAreNotScannedOrGivenBounds(t *testing.T) {
	r := newRig(t)
	r.allowScans(1<<20, 1<<20)
	testkit.Check(r.loadFile(1, 1, r.parquet("SELECT 2::DOUBLE AS x")))
	o := orderOf("", "DOUBLE")
	if !r.scans(o, 1) { // Its column is now in memory.
		t.Fatal("an audited copy was not scanned")
	}
	old := *r.replica(1)
	old.Audited, old.Table = false, "t"
	r.held.Store(old.ID, &old)
	if r.scans(o, 1) {
		t.Error("it was scanned")
	}
	if got := testkit.Must(r.Measure(t.Context(), 1, []string{"x"})); !slices.Equal(got, make([]bounds.Range, 1)) {
		t.Errorf("it has the bounds %v", got)
	}
	if o.Terms.TrueDoubles = []string{"t"}; !r.scans(o, 1) {
		t.Error("it was not scanned on its operator's word")
	}
}

func TestAStreamsUnreadFieldIsNotScannedAndIsReportedHoweverItIsAnswered(t *testing.T) {
	r := newRig(t)
	r.allowScans(1<<20, 1<<20)
	r.append("s", header+`{"x":1,"coupon":"a"}`+"\n")
	testkit.Check(r.loadSegment(growing(1, "s#0")))
	r.awaitWarning("coupon")

	coupons := orderOf("", "BIGINT")
	coupons.Share.Columns = slices.Insert(coupons.Share.Columns, 0, duck.Column{Name: "coupon", Type: "VARCHAR"})
	if r.scans(coupons, 1) {
		t.Error("the field was scanned, as NULL")
	}
	o := orderOf("count(x)", "BIGINT")
	streamed := testkit.Must(r.result(o, dataserver.Request{IDs: []uint64{1}, Streamed: true}))
	var warnings []string
	err := order.ReadStreamed(bytes.NewReader(streamed.Body()), func(some []string) error {
		warnings = some
		return nil
	}, func([]byte) error { return nil })
	if err != nil || len(warnings) != 1 {
		t.Errorf("a streamed result warns of %q, with %v", warnings, err)
	}
	o.Scan = &scan.Plan{Measures: []scan.Measure{{Function: scan.Count}}}
	if got := r.warningsIn(o); !strings.Contains(got, "coupon") {
		t.Errorf("a scan warns of %q", got)
	}
}
