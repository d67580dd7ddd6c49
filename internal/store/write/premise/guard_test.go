package premise

import (
	"fmt"
	"iter"
	"testing"

	"github.com/tidemark/tidemark/internal/protocol/logentry"
	"github.com/tidemark/tidemark/internal/store/log/history"
	"github.com/tidemark/tidemark/internal/store/refusal"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

// restsOn is a change of one op.
type restsOn Subject

func (r restsOn) Subjects() iter.Seq2[int, Subject] {
	return func(yield func(int, Subject) bool) { yield(0, Subject(r)) }
}

func (restsOn) Joins() iter.Seq2[int, string] { return func(func(int, string) bool) {} }

func (restsOn) Forced() bool { return false }

func (restsOn) Blame(_ int, _ refusal.Code, err error) error { return err }

// adding returns a version 1 that adds so many segments to a table.
func adding(table string, segments int) []logentry.Entry {
	td := placement.TableDelta{Name: table}
	for i := range segments {
		td.Put = append(td.Put, placement.Segment{ID: uint64(i + 1), Name: fmt.Sprint("s", i), End: 1})
	}
	delta := &placement.Delta{Version: 1, Tables: []placement.TableDelta{td}}
	testkit.Must(placement.Empty(0).Seal(delta))
	meta := history.Meta{Writer: "rival"}
	return []logentry.Entry{logentry.New(logentry.Position{}, meta.Encode(), testkit.Must(delta.AppendBinary(nil)))}
}

func TestALargeVersionIsDecodedOnceForAllGuards(t *testing.T) {
	var r Readings
	large := adding("a", 5000)
	check := func(entries []logentry.Entry, s Subject) error {
		return r.NewGuard(restsOn(s), new(uint64(0)), "").checkEach(entries)
	}
	allocations := testing.AllocsPerRun(10, func() {
		if err := check(large, Segment("b", "s7")); err != nil {
			t.Error(err)
		}
	})
	if allocations > 50 {
		t.Errorf("each further guard makes %v allocations", allocations)
	}
	if check(large, Segment("a", "s7")) == nil {
		t.Error("a later guard passed a segment that the version changed")
	}
	if check(adding("b", 5000), Segment("b", "s7")) == nil {
		t.Error("a guard took another version of the same number for this one")
	}
}

func TestReadingsStayWithinTheirBound(t *testing.T) {
	var r Readings
	for i := range 4 {
		testkit.Must(r.changed(adding(fmt.Sprint("t", i), sharedSubjects/3)[0], ""))
	}
	if len(r.byKey) != 2 || r.subjects > sharedSubjects {
		t.Errorf("%d readings of %d subjects are kept", len(r.byKey), r.subjects)
	}
}

func smallVersions() (small []logentry.Entry) {
	for i := range 1000 {
		small = append(small, adding(fmt.Sprint("t", i), 1)...)
	}
	return small
}

// A balancer has dozens of changes in flight, and each looks at every version since its snapshot.
func TestASmallVersionIsDecodedOnceForAllGuards(t *testing.T) {
	var r Readings
	small := smallVersions()
	allocations := testing.AllocsPerRun(10, func() {
		if err := r.NewGuard(restsOn(Segment("b", "s0")), new(uint64(0)), "").checkEach(small); err != nil {
			t.Error(err)
		}
	})
	if allocations > 2*float64(len(small)) { // Decoding one takes about 30.
		t.Errorf("each further guard makes %v allocations", allocations)
	}
}

func BenchmarkAGuardReadsAThousandSmallVersions(b *testing.B) {
	var r Readings
	small := smallVersions()
	for b.Loop() {
		testkit.Check(r.NewGuard(restsOn(Segment("b", "s0")), new(uint64(0)), "").checkEach(small))
	}
}
