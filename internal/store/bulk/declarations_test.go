package bulk

import (
	"context"
	"math"
	"strings"
	"sync"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/hybrid"
	"github.com/tidemark/tidemark/internal/store/write/intake"
	"github.com/tidemark/tidemark/internal/store/write/premise"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/plan"
)

// overtake has a rival get in before a job's first change, which then meets the sequencer's guard.
func (m *rowModel) overtake(rival func()) {
	rival = sync.OnceFunc(rival)
	m.Write = func(ctx context.Context, part intake.Part) (uint64, error) {
		rival()
		change := testkit.Must(part.Parse())
		premises := change.Premises(m.History, new(premise.Readings), part.Job, part.Watch)
		_, head := m.History.Head()
		if err := premises.CheckOps(head, nil); err != nil {
			return 0, err
		}
		if err := premises.CheckEffects(testkit.Must(change.Evaluate(head, m.nextID)), head, nil); err != nil {
			return 0, err
		}
		return m.write(ctx, part)
	}
}

// The history has day 1 at the base. The file brings day 2, and so says truly that the history is whole before day 3.
func TestAnImportCoversNoTimeThatAWriterHasTakenBackSinceItsBase(t *testing.T) {
	const file = `{"table":"history","segment":"day-2","start":200,"end":300,"replicas":["x"]}`
	during := func(start, end int64, op client.Op) client.Op {
		op.Start, op.End = &start, &end
		return op
	}
	for name, c := range map[string]struct {
		covered int64 // At the base.
		since   []client.Op
		want    int64
	}{
		"a push":         {200, []client.Op{dropOp("history", "day-1"), client.Cover("h", 200, 100)}, 100},
		"a cover alone":  {200, []client.Op{client.Cover("h", 200, 100)}, 100},
		"a partial push": {100, []client.Op{dropOp("history", "day-1")}, 100},
		"old history":    {200, []client.Op{dropOp("history", "day-0")}, 300},
		"nothing":        {200, []client.Op{during(100, 200, putOn("y", "history", "day-1", "1")), during(300, 400, putOn("x", "live", "more", "3"))}, 300},
	} {
		for _, when := range []string{"before the import", "beyond the log", "while it runs", "while servers load"} {
			if name == "old history" && when == "beyond the log" {
				continue // Any loss bars the file's new segment then.
			}
			t.Run(name+" "+when, func(t *testing.T) {
				m := newRowModel(t.TempDir())
				m.apply(during(0, 100, putOn("x", "history", "day-0", "0")), during(100, 300, putOn("x", "live", "stream", "1 2")))
				m.apply(setting("h", map[string]string{
					plan.SettingHistoryTable: "history", plan.SettingLiveTable: "live", plan.SettingHandover: "time", plan.SettingBoundary: "100",
				}))
				m.apply(during(100, 200, putOn("x", "history", "day-1", "1")), client.Cover("h", 100, c.covered))
				options := client.ImportOptions{Base: m.History.Extent().Head, HistoryWholeBefore: new(int64(300))}
				var meanwhile []client.Op
				switch when {
				case "before the import":
					m.apply(c.since...)
				case "beyond the log":
					m.apply(c.since...)
					m.History.Trim(0, math.MaxInt64)
				case "while it runs":
					meanwhile = c.since
				default:
					m.overtake(func() { m.apply(c.since...) })
				}
				err := m.run(t, file, options, meanwhile...)
				_, head := m.History.Head()
				if got, refused := hybrid.Boundary(head, "h"), err != nil && strings.Contains(err.Error(), "Make the file again"); got != c.want || refused != (c.want < 300) {
					t.Errorf("the boundary is %d, want %d; the import gave %v", got, c.want, err)
				}
			})
		}
	}
}
