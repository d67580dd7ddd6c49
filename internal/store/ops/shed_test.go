package ops_test

import (
	"fmt"
	"testing"

	"github.com/tidemark/tidemark/internal/store/ops"
	"github.com/tidemark/tidemark/internal/store/servers/ledger"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

func TestARetirementShedsItsBulkInSmallVersionsThatTheLedgerRecordsAsRanges(t *testing.T) {
	const mostInAVersion = 2400
	for name, c := range map[string]struct {
		tables   int
		size     func(table int) int
		mostLeft int
	}{
		"one table":     {1, func(int) int { return 5000 }, 512},
		"equal tables":  {60, func(int) int { return 200 }, 2048},
		"uneven tables": {97, func(i int) int { return 20 + i*i%181 }, 4096},
		"small tables":  {300, func(int) int { return 20 }, 4096},
	} {
		t.Run(name, func(t *testing.T) {
			s, fill, left := newScenario(), new(placement.Delta), 0
			for i := range c.tables {
				table := placement.TableDelta{Name: fmt.Sprint("t", i)}
				for j := range c.size(i) {
					left++
					table.Put = append(table.Put, placement.Segment{ID: uint64(left), Name: fmt.Sprint(j), End: 1, Online: []placement.ServerID{0, 1}})
				}
				fill.Tables = append(fill.Tables, table)
			}
			s.run("stop a")
			head := testkit.Must(s.head.Seal(fill))
			retire := testkit.Must(ops.Parse([]byte(`{"ops":[` + retireA + `]}`)))
			for _, part := range retire.Sheds(head) {
				delta := testkit.Must(testkit.Must(part.Evaluate(head, 0)).Delta(nil))
				shed := 0
				for _, table := range delta.Tables {
					shed += len(table.Put)
				}
				if left -= shed; shed > mostInAVersion {
					t.Errorf("a version sheds %d", shed)
				}
				head = testkit.Must(head.Seal(ledger.Record(head, delta, false)))
			}
			if left > c.mostLeft {
				t.Errorf("%d replicas are left to the retirement", left)
			}
			for e := range ledger.On(head, 0) {
				if !e.IsRange() {
					t.Fatalf("the ledger names %q in %q", e.Name, e.Table)
				}
			}
			testkit.Check(retire.Rehearse(head))
		})
	}
}
