package ops_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/hybrid"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestAHybridTableReadsNoTimeFromALiveHalfThatLacksIt(t *testing.T) {
	span := func(table string, from, to, rows int64) string {
		return fmt.Sprintf(`{"op":"put","table":%q,"segment":"%d","start":%d,"end":%d,"rows":%d,"replicas":["a"]}`, table, from, dawn+from*hourMS, dawn+to*hourMS, rows)
	}
	live := func(from, to int64) string { return span("new", from, to, to-from) }
	push := func(from, to int64) string { return span("old", from, to, to-from) }
	drop := func(name string) string { return `{"op":"drop","table":"new","segment":"` + name + `"}` }
	set := func(settings string) string { return `{"op":"table","table":"h","settings":{` + settings + `}}` }
	state := func(at int64) string { return set(fmt.Sprintf(`"whole_from":"%d"`, dawn+at*hourMS)) }
	with := func(ops ...string) string { return strings.Join(ops, ",") }
	const consuming, dropLive = `{"op":"add","table":"new","segment":"u","replicas":["a"]}`, `{"op":"drop_table","table":"new"}`
	type steps = []string

	// The history ends at hour 48, so the lag leaves it the times before 24. A step that starts with ! must be refused.
	for name, c := range map[string]struct {
		live     string
		steps    steps
		boundary int64
	}{
		"a new stream starts within the lag": {live(24, 48), steps{with(dropLive, live(108, 120), consuming, push(48, 120))}, 108},
		"it has a growing segment": {
			live(24, 48), steps{"!" + with(dropLive, live(108, 120), streaming, push(48, 120)), with(dropLive, live(108, 120), streaming, push(48, 120), state(108))}, 108,
		},
		"its first segment may have a late row": {live(24, 48), steps{"!" + with(dropLive, live(1, 120), push(48, 120))}, 24},
		"the last one had committed nothing":    {with(streaming, state(0)), steps{"!" + with(drop("g"), live(108, 120))}, 24},
		"a stated refill comes out of order":    {live(0, 48), steps{drop("0"), state(24), live(48, 72), live(24, 48)}, 24},
		"it starts after what was stated":       {live(24, 60), steps{push(48, 72), state(60), with(drop("24"), live(66, 80))}, 66},
		"retention follows an outage":           {live(0, 24), steps{live(60, 72), drop("0"), push(48, 72)}, 60},
		"an outage ends within a pushed day":    {live(24, 48), steps{live(84, 96), span("old", 48, 72, 0), "!" + push(72, 96), with(push(72, 96), state(84))}, 84},
		"it also begins within the lag":         {live(24, 54), steps{live(84, 96), "!" + push(48, 72), with(push(48, 72), state(84)), push(72, 96)}, 84},
		"a quiet time does":                     {live(24, 48), steps{live(84, 96), span("old", 48, 72, 0), span("old", 72, 96, 12)}, 72},
		"a dropped live table is made again":    {live(48, 72), steps{dropLive, "!" + live(1, 72), with(live(1, 72), state(48))}, 48},
		"a late row is before the oldest day":   {live(48, 72), steps{live(1, 96), "!" + drop("48")}, 48},
		"another history has a day that the stream lacks": {
			with(live(24, 48), live(72, 96)), steps{with(span("old2", 0, 48, 48), span("old2", 48, 72, 24)), "!" + set(`"history_table":"old2"`)}, 24,
		},
		"whole_from is lowered over a dropped day": {with(live(0, 24), live(24, 48), live(48, 72)), steps{state(48), drop("24"), "!" + state(0)}, 48},
	} {
		s := newScenario()
		if err := s.sequence(with(joined(""), push(0, 24), push(24, 48), c.live)); err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		for _, step := range c.steps {
			step, refused := strings.CutPrefix(step, "!")
			if err := s.sequence(step); (err != nil) != refused || refused && !strings.Contains(err.Error(), "set whole_from") {
				t.Errorf("%s: %s got %v", name, step, err)
			}
		}
		if got := (s.boundary() - dawn) / hourMS; got != c.boundary {
			t.Errorf("%s: the boundary is at hour %d, want %d", name, got, c.boundary)
		}
	}
}

func TestWholeFromGoesToAnotherLiveTableOnlyIfItIsStatedAgain(t *testing.T) {
	for _, word := range []string{fmt.Sprint(dawn), "-5"} {
		s, stated := newScenario(), `,"whole_from":"`+word+`"`
		second := strings.Replace(streaming, `"new"`, `"new2"`, 1)
		if err := s.sequence(strings.Join([]string{fmt.Sprintf(`{"op":"add","table":"old","segment":"all","start":-5,"end":%d,"replicas":["a"]}`, dawn+48*hourMS), streaming, second, joined(stated)}, ",")); err != nil {
			t.Fatal(err)
		}
		const repoint = `{"op":"table","table":"h","settings":{"live_table":"new2"%s}}`
		if err := s.sequence(fmt.Sprintf(repoint, "")); !strings.Contains(fmt.Sprint(err), "set whole_from") {
			t.Errorf("with no word on the new table: %v", err)
		}
		err := s.sequence(fmt.Sprintf(repoint, stated))
		if settings := s.head.Table("h").Settings(); err != nil || settings["whole_from"] != word || !hybrid.IsStated(settings) {
			t.Errorf("with %s stated again: %v, %v", word, settings, err)
		}
	}
}

// A partition that has had no rows looks like one whose push was skipped.
func TestAPushNeedsNoSegmentForAnIdlePartition(t *testing.T) {
	idle := strings.Replace(streaming, "growing", `partition":1,"growing`, 1)
	earlier := []string{hours("old", 0, 48, in0), hours("new", 24, 96, in0), partitioned("old"), partitioned("new"), joined(""), idle}
	got := outcome(t, earlier, hours("old", 48, 72, in0))
	testkit.KnownBug(t, "a push is refused until the history has an empty segment for an idle partition", strings.Contains(got, "add that period first"))
}

// A stream that was quiet looks like one that was out, unless its sealed segments count exactly the pushed rows.
func TestAPushAfterAQuietDayNeedsNoWholeFrom(t *testing.T) {
	rows := func(n string) string { return `"rows":` + n + `,"replicas":["a"]` }
	pushAfter := func(mondayEnds float64) string {
		earlier := []string{hours("old", 0, 48, rows("48")), hours("old", 48, 72, rows("0")), hours("new", 24, 48, rows("24")), hours("new", 84, mondayEnds, rows("12")), joined("")}
		return outcome(t, earlier, hours("old", 72, 96, rows("12")))
	}
	if got := pushAfter(96); strings.Contains(got, "whole_from") {
		t.Fatalf("with a segment that ends at midnight: %s", got)
	}
	testkit.KnownBug(t, "the push after a quiet day is refused if a live segment crosses midnight", strings.Contains(pushAfter(97), "whole_from"))
}
