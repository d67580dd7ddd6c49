package history_test

import (
	"fmt"
	"testing"

	"github.com/go-faster/jx"

	"github.com/tidemark/tidemark/internal/protocol/logentry"
	"github.com/tidemark/tidemark/internal/store/log/history"
	"github.com/tidemark/tidemark/internal/store/log/lines"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

func TestReadingTheDropOfATableDoesNotHoldTheTable(t *testing.T) {
	const segments, allowedMB = 100_000, 2 // Decoded, they take ten times that.
	h, table := newHistory(), placement.TableDelta{Name: "t"}
	for i := range uint64(segments) {
		table.Put = append(table.Put, placement.Segment{ID: i + 1, Name: fmt.Sprint("segment-", i), End: 1})
	}
	commit(t, h, history.Meta{}, &placement.Delta{Tables: []placement.TableDelta{table}})
	drop := commit(t, h, history.Meta{}, &placement.Delta{Tables: []placement.TableDelta{{Name: "t", Drop: true}}})
	_, head := h.Head()

	before, removed := liveMB(), 0
	var line jx.Writer
	testkit.Check(lines.WriteLog(&line, testkit.Must(history.Scan(drop)), lines.LogNames(head, []logentry.Entry{drop}), func() error {
		line.Reset()
		if removed++; removed != segments/2 {
			return nil
		}
		if held := liveMB() - before; held > allowedMB {
			t.Errorf("halfway through, the read holds %.1f MB", held)
		}
		return nil
	}))
	if removed != segments {
		t.Errorf("%d segments were removed", removed)
	}
}
