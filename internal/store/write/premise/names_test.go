package premise

import (
	"fmt"
	"testing"

	"pgregory.net/rapid"

	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

func TestTheListOfNamesIsExactForEveryBaseThatItVouchesFor(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s, id := recordFrom(placement.Empty(0)), uint64(0)
		changed, counts := map[string]uint64{}, map[uint64]int{}
		gap := s.Version() // The last version that the list cannot have.
		for range rapid.IntRange(1, 12).Draw(t, "versions") {
			td, version := placement.TableDelta{Name: "t"}, s.Version()+1
			from := rapid.IntRange(0, 40).Draw(t, "from")
			counts[version] = rapid.SampledFrom([]int{1, 2, namesPerPage, namesPerPage + 1, leastNames / 2}).Draw(t, "names")
			for i := range counts[version] {
				name := fmt.Sprint(from + i)
				changed[name] = version
				id++
				if _, exists := s.Table("t").Lookup(name); exists && i%2 == 0 {
					td.Remove = append(td.Remove, name)
				} else {
					td.Put = append(td.Put, placement.Segment{ID: id, Name: name, End: 1})
				}
			}
			switch rapid.IntRange(0, 12).Draw(t, "how") {
			case 7: // By an earlier build.
				d := NoteData(s, &placement.Delta{Tables: []placement.TableDelta{td}}, "")
				d.Facts = d.Facts[:1]
				s, gap = testkit.Must(s.Seal(d)), version
			case 8: // And then a restore.
				s, gap = recordFrom(noted(s, "", td)), version+1
			default:
				s = noted(s, "", td)
			}
		}
		since := 0
		for base := s.Version(); base > 0; base-- {
			got, shown := NamesChangedSince(s, "t", base)
			if shown && (base < gap || since > leastNames+3*namesPerPage) || !shown && base >= gap && since <= leastNames {
				t.Fatalf("base %d, with a gap at %d and %d names since: shown is %t", base, gap, since, shown)
			}
			for name, want := range changed {
				if want <= base {
					want = 0
				}
				if shown && got.Last(name) != want {
					t.Fatalf("since %d, %q changed in %d, want %d", base, name, got.Last(name), want)
				}
			}
			since += counts[base]
		}
		dropped := noted(s, "", placement.TableDelta{Name: "t", Drop: true})
		for key := range dropped.Facts("data-names") {
			t.Fatalf("%s outlasts its table", key)
		}
		remade := noted(dropped, "", placement.TableDelta{Name: "t", Put: []placement.Segment{{ID: id + 1, Name: "new", End: 1}}})
		if _, shown := NamesChangedSince(remade, "t", s.Version()); shown {
			t.Fatal("the list vouches for a base from before its table was dropped")
		}
	})
}
