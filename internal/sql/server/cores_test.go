package server

import (
	"os"
	"runtime"
	"testing"

	"github.com/tidemark/tidemark/dataserver"
	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestALargePartOnSeveralThreadsIsRightAndHasItsReadsChecked(t *testing.T) {
	if runtime.GOMAXPROCS(0) < 2 {
		t.Skip("it needs two cores")
	}
	r := newRig(t)
	testkit.Check(r.loadFile(1, manyRows, r.parquet("SELECT (hash(i) >> 1)::BIGINT AS x FROM range(1 << 20) r(i)")))
	if got, err := r.ask("count(DISTINCT x)", "BIGINT", 1); err != nil || got != "1048576" {
		t.Fatalf("got %s and %v", got, err)
	}

	// The last row groups are those that other threads are likeliest to read.
	p := r.replica(1).pieces[0]
	bytes := testkit.Must(os.ReadFile(p.path))
	bytes[len(bytes)*7/8] ^= 1
	testkit.Check(os.WriteFile(p.path, bytes, 0o600))
	p.checked.Store(new(testkit.Must(stampOf(p.path)))) // As if the disk had done it.
	if got, err := r.ask("bit_xor(x)", "BIGINT", 1); err == nil {
		t.Errorf("a damaged file gave %s", got)
	}
}

func TestAPartReadsOnlyTheColumnsThatItsOrderNames(t *testing.T) {
	r := newRig(t)
	testkit.Check(r.loadFile(1, 1, r.parquet("SELECT 1::BIGINT AS x, 2::BIGINT AS y")))
	for want, reads := range map[string][]int{"{'x': 1, 'y': 2}": nil, "{'y': 2}": {1, 7, -1}} {
		o := orderOf("s", "BIGINT")
		o.SQL, o.Share.Columns, o.Terms.Reads = o.SQL+" AS s", append(o.Share.Columns, duck.Column{Name: "y", Type: "BIGINT"}), reads
		if got, _, err := r.send(o, dataserver.Request{IDs: []uint64{1}}); err != nil || got != want {
			t.Errorf("with %v it got %s and %v", reads, got, err)
		}
	}
}
