package server

import (
	"strings"
	"testing"

	"github.com/tidemark/tidemark/dataserver"
	"github.com/tidemark/tidemark/internal/testkit"
)

// Dividing each row's time as a HUGEINT made a tenant's statements take over ten times as long.
func TestATenantsRangeIsTestedWithoutWideArithmetic(t *testing.T) {
	r := newRig(t)
	testkit.Check(r.loadFile(1, 1, r.parquet("SELECT 7::BIGINT AS tenant, TIMESTAMP '1970-01-01 00:00:01' AS x")))
	o := orderOfTenant7("count(*)", "TIMESTAMP")
	o.Share.Time, o.Start, o.End = "x", 500, 1500
	sql, _, err := r.statement(&o, &dataserver.Request{IDs: []uint64{1}, Start: o.Start, End: o.End})
	if err != nil || !strings.Contains(sql.share, "500") || strings.Contains(sql.share, "HUGEINT") {
		t.Errorf("got %s, %v", sql.share, err)
	}
}
