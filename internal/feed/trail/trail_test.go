package trail

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/tidemark/tidemark/internal/protocol/feedwire"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

// put applies a version that gives the one segment a URI and an end.
func put(t *Trail, before *placement.Snapshot, uri string, end int64) *placement.Snapshot {
	d := &placement.Delta{Tables: []placement.TableDelta{{Name: "t", Put: []placement.Segment{{ID: 1, Name: "s", End: end, URI: uri}}}}}
	after := testkit.Must(before.Seal(d))
	t.Applied(before, d, after)
	return after
}

// read gives each step as its version and its URIs.
func read(write func(io.Writer) error) (steps []string) {
	var frames bytes.Buffer
	testkit.Check(write(&frames))
	for frames.Len() > 0 {
		step := testkit.Must(feedwire.ReadStep(&frames))
		text := fmt.Sprint(step.Version)
		for _, o := range step.Origins {
			text += " " + o.URI
		}
		steps = append(steps, text)
	}
	return steps
}

func has(t *testing.T, trail *Trail, write func(io.Writer) error, want ...string) {
	t.Helper()
	testkit.Check(trail.Flush())
	if got := read(write); !slices.Equal(got, want) {
		t.Errorf("the trail has %q, want %q", got, want)
	}
}

func TestATrailHasOnlyTheStepsThatLedToWhatWasServed(t *testing.T) {
	trail := New(t.TempDir())
	put(trail, placement.Empty(50), "of a copy that was given up", 1)
	first := put(trail, placement.Empty(0), "a", 1)
	put(trail, first, "of a batch that failed", 2)
	second := put(trail, first, "b", 3)
	trail.Served(put(trail, second, "b", 4))
	put(trail, placement.Empty(60), "not served", 1)
	trail.Served(placement.Empty(9))
	has(t, trail, trail.WriteOrigins, "1 a", "2 b")
	has(t, trail, trail.WriteDigests, "0", "1", "2", "3", "9")
}

func TestATornStepHidesNoLaterOne(t *testing.T) {
	dir := t.TempDir()
	trail := New(dir)
	s := put(trail, put(trail, placement.Empty(0), "a", 1), "torn", 1)
	trail.Served(s)
	testkit.Check(trail.Flush())
	testkit.Check(os.Truncate(filepath.Join(dir, trail.origins.current), trail.origins.size-1))
	trail = New(dir)
	trail.Served(put(trail, s, "c", 1))
	has(t, trail, trail.WriteOrigins, "1 a", "2", "3 c") // The restart notes where it began, with no URI.
}

func TestATrailKeepsItsLatestStepsWithinItsBudget(t *testing.T) {
	trail := New(t.TempDir())
	trail.origins.budget = 64 << 10
	s := placement.Empty(0)
	for i := range 500 {
		s = put(trail, s, fmt.Sprintf("%01000d", i), 1)
		trail.Served(s)
		testkit.Check(trail.Flush())
	}
	got := read(trail.WriteOrigins)
	if len(got) < 48 || len(got) > 65 || got[len(got)-1] != fmt.Sprintf("500 %01000d", 499) {
		t.Errorf("it has %d steps of 1 KB, through %.4s", len(got), got[len(got)-1])
	}
	if err := errors.Join(trail.Clear(), trail.Flush()); err != nil || len(read(trail.WriteOrigins)) > 0 {
		t.Errorf("it was not cleared: %v", err)
	}
}
