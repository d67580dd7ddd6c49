package backup

import (
	"fmt"
	"reflect"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/protocol/holdings"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

// tallyOfOne is of a placement with one segment, for the time from 0 to 1, on servers a and b.
func tallyOfOne() *tally {
	return newTally(testkit.Must(placement.Empty(0).Seal(&placement.Delta{
		Servers: []placement.Server{{ID: 0, Name: "a"}, {ID: 1, Name: "b"}},
		Tables:  []placement.TableDelta{{Name: "t", Put: []placement.Segment{listed(1, "listed", 0, 1)}}},
	})))
}

// lastVersion is the last that the store issued.
const lastVersion = 100

// summaryOf is of a version that showed those which are kept.
func summaryOf(version uint64, held ...client.Holding) holdings.Summary {
	summary := holdings.Summary{Version: version}
	for _, h := range held {
		if h.State == client.Kept {
			summary.Shown.Add(h.ID)
		}
	}
	return summary
}

// answer is that of a server which has followed the store up to a version. It is listed for segment 1 alone.
func (t *tally) answer(server string, version uint64, held ...client.Holding) {
	for _, h := range held {
		t.note(server, h, h.ID == 1, false)
	}
	t.noteAnswered(server, summaryOf(version, held...))
}

// offers gives the orphans, the unknown and the doubtful.
func (t *tally) offers() string {
	h := t.holdings(lastVersion)
	return fmt.Sprint(names(h.Orphans), names(h.Unknown), names(h.Doubtful))
}

func TestNoOrphanMayShareRowsWithAnotherOrWithAListedSegment(t *testing.T) {
	timed := func(id uint64, name string, start, end int64, partition int32) client.Holding {
		h := held(id, name, client.Kept)
		h.Start, h.End, h.Partition = &start, &end, &partition
		return h
	}
	growing := func(id uint64, name string) client.Holding {
		h := held(id, name, client.Kept)
		h.Growing = true
		return h
	}
	for name, c := range map[string]struct {
		held []client.Holding
		want string // The orphans, then the doubtful.
	}{
		"one server released it":   {[]client.Holding{held(2, "x", client.Kept), held(2, "x", client.Released)}, "[] [t/x]"},
		"it was compacted":         {[]client.Holding{timed(2, "am", 10, 20, 0), timed(3, "pm", 20, 30, 0), timed(4, "day", 10, 30, 0)}, "[t/day] [t/am t/pm]"},
		"it replaced a listed one": {[]client.Holding{timed(2, "day", 0, 30, 0)}, "[] [t/day]"},
		"it was put again":         {[]client.Holding{held(2, "x", client.Kept), held(3, "x", client.Kept)}, "[t/x] [t/x]"},
		"its stream was committed": {[]client.Holding{growing(2, "old"), timed(3, "sealed", 10, 20, 0), growing(4, "next")}, "[t/sealed t/next] [t/old]"},
		"none shares anything": {
			[]client.Holding{timed(2, "am", 10, 20, 0), timed(3, "pm", 20, 30, 0), timed(4, "other", 0, 30, 1), held(5, "untimed", client.Kept)},
			"[t/am t/pm t/other t/untimed] []",
		},
	} {
		tally := tallyOfOne()
		tally.answer("a", lastVersion, held(1, "listed", client.Kept))
		for i, h := range c.held {
			tally.answer(fmt.Sprint("server-", i), lastVersion, h)
		}
		if h := tally.holdings(lastVersion); fmt.Sprint(names(h.Orphans), names(h.Doubtful)) != c.want {
			t.Errorf("%s: orphans %v and doubtful %v, want %s", name, names(h.Orphans), names(h.Doubtful), c.want)
		}
	}
}

func TestAnEmptyServerBesideASilentOneShowsNoDrop(t *testing.T) {
	tally := tallyOfOne()
	tally.answer("a", lastVersion)
	if h := tally.holdings(lastVersion); len(h.Dropped) > 0 || fmt.Sprint(h.Unfound) != "[t/listed]" {
		t.Errorf("the report is %+v", h)
	}
}

func TestAnOrphansLineHasNothingThatAWriterMayHaveCorrected(t *testing.T) {
	tally, loaded := tallyOfOne(), held(2, "day", client.Kept)
	loaded.Content, loaded.URI, loaded.Start, loaded.End, loaded.Partition = "c", "staging", new(int64(10)), new(int64(20)), new(int32(1))
	tally.answer("a", lastVersion, held(1, "listed", client.Kept), loaded)
	loaded.Replicas = []string{"a"}
	want := Holdings{Orphans: []client.Segment{{Table: "t", Name: "day", Content: "c", Replicas: []string{"a"}}}, AsLoaded: []client.Segment{loaded.Segment}}
	if got := tally.holdings(lastVersion); !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

func TestNoOrphanIsAReplacedSegmentThatHasNoTimes(t *testing.T) {
	for heard, want := range map[uint64]string{lastVersion - 1: "[t/second] [] [t/first]", lastVersion: "[t/first t/second] [] []"} {
		tally := tallyOfOne()
		tally.answer("a", heard, held(2, "first", client.Kept))
		tally.answer("b", lastVersion, held(1, "listed", client.Kept), held(3, "second", client.Kept))
		if got := tally.offers(); got != want {
			t.Errorf("from a server that heard of version %d: got %s, want %s", heard, got, want)
		}
	}
}

func TestNoOrphanIsASegmentThatWasDroppedWhileItsServerWasDown(t *testing.T) {
	dropped := held(2, "dropped", client.Kept)
	for name, c := range map[string]struct {
		summary    holdings.Summary
		otherHeard uint64
	}{
		"it missed the last version":           {summaryOf(lastVersion-1, dropped), lastVersion},
		"only another server knows of that":    {summaryOf(lastVersion, dropped), lastVersion + 1},
		"it restarted, and forgot the release": {summaryOf(lastVersion), lastVersion},
		"it runs an earlier release":           {holdings.Summary{}, lastVersion},
	} {
		tally := tallyOfOne()
		tally.note("a", dropped, false, false)
		tally.noteAnswered("a", c.summary)
		tally.answer("b", c.otherHeard, held(1, "listed", client.Kept))
		if h := tally.holdings(lastVersion); fmt.Sprint(names(h.Orphans), names(h.Unknown), h.OnceListed) != "[] [t/dropped] [t/dropped]" {
			t.Errorf("%s: the report is %+v", name, h)
		}
	}
}

func tallyOfAStream() *tally {
	stream := placement.Segment{ID: 1, Name: "stream", Start: placement.NoStart, End: placement.NoEnd, Growing: true}
	return newTally(testkit.Must(placement.Empty(0).Seal(&placement.Delta{Tables: []placement.TableDelta{{Name: "t", Put: []placement.Segment{stream}}}})))
}

func TestNoOrphanIsTheSuccessorOfAListedStream(t *testing.T) {
	tally := tallyOfAStream()
	next := held(2, "next", client.Kept)
	next.Growing = true
	tally.answer("a", lastVersion, next)
	if got := tally.offers(); got != "[] [] [t/next]" {
		t.Errorf("got %s", got)
	}
	tally.answer("b", lastVersion-1, held(1, "stream", client.Kept))
	if got := tally.offers(); got != "[] [t/next] []" {
		t.Errorf("beside a server that may have missed the commit, got %s", got)
	}
	tally.answer("c", lastVersion, held(1, "stream", client.Kept))
	if got := tally.offers(); got != "[t/next] [] []" {
		t.Errorf("beside a stream that goes on, got %s", got)
	}
}

func TestNoOrphanIsAnUntimedPartOfAListedStream(t *testing.T) {
	tally := tallyOfAStream()
	tally.note("a", held(2, "sealed", client.Kept), false, false)
	if h := tally.holdings(lastVersion); len(h.Doubtful) != 1 {
		t.Errorf("the report is %+v", h)
	}
}

func TestNoOrphanWithNoTimesHasReplacedAListedSegment(t *testing.T) {
	for name, c := range map[string]struct {
		heard uint64
		input []client.Holding
		want  string
	}{
		"the input is released":            {lastVersion, []client.Holding{held(1, "listed", client.Released)}, "[] [] [t/output]"},
		"it is unloaded":                   {lastVersion, nil, "[] [] [t/output]"},
		"its server has missed the change": {lastVersion - 1, []client.Holding{held(1, "listed", client.Kept)}, "[] [t/output] []"},
	} {
		tally := tallyOfOne()
		tally.answer("a", c.heard, c.input...)
		tally.answer("c", lastVersion, held(2, "output", client.Kept))
		if got := tally.offers(); got != c.want {
			t.Errorf("%s: got %s, want %s", name, got, c.want)
		}
	}
}

func TestADropPutsInDoubtWhatSharesItsTimesInAnyPartition(t *testing.T) {
	tally, output, later := tallyOfOne(), held(2, "output", client.Kept), held(3, "later", client.Kept)
	output.Start, output.End, output.Partition = new(int64(0)), new(int64(1)), new(int32(1))
	later.Start, later.End = new(int64(1)), new(int64(2))
	tally.answer("a", lastVersion, output, later)
	if got := tally.offers(); got != "[t/later] [] [t/output]" {
		t.Errorf("got %s", got)
	}
}

func TestNoOrphanRestsOnARangeThatAWriterMayHaveCorrected(t *testing.T) {
	for name, contents := range map[string][2]string{"its own": {"", "c"}, "that of what it may have replaced": {"c", ""}} {
		input, output := listed(1, "input", 0), held(2, "output", client.Kept)
		input.Content, output.Content = contents[0], contents[1]
		output.Start, output.End = new(int64(100)), new(int64(120))
		s := testkit.Must(placement.Empty(0).Seal(&placement.Delta{
			Servers: []placement.Server{{Name: "a"}},
			Tables:  []placement.TableDelta{{Name: "t", Put: []placement.Segment{input}}},
		}))
		for _, restored := range []*placement.Snapshot{s, s.WithoutOrigins()} {
			tally := newTally(restored)
			tally.answer("a", lastVersion, output)
			if got := tally.offers(); got != "[] [t/output] []" {
				t.Errorf("%s: got %s", name, got)
			}
		}
	}
}
