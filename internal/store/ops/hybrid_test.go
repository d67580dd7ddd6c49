package ops_test

import (
	"cmp"
	"fmt"
	"strings"
	"testing"
	"time"
)

const hourMS = 3_600_000

// dawn is ten days ago, at midnight.
var dawn = (time.Now().UnixMilli()/hourMS/24 - 10) * 24 * hourMS

// hours adds a segment with a range in hours from dawn, and any more fields.
func hours(table string, from, to float64, more ...string) string {
	return fmt.Sprintf(`{"op":"add","table":%q,"segment":"%v%x","start":%d,"end":%d,%s}`,
		table, from, more, dawn+int64(from*hourMS), dawn+int64(to*hourMS), cmp.Or(strings.Join(more, ","), `"replicas":["a"]`))
}

func joined(settings string) string {
	return `{"op":"table","table":"h","settings":{"history_table":"old","live_table":"new"` + settings + `}}`
}

func partitioned(table string) string {
	return `{"op":"table","table":"` + table + `","settings":{"partition_function":"murmur2","partition_count":"2"}}`
}

const (
	noLag     = `,"boundary_lag":"0"`
	streaming = `{"op":"add","table":"new","segment":"g","growing":true,"replicas":["a"]}`
	in0, in1  = `"partition":0,"replicas":["a"]`, `"partition":1,"replicas":["a"]`
)

// outcome commits some ops with force, and then tries a change.
func outcome(t *testing.T, earlier []string, change string) string {
	t.Helper()
	s := newScenario()
	if _, err := s.commit([]byte(`{"force":true,"ops":[` + strings.Join(earlier, ",") + `]}`)); err != nil {
		t.Fatal(err)
	}
	return s.run(change)
}

