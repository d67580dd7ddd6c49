package main

import "testing"

func TestOnlyADoubtExcusesARefusalOverWholeFrom(t *testing.T) {
	of := func(from, to int64) *segment {
		s := &segment{}
		s.Start, s.End = new(from*day), new(to*day)
		return s
	}
	pushed, oldest, middle, newest := of(0, 2), of(1, 2), of(2, 3), of(3, 4)
	type live = []*segment
	for name, c := range map[string]struct {
		before, after live
		wholeFrom     string
		may           bool
	}{
		"a pushed day is dropped":        {live{oldest, middle}, live{middle}, "", true},
		"a later day is deleted":         {live{oldest, middle, newest}, live{oldest, newest}, "", false},
		"it is deleted beside an add":    {live{oldest, middle}, live{oldest, newest}, "", false},
		"a refill":                       {nil, live{oldest}, "", true},
		"a refill that is vouched for":   {nil, live{oldest}, "0", false},
		"a refill on the store's record": {nil, live{oldest}, "+0", true},
	} {
		values := map[string]string{"whole_from": c.wholeFrom}
		before, after := hybrid{values: values, history: live{pushed}, live: c.before}, hybrid{values: values, history: live{pushed}, live: c.after}
		if _, may := after.doubtsSince(before); may != c.may {
			t.Errorf("%s: excused is %t", name, may)
		}
	}
}

func TestAnOutageAtTheBoundaryExcusesNoRefusalOfAPush(t *testing.T) {
	of := func(from, to int64) *segment {
		s := &segment{}
		s.Start, s.End, s.Rows = new(from*hour), new(to*hour), 1
		return s
	}
	first := of(0, 48)
	for stopped, excused := range map[int64]bool{48: false, 73: true} {
		before := hybrid{history: []*segment{first}, live: []*segment{of(24, stopped), of(100, 110)}}
		after := hybrid{history: []*segment{first, of(72, 96)}, live: before.live}
		if _, may := after.doubtsSince(before); may != excused {
			t.Errorf("with a stream that stopped at hour %d, excused is %t", stopped, may)
		}
	}
}
