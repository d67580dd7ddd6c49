package steps

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/protocol/logentry"
	"github.com/tidemark/tidemark/internal/store/log/history"
	"github.com/tidemark/tidemark/internal/store/write/premise"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

func putting(name string, id placement.SegmentID) *placement.Delta {
	s := placement.Segment{ID: id, Name: name, Start: placement.NoStart, End: placement.NoEnd, Partition: placement.NoPartition}
	return &placement.Delta{Tables: []placement.TableDelta{{Name: "t", Put: []placement.Segment{s}}}}
}

func TestNoBaseFromBeforeARestoreOrAnUpgradePassesForUnchanged(t *testing.T) {
	next := func(s *placement.Snapshot, d *placement.Delta) *placement.Snapshot {
		d = premise.NoteData(s, d, "")
		d.Version = s.Version() + 1
		return testkit.Must(s.Seal(d))
	}
	backup := next(next(placement.Empty(0), Migrate(placement.Empty(0), time.Now())), putting("a", 1))
	old := next(placement.Empty(0), putting("a", 1)).WithVersion(50)
	for name, c := range map[string]struct {
		snapshot *placement.Snapshot
		want     premise.Data
	}{
		"a new store":    {backup.WithVersion(9), premise.Data{Taken: 0, Given: 2}},
		"restored":       {testkit.Must(Restored(backup, 1000, time.Now())).WithVersion(1009), premise.Data{Taken: 1000, Given: 1000}},
		"being upgraded": {old, premise.Data{Taken: 50, Given: 50}},
		"upgraded":       {next(old, Migrate(old, time.Now())).WithVersion(59), premise.Data{Taken: 51, Given: 51}},
	} {
		if got := premise.DataOf(c.snapshot, "t"); got != c.want {
			t.Errorf("%s: the record is %+v, want %+v", name, got, c.want)
		}
	}
}

func TestOnlyWritersWhoseImportsWillNeedABaseAreListed(t *testing.T) {
	h := history.New(logentry.Position{}, placement.Empty(0))
	for i, meta := range []history.Meta{
		{Writer: "made the table", Token: "import-ABCDEFGHIJKL-0-"},
		{Writer: "refreshed it", Token: "import-ABCDEFGHIJKL-1-"},
		{Writer: "refreshed it", Token: "import-ABCDEFGHIJKL-2-"},
		{Writer: "gave a base", Token: string(premise.Import(false))},
		{Writer: "made a change"},
	} {
		at, head := h.Head()
		d := putting("a", placement.SegmentID(i+1))
		d.Version = at.Version + 1
		after := testkit.Must(head.Seal(d))
		meta.Undo = testkit.Must(history.Undo(head, d))
		testkit.Check(h.Publish([]logentry.Entry{logentry.New(at, meta.Encode(), testkit.Must(d.AppendBinary(nil)))}, after))
	}
	if listed := baselessImporters(State{History: h}); len(listed) != 1 || listed[0].Name != "refreshed it" {
		t.Errorf("listed %+v", listed)
	}
}
