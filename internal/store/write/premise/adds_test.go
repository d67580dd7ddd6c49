package premise

import (
	"fmt"
	"maps"
	"testing"

	"pgregory.net/rapid"

	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

func noted(s *placement.Snapshot, by Job, tables ...placement.TableDelta) *placement.Snapshot {
	return testkit.Must(s.Seal(NoteData(s, &placement.Delta{Tables: tables}, by)))
}

func recordFrom(s *placement.Snapshot) *placement.Snapshot {
	return testkit.Must(s.Seal(&placement.Delta{Facts: []placement.Fact{DataUnknownBefore(s.Version() + 1)}}))
}

func TestTheRecordHasExactlyTheAddsSinceAnyBaseThatOnlyAddsHaveFollowed(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s, made := recordFrom(placement.Empty(0)), uint64(0)
		var adds []Add // Since barrier, the last version that did more than add.
		barrier := s.Version()
		segments := func(n int) (put []placement.Segment) {
			for range n {
				made++
				put = append(put, placement.Segment{ID: made*0x9e3779b97f4a7c15>>1 + 1, Name: fmt.Sprint(made), End: 1}) // Ids come in any order.
			}
			return put
		}
		for range 12 {
			staged := placement.StagedName("t")
			switch rapid.IntRange(0, 12).Draw(t, "kind") {
			case 9:
				s = recordFrom(s) // As a restore does.
			case 10:
				s = noted(s, "", placement.TableDelta{Name: staged, Put: segments(1)})
				s = noted(s, "", placement.TableDelta{Name: "t", Take: true}, placement.TableDelta{Name: staged, Drop: true})
			case 11:
				s = noted(s, "", placement.TableDelta{Name: "t", Put: segments(1)})
				s = noted(s, "", placement.TableDelta{Name: "t", Remove: []string{fmt.Sprint(made)}})
			default:
				by, put := rapid.SampledFrom([]Job{"", Import(false)}).Draw(t, "by"), segments(rapid.IntRange(1, 2*addsPerPage).Draw(t, "adds"))
				s = noted(s, by, placement.TableDelta{Name: "t", Put: put})
				for _, segment := range put {
					adds = append(adds, Add{segment.ID, s.Version(), by != ""})
				}
				s = noted(s, "", placement.TableDelta{Name: "t", Put: put[:1]}) // As a move does.
				continue
			}
			adds, barrier = nil, s.Version()
		}
		for base := range s.Version() + 1 {
			want := map[placement.SegmentID]Add{}
			for _, add := range adds {
				if add.Version > base && base >= barrier {
					want[add.ID] = add
				}
			}
			if got, shown := OnlyAddsSince(s, "t", base); shown && base < barrier || !shown && base >= barrier && adds != nil || !maps.Equal(got, want) {
				t.Fatalf("since %d it gives %v, %t, want %v", base, got, shown, want)
			}
		}
		if s.Table("t") != nil {
			for key := range noted(s, "", placement.TableDelta{Name: "t", Drop: true}).Facts("data-adds") {
				t.Fatalf("%s outlasts its table", key)
			}
		}
	})
}

func BenchmarkListingAdds(b *testing.B) {
	s, carried := recordFrom(placement.Empty(1_800_000_000_000_000)), 0
	for id := uint64(1 << 56); b.Loop(); id += 50 {
		s = s.WithVersion(s.Version() + 150) // Other tables take their turns.
		td := placement.TableDelta{Name: "table-17", Put: []placement.Segment{{ID: id, Name: fmt.Sprint(id), End: 1}}}
		for _, f := range listAdds(s, &td, "") {
			carried += len(f.Key) + len(f.Value)
		}
		s = noted(s, "", td)
	}
	kept := 0
	for key, value := range s.Facts("data-adds") {
		kept += len(key) + len(value)
	}
	b.ReportMetric(float64(carried)/float64(b.N), "B/version")
	b.ReportMetric(float64(kept)/float64(b.N), "B/segment")
}