func TestTheBoundaryPassesNoGapThatLiveRowsMayFill(t *testing.T) {
	for name, c := range map[string]struct {
		earlier      []string
		change, want string
	}{
		"live segments cross midnight":  {[]string{hours("old", 0, 24), hours("new", 12, 36), hours("new", 36, 60), joined(noLag)}, hours("old", 48, 72), "lacks"},
		"a live row is a second late":   {[]string{hours("old", 0, 24), hours("new", 23.9997, 48), joined(noLag)}, hours("old", 48, 72), "lacks"},
		"a growing segment has the day": {[]string{hours("old", 0, 24), hours("new", 0, 12), streaming, joined(noLag)}, hours("old", 48, 72), "lacks"},
		"ranges are cut to their rows":  {[]string{hours("old", 0.1, 23), hours("new", 0, 60), joined(noLag)}, hours("old", 25, 47), ""},
		"the live table lacks it too":   {[]string{hours("old", 0, 24), hours("new", 0, 24), hours("new", 48, 80), joined(noLag)}, hours("old", 48, 72), ""},
		"one partition skips a day": {
			[]string{hours("old", 0, 24, in0), hours("old", 0, 24, in1), hours("new", 24, 48, in1), partitioned("old"), partitioned("new"), joined(noLag)},
			hours("old", 24, 48, in0), "lacks",
		},
		"the halves are numbered apart": {
			[]string{hours("old", 0, 24, in0), hours("new", 24, 48, in1), partitioned("old"), joined(noLag)}, hours("old", 24, 48, in0), "",
		},
	} {
		if got := outcome(t, c.earlier, c.change); strings.HasPrefix(got, "needs_force") != (c.want != "") || !strings.Contains(got, c.want) || strings.HasPrefix(got, "invalid") {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}

func TestTheLagIsNotGivenUpOnAGuessAboutGrowingSegments(t *testing.T) {
	stated := fmt.Sprintf(`,"whole_from":"%d"`, dawn)
	for name, c := range map[string]struct {
		earlier []string
		change  string
		refused bool
	}{
		"all are growing":           {[]string{hours("old", 0, 48), streaming}, joined(""), true},
		"one was sealed lately":     {[]string{hours("old", 0, 48), streaming, hours("new", 47, 60)}, joined(""), true},
		"the history comes later":   {[]string{streaming, joined("")}, hours("old", 0, 48), true},
		"one reaches past the lag":  {[]string{hours("old", 0, 48), streaming, hours("new", 20, 60)}, joined(""), false},
		"none is growing":           {[]string{hours("old", 0, 48), hours("new", 47, 60)}, joined(""), false},
		"there is no lag":           {[]string{hours("old", 0, 48), streaming}, joined(noLag), false},
		"the writer says how it is": {[]string{hours("old", 0, 48), streaming}, joined(stated), false},
	} {
		got := outcome(t, c.earlier, c.change)
		if strings.Contains(got, "set whole_from") != c.refused || !c.refused && (strings.HasPrefix(got, "needs_force") || strings.HasPrefix(got, "malformed")) {
			t.Errorf("%s: got %q", name, got)
		}
	}
}

func TestRetentionDropsOnlyWhatIsDueAndSafeElsewhere(t *testing.T) {
	const period = `{"op":"table","table":"new","settings":{"retention":"3d"}}`
	expire := `body {"if_version":2,"ops":[{"op":"drop","table":"new","segment":"12[]"},` + period + `]}`
	live := []string{hours("new", 12, 36), hours("new", 200, 210), period}
	for name, c := range map[string]struct {
		earlier []string
		want    string
	}{
		"the history has both days": {append([]string{hours("old", 0, 24), hours("old", 24, 72), joined(noLag)}, live...), ""},
		"it skipped one":            {append([]string{hours("old", 0, 24), hours("old", 48, 72), joined(noLag)}, live...), "has not taken over"},
		"one was never loaded":      {append([]string{hours("old", 0, 24), hours("old", 24, 72, `"offline":["b"]`), joined(noLag)}, live...), "has not taken over"},
		"one's server is down": {
			append([]string{hours("old", 0, 24), hours("old", 24, 72, `"replicas":["b"]`), `{"op":"server","server":"b","state":"down"}`, joined(noLag)}, live...), "has not taken over",
		},
		"one is only a writer's word": {
			append([]string{`{"op":"server","server":"word","state":"up"}`, hours("old", 0, 24), hours("old", 24, 72, `"replicas":["word"]`), joined(noLag)}, live...), "has not taken over",
		},
		"the newest data has gone": {[]string{hours("new", 12, 36), hours("new", 40, 50), period}, "not past its table's retention"},
	} {
		if got := outcome(t, c.earlier, expire); strings.HasPrefix(got, "changed") != (c.want != "") || !strings.Contains(got, c.want) || strings.HasPrefix(got, "invalid") {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}

func TestRowsAreNotMovedToWhereTheHistoryIsNotRead(t *testing.T) {
	const drop = `{"op":"drop","table":"new","segment":"24[]"}`
	for lag, refused := range map[string]bool{"": true, noLag: false} {
		got := outcome(t, []string{hours("old", 0, 24), hours("new", 0, 24), hours("new", 24, 48), hours("new", 48, 60), joined(lag)}, hours("old", 24, 48)+","+drop)
		if strings.Contains(got, "would read neither") != refused || !refused && strings.HasPrefix(got, "needs_force") {
			t.Errorf("with settings %q: %s", lag, got)
		}
	}
}

func TestASegmentThatGetsItsRangeIsNotTakenForMoved(t *testing.T) {
	const filling = `{"op":"put","table":"new","segment":"c","replicas":["a"]}`
	committed := fmt.Sprintf(`{"op":"put","table":"new","segment":"c","start":%d,"end":%d,"replicas":["a"]}`, dawn+24*hourMS, dawn+60*hourMS)
	if got := outcome(t, []string{hours("old", 0, 24), hours("new", 0, 24), filling, joined("")}, hours("old", 24, 48)+","+committed); strings.HasPrefix(got, "needs_force") {
		t.Error(got)
	}
}

// A check of each live segment against each of the history's would not end within the test's time limit.
func TestALargeChangeToBothHalvesIsJudgedInOnePass(t *testing.T) {
	const segments = 30_000
	line := func(op, table string, i int, end int64) string {
		return fmt.Sprintf(`{"op":%q,"table":%q,"segment":"s%d","start":%d,"end":%d,"rows":1,"replicas":["a"]}`, op, table, i, dawn+24*hourMS, dawn+end)
	}
	earlier, change := []string{hours("old", 0, 24), hours("new", 0, 24), joined("")}, []string{hours("old", -24, 0)}
	for i := range segments {
		earlier = append(earlier, line("add", "old", i, 48*hourMS), line("add", "new", i, 48*hourMS))
		change = append(change, line("put", "new", i, 48*hourMS-1000))
	}
	s := newScenario()
	for _, body := range []string{`{"force":true,"ops":[` + strings.Join(earlier, ",") + `]}`, `{"ops":[` + strings.Join(change, ",") + `]}`} {
		if _, err := s.commit([]byte(body)); err != nil {
			t.Fatal(err)
		}
	}
}

func TestRowsAreNotMovedByTrimmingALiveSegment(t *testing.T) {
	live := func(from int64) string {
		return fmt.Sprintf(`{"op":"put","table":"new","segment":"c","start":%d,"end":%d,"replicas":["a"]}`, dawn+from*hourMS, dawn+60*hourMS)
	}
	if got := outcome(t, []string{hours("old", 0, 24), hours("new", 0, 24), live(24), joined("")}, hours("old", 24, 48)+","+live(48)); !strings.Contains(got, "would read neither") {
		t.Error(got)
	}
}
