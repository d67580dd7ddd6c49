package stage_test

import (
	"testing"

	"github.com/tidemark/tidemark/internal/store/write/stage"
	"github.com/tidemark/tidemark/placement"
)

func TestAWritersCorrectionOutlivesAStagedDropAndAMoveDoesNot(t *testing.T) {
	s := placement.Segment{ID: 1, Name: "s", End: 10, Partition: placement.NoPartition, Online: []placement.ServerID{0}}
	corrected, moved := s, s
	corrected.End, moved.Online = 20, []placement.ServerID{1}
	for name, c := range map[string]struct {
		put  placement.Segment
		kept bool
	}{"corrected": {corrected, true}, "moved": {moved, false}} {
		head := placement.Empty(0)
		apply := func(d *placement.Delta) {
			var err error
			if head, err = head.Seal(stage.Mirror(head, d)); err != nil {
				t.Fatal(err)
			}
		}
		edit := func(td placement.TableDelta) { apply(&placement.Delta{Tables: []placement.TableDelta{td}}) }
		apply(&placement.Delta{Servers: []placement.Server{{ID: 0, Name: "a"}, {ID: 1, Name: "b"}}})
		edit(placement.TableDelta{Name: "t", Put: []placement.Segment{s}})
		edit((&stage.Order{Token: "token", Job: "job", Work: "work"}).Begin(head, "t"))
		edit(placement.TableDelta{Name: placement.StagedName("t"), Remove: []string{"s"}})
		edit(placement.TableDelta{Name: "t", Put: []placement.Segment{c.put}})
		if got, kept := head.Switched("t").Lookup("s"); kept != c.kept || kept && got.End != c.put.End {
			t.Errorf("%s: the switch would leave %+v, %t", name, got, kept)
		}
	}
}
