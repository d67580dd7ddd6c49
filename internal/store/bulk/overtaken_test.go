package bulk

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/protocol/logentry"
	"github.com/tidemark/tidemark/internal/store/log/history"
	"github.com/tidemark/tidemark/internal/store/refusal"
	"github.com/tidemark/tidemark/internal/store/upgrade"
	"github.com/tidemark/tidemark/internal/store/write/intake"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

const rivals = 3 * maxOvertakings

// overtaken returns a member whose version 1 adds segments, and which refuses a job's first
// changes as overtaken. If rewrites is set, a writer has each time replaced one more segment.
func overtaken(rewrites bool) Member {
	h := history.New(logentry.Position{}, upgrade.Empty(0))
	put := func(segments ...placement.Segment) {
		at, before := h.Head()
		d := &placement.Delta{Version: at.Version + 1, Tables: []placement.TableDelta{{Name: "t", Put: segments}}}
		if d.Version == 1 {
			d.Servers = []placement.Server{{ID: before.NextServerID(), Name: "x", External: true}}
		}
		after := testkit.Must(before.Seal(d))
		meta := history.Meta{Writer: "rival", Undo: testkit.Must(history.Undo(before, d))}
		testkit.Check(h.Publish([]logentry.Entry{logentry.New(at, meta.Encode(), testkit.Must(d.AppendBinary(nil)))}, after))
	}
	segments := make([]placement.Segment, rivals+1)
	for i := range segments {
		segments[i] = placement.Segment{ID: uint64(i + 1), Name: fmt.Sprint("s", i), Start: placement.NoStart, End: placement.NoEnd, Partition: placement.NoPartition}
	}
	put(segments...)
	refused := 0
	return Member{History: h, Sync: func(context.Context) error { return nil }, Write: func(context.Context, intake.Part) (uint64, error) {
		if refused == rivals {
			return h.Extent().Head + 1, nil
		}
		if rewrites {
			s := segments[refused]
			s.ID += 1000
			s.Rows++
			put(s)
		}
		refused++
		return 0, refusal.New(refusal.Changed, "overtaken")
	}}
}

func TestAJobGoesOnForAsLongAsEachOvertakingLeavesItLessToDo(t *testing.T) {
	reverted, err := overtaken(true).Revert(t.Context(), client.Revert{From: 1, To: 1})
	if err != nil || reverted.Kept < rivals || reverted.Removed != 1 {
		t.Errorf("the revert gave %+v, %v", reverted, err)
	}

	var moves strings.Builder
	for i := range rivals + 1 {
		fmt.Fprintf(&moves, `{"table":"t","segment":"s%d","replicas":["x"]}`+"\n", i)
	}
	im := testkit.Must(overtaken(true).Import(t.Context(), strings.NewReader(moves.String()), client.ImportOptions{Base: 1}, t.TempDir()))
	defer im.Close()
	if done := im.Commit(t.Context(), func(client.ImportProgress) {}); !done.Done || done.Kept != rivals {
		t.Errorf("the import gave %+v", done)
	}
}

func TestAJobThatIsOvertakenToNoEffectGivesUp(t *testing.T) {
	if _, err := overtaken(false).Revert(t.Context(), client.Revert{From: 1, To: 1}); !refusal.Is(err, refusal.Changed) {
		t.Errorf("the revert gave %v", err)
	}
}
