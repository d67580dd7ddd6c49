package ops_test

import (
	"fmt"
	"strings"
	"testing"
)

func TestAChangeThatLeavesAHybridTableInDoubtWaitsForItsWriter(t *testing.T) {
	span := func(table, name string, from, to int64, more string) string {
		return fmt.Sprintf(`{"op":"put","table":%q,"segment":%q,"start":%d,"end":%d,"rows":%d,"replicas":["a"]%s}`, table, name, dawn+from*hourMS, dawn+to*hourMS, to-from, more)
	}
	live := func(from, to int64) string { return span("new", fmt.Sprint(from), from, to, "") }
	push := func(from, to int64) string { return span("old", fmt.Sprint(from), from, to, "") }
	drop := func(name string) string { return `{"op":"drop","table":"new","segment":"` + name + `"}` }
	state := func(at int64) string { return joined(fmt.Sprintf(`,"whole_from":"%d"`, dawn+at*hourMS)) }
	with := func(ops ...string) string { return strings.Join(ops, ",") }
	const unranged = `{"op":"add","table":"new","segment":"u","replicas":["a"]}`
	type steps = []string

	// The history ends at hour 48, so the lag leaves it the times before 24. A step that starts with ! must be refused.
	for name, c := range map[string]struct {
		live     string
		steps    steps
		boundary int64
	}{
		"a pushed day is dropped":           {with(live(24, 48), live(48, 72)), steps{"!" + drop("24")}, 24},
		"its writer says that it may go":    {with(live(24, 48), live(48, 72)), steps{with(drop("24"), state(48))}, 48},
		"a day is dropped before its push":  {with(live(48, 72), live(72, 96)), steps{"!" + drop("48"), push(48, 72)}, 48},
		"a dropped day is pushed":           {with(live(24, 48), live(48, 72), live(72, 96)), steps{drop("48"), "!" + push(48, 72), with(push(48, 72), state(72))}, 72},
		"a dropped day comes back":          {with(live(24, 48), live(48, 72), live(72, 96)), steps{drop("48"), live(48, 72), push(48, 72)}, 48},
		"a segment is dated ahead":          {with(live(24, 48), live(1440, 1441)), steps{"!" + drop("24"), live(48, 72), drop("1440"), push(48, 72)}, 48},
		"a late row goes beside no range":   {with(unranged, live(48, 72), live(1, 2), state(24)), steps{drop("1")}, 24},
		"an emptied half is refilled":       {live(24, 48), steps{drop("24"), "!" + live(12, 72), with(live(12, 72), state(48))}, 48},
		"it is refilled with newer rows":    {live(24, 48), steps{drop("24"), "!" + live(48, 72), state(60), live(48, 72), push(48, 72)}, 60},
		"a push is trimmed from an end":     {live(24, 72), steps{"!" + with(push(48, 72), live(24, 48))}, 24},
		"a growing segment is dropped":      {with(live(0, 30), streaming), steps{"!" + drop("g")}, 24},
		"a day is filled in after the join": {live(48, 72), steps{"!" + live(24, 48), with(live(24, 48), state(24))}, 24},
		"a trim keeps its count of rows": {
			live(24, 72), steps{"!" + with(push(48, 72), strings.Replace(live(24, 48), `"rows":24`, `"rows":48`, 1))}, 24,
		},
		"the stream is made again": {
			with(streaming, state(0)), steps{"!" + with(drop("g"), strings.Replace(streaming, `"g"`, `"g2"`, 1))}, 24,
		},
		"ranges are cut more tightly": {
			live(24, 48), steps{with(drop("24"), strings.Replace(live(26, 30), `"rows":4`, `"rows":20`, 1), live(40, 44))}, 24,
		},
		"another partition's day is only in its growing segment": {
			with(span("new", "p0", 24, 48, `,"partition":0`), strings.Replace(streaming, "growing", `partition":1,"growing`, 1)), steps{"!" + drop("p0")}, 24,
		},
		"a push is taken back, and made again": {
			with(live(0, 24), live(1, 72)), steps{drop("0"), `{"op":"drop","table":"old","segment":"24"}`, push(0, 12), "!" + push(12, 24)}, 12,
		},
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

func TestHalvesAreNotJoinedOverADayThatOnePartitionOfTheStreamLacks(t *testing.T) {
	const rows = `"rows":1`
	earlier := []string{
		hours("old", 0, 24, rows, in0), hours("old", 0, 24, rows, in1), hours("new", 0, 48, in0), hours("new", 24, 48, in1), partitioned("old"), partitioned("new"),
	}
	if got := outcome(t, earlier, joined("")); !strings.Contains(got, "set whole_from") {
		t.Error(got)
	}
	if got := outcome(t, earlier, joined(fmt.Sprintf(`,"whole_from":"%d"`, dawn+24*hourMS))); !strings.HasPrefix(got, "table h") {
		t.Error(got)
	}
}
