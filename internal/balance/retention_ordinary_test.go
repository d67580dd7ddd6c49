package balance

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tidemark/tidemark/placement"
)

func TestRetentionNeedsForceToDropOverATenthAndOverAThousand(t *testing.T) {
	// At most half of each table is due, so the guard for most of a table plays no part.
	for _, c := range []struct {
		due, all    int
		force, held bool
	}{
		{due: 1000, all: 2002},
		{due: 1001, all: 2002, held: true},
		{due: 1001, all: 2002, force: true},
		{due: 1001, all: 10_009, held: true},
		{due: 1001, all: 10_010},
	} {
		var segments []placement.Segment
		for i := range c.all {
			day := 1
			if i < c.due {
				day = 50
			}
			segments = append(segments, during(fmt.Sprint(i), ago(day), ago(day-1)))
		}
		want := c.all - c.due
		if c.held {
			want = c.all
		}
		if left, problems := expire(t, today, c.force, segments...); len(left) != want || (problems != "") != c.held {
			t.Errorf("%+v: %d are left, and it says %q", c, len(left), problems)
		}
	}
}

func TestPausesInIngestionDoNotDisarmTheGuardForAMistypedPeriod(t *testing.T) {
	segments := slices.Concat(days(200, 130), days(120, 60), days(50, 1))
	if left, problems := expire(t, today, false, segments...); len(left) != len(segments) || problems == "" {
		t.Errorf("%d of %d are left, and it says %q", len(left), len(segments), problems)
	}
}

func TestATableWithUnevenDatesExpiresOnTime(t *testing.T) {
	for name, c := range map[string]struct{ due, kept []placement.Segment }{
		"a pause":       {days(40, 31), slices.Concat(days(30, 20), days(10, 1))},
		"a merged week": {days(40, 31), slices.Concat(days(30, 21), []placement.Segment{during("week", ago(20), ago(13))}, days(13, 1))},
	} {
		if left, problems := expire(t, today, false, slices.Concat(c.due, c.kept)...); len(left) != len(c.kept) || problems != "" {
			t.Errorf("%s: left %v, and says %q", name, left, problems)
		}
	}
}
