package router

import (
	"bytes"
	"encoding/json"
	"slices"
	"testing"

	"github.com/go-faster/jx"

	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

func TestNoNameThatNeedsEscapingIsWrittenAsItIs(t *testing.T) {
	for size := 1; size <= 70; size++ {
		for at := range size {
			for b := range 256 {
				name := bytes.Repeat([]byte{'a'}, size)
				name[at] = byte(b)
				if want := b >= ' ' && b != '"' && b != '\\'; plain(name, 0) != want {
					t.Fatalf("%q: want %v", name, want)
				}
			}
		}
	}
}

func TestARoutesNamesReadBackAsTheyAre(t *testing.T) {
	for _, odd := range []string{"b", "é", `a","b`, `"`, `a\`, "a\nb", "\x00"} {
		want := []string{"first", odd, "last"}
		table := placement.TableDelta{Name: "t"}
		for i, name := range want {
			table.Put = append(table.Put, placement.Segment{ID: uint64(i + 1), Name: name, End: 1, Online: []placement.ServerID{0}})
		}
		snapshot := testkit.Must(placement.Empty(0).Seal(&placement.Delta{
			Servers: []placement.Server{{Name: "a", Alive: true}}, Tables: []placement.TableDelta{table},
		}))
		var p plan.Plan
		testkit.Check(new(plan.Planner).Plan(snapshot, plan.Query{Table: "t"}, &p))
		var w jx.Writer
		w.ArrStart()
		writeNames(&w, &p, 0, 0, 1)
		w.Comma()
		writeNames(&w, &p, 0, 1, 3)
		w.ArrEnd()
		var got []string
		if err := json.Unmarshal(w.Buf, &got); err != nil || !slices.Equal(got, want) {
			t.Errorf("%q came out as %s: %v", want, w.Buf, err)
		}
	}
}
