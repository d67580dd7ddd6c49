package pinot_test

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestAStreamSegmentCoversTheLastStepOfAnyUsualColumn(t *testing.T) {
	months := func(n int) func(time.Time) time.Time {
		return func(at time.Time) time.Time { return at.AddDate(0, n, 0) }
	}
	every := func(d time.Duration) func(time.Time) time.Time {
		return func(at time.Time) time.Time { return at.Add(d) }
	}
	for name, c := range map[string]struct {
		next  func(time.Time) time.Time
		spare time.Duration // The most by which a range may be too long.
	}{
		"years": {months(12), 25 * time.Hour}, "quarters": {months(3), 49 * time.Hour}, "months": {months(1), 73 * time.Hour},
		"weeks": {every(7 * 24 * time.Hour), time.Hour}, "days": {every(24 * time.Hour), time.Hour}, "six hours": {every(6 * time.Hour), 0},
		"half hours": {every(30 * time.Minute), 0}, "five minutes": {every(5 * time.Minute), 0}, "ten seconds": {every(10 * time.Second), 0},
	} {
		for _, zone := range []*time.Location{time.UTC, time.FixedZone("Nepal", 5*3600+2700), time.FixedZone("Hawaii", -10*3600)} {
			// Each segment has two steps, and shares one with the next.
			starts := []time.Time{time.Date(2024, 1, 1, 0, 0, 0, 0, zone)}
			var view, metadata []string
			for i := range 4 {
				starts = append(starts, c.next(starts[i]))
				view = append(view, fmt.Sprintf(`"t__0__%d__x":{"a":"ONLINE"}`, i))
				metadata = append(metadata, fmt.Sprintf(`"t__0__%d__x":%s`, i, spanning(starts[i].UnixMilli(), starts[i+1].UnixMilli(), "")))
			}
			segments, _, err := files{view: `{"REALTIME":{` + strings.Join(view, ",") + `}}`, table: "t", metadata: `{` + strings.Join(metadata, ",") + `}`}.read()
			if err != nil || len(segments) != 4 {
				t.Fatalf("%s: got %+v, %v", name, segments, err)
			}
			for i, s := range segments {
				if over := time.UnixMilli(*s.End).Sub(c.next(starts[i+1])); over < 0 || over > c.spare {
					t.Errorf("%s in %v: the range of %s ends %v after its last step", name, zone, s.Name, over)
				}
			}
		}
	}
}

func TestAStreamSegmentWithAColumnOfMonthsCoversItsLastMonth(t *testing.T) {
	const february = midnight + 31*dayMillis
	view := `{"REALTIME":{"t__0__0__x":{"a":"ONLINE"}}}`
	segments, _, err := files{view: view, table: "t", metadata: `{"t__0__0__x":` + spanning(midnight, february, "") + `}`}.read()
	if err != nil || len(segments) != 1 {
		t.Fatalf("got %+v, %v", segments, err)
	}
	if end := *segments[0].End; end < february+29*dayMillis {
		t.Errorf("the range ends %d days into February", (end-february)/dayMillis)
	}
}

func TestValuesAnHourApartAreNotTakenForOneWeeks(t *testing.T) {
	const hour = 3600000
	view := `{"REALTIME":{"t__0__0__x":{"a":"ONLINE"}}}`
	segments, _, err := files{view: view, table: "t", metadata: `{"t__0__0__x":` + spanning(midnight+3*dayMillis+9*hour, midnight+3*dayMillis+10*hour, "") + `}`}.read()
	if err != nil || len(segments) != 1 {
		t.Fatalf("got %+v, %v", segments, err)
	}
	if long := *segments[0].End - *segments[0].Start; long > 2*dayMillis {
		t.Errorf("the range is %d hours long", long/hour)
	}
}

func TestAStreamSegmentCoversTheLastStepOfAnOddColumn(t *testing.T) {
	for _, step := range []int64{250, 7000, 45_000, 7 * 60_000, 90 * 60_000, 5 * hourMillis, 2 * dayMillis, 10 * dayMillis, 14 * dayMillis} {
		first := (midnight + 40*dayMillis) / step * step
		cases := map[string][2]int64{"one value": {first, first}, "two values": {first, first + step}}
		if step%dayMillis == 0 {
			cases["a change of clocks"] = [2]int64{first + 8*hourMillis, first + step + 7*hourMillis}
		}
		for name, span := range cases {
			segments, _, err := files{view: `{"REALTIME":{"t__0__0__x":{"a":"ONLINE"}}}`, table: "t", metadata: `{"t__0__0__x":` + spanning(span[0], span[1], "") + `}`}.read()
			if err != nil || len(segments) != 1 {
				t.Fatalf("got %+v, %v", segments, err)
			}
			if covered := *segments[0].End - span[1]; covered < step {
				t.Errorf("%s: the range covers %d ms of a step of %d", name, covered, step)
			}
		}
	}
}
