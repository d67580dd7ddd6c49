package ops_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/hybrid"
	"github.com/tidemark/tidemark/internal/testkit"
)

// hourly puts a segment that has a row for each of its hours, and is named for the first.
func hourly(table string, from, to int64) string {
	return fmt.Sprintf(`{"op":"put","table":%q,"segment":"%d","start":%d,"end":%d,"rows":%d,"replicas":["a"]}`, table, from, dawn+from*hourMS, dawn+to*hourMS, to-from)
}

func consumer(name string) string { return strings.Replace(streaming, `"g"`, `"`+name+`"`, 1) }

func liveDrop(name string) string { return `{"op":"drop","table":"new","segment":"` + name + `"}` }

func wholeFromHour(at int64) string { return joined(fmt.Sprintf(`,"whole_from":"%d"`, dawn+at*hourMS)) }

// twoDaysJoined has a history that ends at hour 48, so that the lag leaves it the times before 24.
func twoDaysJoined(t *testing.T, live ...string) *scenario {
	t.Helper()
	s := newScenario()
	testkit.Check(s.sequence(strings.Join(append([]string{joined(""), hourly("old", 0, 24), hourly("old", 24, 48)}, live...), ",")))
	return s
}

func TestARefusalNamesTheTimeThatLeavesNoPushedRowHidden(t *testing.T) {
	live := func(from, to int64) string { return hourly("new", from, to) }
	pushes := []string{hourly("old", 48, 72), hourly("old", 72, 96)}
	for name, c := range map[string]struct {
		live, earlier, change []string
		advised               int64
	}{
		"a consumer that has handed over is dropped": {
			[]string{live(0, 24), streaming}, []string{live(36, 54), consumer("g2")}, []string{liveDrop("0"), liveDrop("g")}, 48,
		},
		"its successor has finished too": {[]string{live(0, 24), streaming}, []string{live(36, 54)}, []string{liveDrop("g")}, 48},
		"the rows before an outage are dropped": {
			[]string{live(24, 48), streaming}, append(pushes, liveDrop("g")+","+live(84, 102)+","+consumer("g2")), []string{liveDrop("24")}, 84,
		},
		"a segment is dated far ahead of a growing one": {[]string{live(24, 60), streaming}, []string{live(1440, 1441)}, pushes[:1], 72},
	} {
		s := twoDaysJoined(t, c.live...)
		for _, step := range c.earlier {
			testkit.Check(s.sequence(step))
		}
		change := strings.Join(c.change, ",")
		if err := s.sequence(change); !strings.Contains(fmt.Sprint(err), "set whole_from to "+hybrid.Date(dawn+c.advised*hourMS)) {
			t.Errorf("%s: got %v, want a refusal that names hour %d", name, err, c.advised)
		} else if err := s.sequence(change + "," + wholeFromHour(c.advised)); err != nil || s.boundary() != dawn+c.advised*hourMS {
			t.Errorf("%s: as advised, the boundary is at hour %d: %v", name, (s.boundary()-dawn)/hourMS, err)
		}
	}
}

func TestAGrowingSegmentMayGoOnceSealedOnesCoverWhatIsPushed(t *testing.T) {
	if err := twoDaysJoined(t, hourly("new", 0, 30), hourly("new", 30, 50), hourly("new", 60, 70), streaming).sequence(liveDrop("g")); err != nil {
		t.Error(err)
	}
}

func TestAStreamsFirstCommitIsNotRefusedOverAPushedDay(t *testing.T) {
	s := twoDaysJoined(t, streaming, wholeFromHour(0))
	if err := s.sequence(strings.Join([]string{liveDrop("g"), hourly("new", 50, 60), consumer("g2")}, ",")); err != nil {
		t.Error(err)
	}
}

func TestWholeFromRisesAlikeWhetherItIsStatedBeforeADropOrWithIt(t *testing.T) {
	state, drop := wholeFromHour(30), liveDrop("0")
	for _, steps := range [][]string{{state, drop}, {state + "," + drop}} {
		s := twoDaysJoined(t, hourly("new", 0, 30), hourly("new", 36, 60))
		for _, step := range steps {
			testkit.Check(s.sequence(step))
		}
		if got := (s.boundary() - dawn) / hourMS; got != 36 {
			t.Errorf("in %d changes: the boundary is at hour %d, and the live half starts at 36", len(steps), got)
		}
	}
}
