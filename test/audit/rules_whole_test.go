package main

import (
	"fmt"
	"testing"
)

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

func TestAFixedBoundaryExcusesARefusalOnlyWellBeforeTheLiveHalfIsWhole(t *testing.T) {
	of := func(from, to int64) []*segment {
		s := &segment{}
		s.Start, s.End, s.Rows = new(from*hour), new(to*hour), 1
		return []*segment{s}
	}
	fixedAt := func(at int64) map[string]string {
		return map[string]string{"boundary": fmt.Sprint(at * hour), "whole_from": fmt.Sprint(60 * hour)}
	}
	// The live half is whole from hour 60, and has an earlier row. If the boundary stays, the history's segment is pushed.
	for _, c := range []struct {
		was, is int64
		may     bool
	}{{72, 48, true}, {72, 60, false}, {48, 48, false}, {36, 36, true}, {24, 36, false}} {
		after := hybrid{values: fixedAt(c.is), history: of(0, 72), live: of(1, 90)}
		before := hybrid{values: fixedAt(c.was), live: after.live}
		if c.was != c.is {
			before.history = after.history
		}
		if _, may := after.doubtsSince(before); may != c.may {
			t.Errorf("from hour %d to %d, excused is %t", c.was, c.is, may)
		}
	}
}

func TestHoursBeforeTheLiveHalfExcuseARefusalOnlyIfTheHistoryCountsFarMore(t *testing.T) {
	of := func(from, to, rows int64) []*segment {
		s := &segment{}
		s.Start, s.End, s.Rows = new(from*hour), new(to*hour), rows
		return []*segment{s}
	}
	before := hybrid{values: map[string]string{"boundary": fmt.Sprint(48 * hour)}, live: of(62, 72, 100)}
	for rows, excused := range map[int64]bool{125: false, 126: true} {
		after := hybrid{values: before.values, history: of(48, 72, rows), live: before.live}
		if may := after.precedesLive(after.history[0], before); may != excused {
			t.Errorf("with %d rows against 100, excused is %t", rows, may)
		}
	}
}
