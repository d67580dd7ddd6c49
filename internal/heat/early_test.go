package heat

import (
	"bytes"
	"fmt"
	"math"
	"reflect"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/testkit"
)

const lookEvery = 50 * time.Millisecond

// busyServer has four workers, which never rest.
type busyServer struct {
	*Meter
	now   time.Time
	spare time.Duration
}

func newBusyServer() *busyServer { return &busyServer{Meter: NewMeter(1), now: time.Unix(1000, 0)} }

// serve runs requests of one length behind a queue, and returns the early reports.
func (s *busyServer) serve(table string, request, wait, length time.Duration) (early []Report) {
	for range length / lookEvery {
		s.now = s.now.Add(lookEvery)
		for s.spare += 4 * lookEvery; s.spare >= request; s.spare -= request {
			s.Worked(table, "", []uint64{1}, request)
		}
		if report, due := s.Look(s.now, wait, 4, anywhere); due {
			early = append(early, report)
		}
	}
	return early
}

func workersOn(table string, r Report) (workers float64) {
	for _, s := range r.Samples {
		if s.Table == table {
			workers += r.Each.Seconds()
		}
	}
	return workers
}

func TestAnEarlyReportHasOnlyItsSpellAndLeavesTheSecondWhole(t *testing.T) {
	s, unqueued := newBusyServer(), newBusyServer()
	s.serve("calm", time.Millisecond, 0, 500*time.Millisecond)
	early := s.serve("hot", time.Millisecond, longWait, 150*time.Millisecond)
	if len(early) != 1 || math.Abs(workersOn("hot", early[0])-4) > 0.2 || workersOn("calm", early[0]) > 0 {
		t.Fatalf("the early reports are %+v", early)
	}
	unqueued.serve("calm", time.Millisecond, 0, 500*time.Millisecond)
	unqueued.serve("hot", time.Millisecond, 0, 150*time.Millisecond)
	if got, want := s.Take(4, anywhere), unqueued.Take(4, anywhere); !reflect.DeepEqual(got, want) {
		t.Errorf("the second's report is %+v, and without a queue %+v", got, want)
	}
}

func TestNoiseIsNotReportedEarly(t *testing.T) {
	for name, story := range map[string]func(*busyServer) []Report{
		"a short queue": func(s *busyServer) []Report { return s.serve("t", time.Millisecond, longWait-1, time.Second) },
		"a slow engine": func(s *busyServer) []Report {
			return s.serve("t", 200*time.Millisecond, time.Second, time.Minute)
		},
		"a queue that comes and goes": func(s *busyServer) []Report {
			s.serve("t", time.Millisecond, time.Second, leastSpell)
			s.serve("t", time.Millisecond, 0, lookEvery)
			return s.serve("t", time.Millisecond, time.Second, leastSpell)
		},
		"a queue that drains": func(s *busyServer) (early []Report) {
			for wait := 400 * time.Millisecond; wait > 0; wait -= lookEvery / 2 {
				early = append(early, s.serve("t", time.Millisecond, wait, lookEvery)...)
			}
			return early
		},
		"a pause": func(s *busyServer) []Report {
			s.serve("t", time.Millisecond, time.Second, leastSpell)
			s.now = s.now.Add(time.Second)
			return s.serve("t", time.Millisecond, time.Second, leastSpell)
		},
	} {
		if early := story(newBusyServer()); len(early) > 0 {
			t.Errorf("%s made %d early reports", name, len(early))
		}
	}
}

func TestALongRequestThatEndsInASpellCountsOnlyForTheSpell(t *testing.T) {
	s := newBusyServer()
	s.serve("hot", time.Millisecond, longWait, lookEvery)
	s.Worked("tail", "", []uint64{2}, 10*time.Second)
	if early := s.serve("hot", time.Millisecond, longWait, leastSpell); len(early) != 1 || workersOn("tail", early[0]) > 1 {
		t.Errorf("the early reports are %+v", early)
	}
}

func TestLastingOverloadIsSeldomReportedEarly(t *testing.T) {
	if n := len(newBusyServer().serve("t", time.Millisecond, time.Second, time.Minute)); n < earlyBurst || n > earlyBurst+30 {
		t.Errorf("it made %d early reports in a minute", n)
	}
}

func TestEarlyReportsAreBoundedCrowdOutNothingAndAreNeverCounted(t *testing.T) {
	var ring Ring
	now, report := time.Unix(1000, 0), usualReport(1).Encode()
	if ring.AddEarly(now, "s0", report[:9]) {
		t.Error("a damaged report was kept")
	}
	for server := range 3000 {
		for range 2 * earlyInASecond {
			ring.AddEarly(now, fmt.Sprint("s", server), report)
		}
	}
	ring.Add(now, "regular", report)
	encoded := bytes.Join(ring.Latest(now, 0), nil)
	open := testkit.Must(DecodeSeconds(encoded))[0].Reports
	if len(encoded) > maxEarlyBytes+MaxReportBytes || open[earlyInASecond].Server != "s1" || open[len(open)-1].Server != "regular" {
		t.Errorf("the open second has %d reports in %d bytes, the last from %s", len(open), len(encoded), open[len(open)-1].Server)
	}
	now = now.Add(time.Second)
	if closed := testkit.Must(DecodeSeconds(bytes.Join(ring.Latest(now, 0), nil))); len(closed) != 1 || len(closed[0].Reports) != 1 {
		t.Errorf("%d seconds are kept, and the first has %d reports", len(closed), len(closed[0].Reports))
	}
	if !ring.AddEarly(now, "s0", report) {
		t.Error("the next second has no room")
	}
}
