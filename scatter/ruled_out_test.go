package scatter_test

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
	"github.com/tidemark/tidemark/scatter"
)

// askForTheNewest starts a query for one row of five segments. The newest is on the given servers, and the others on s1.
func askForTheNewest(t *testing.T, partial bool, online ...placement.ServerID) *driver {
	q := all
	q.First, q.AllowPartial = plan.First{Rows: 1}, partial
	return start(t, source(segment(1, 1), segment(2, 1), segment(3, 1), segment(4, 1), segment(5, online...)), q)
}

// runWithSilent ends a query in which each segment has one row, and one server never replies.
func (d *driver) runWithSilent(silent placement.ServerID) {
	for {
		for _, r := range d.requests() {
			if r.Server != silent {
				d.reply(r)
			}
		}
		if !d.Done() {
			d.sleep()
			continue
		}
		rows, last := int64(0), int64(placement.NoStart)
		if covered := d.covered(); len(covered) > 0 {
			rows, last = 1, int64(covered[len(covered)-1])
		}
		if d.Enough(d.now, rows, last) {
			return
		}
	}
}

func TestStoppingEarlyCostsAPartialAnswerNoSoundSegment(t *testing.T) {
	d := askForTheNewest(t, true, 2)
	d.runWithSilent(2)
	if o := d.want(scatter.Partial, "", 1, 1, 2, 3, 4); o.Missing.Count != 1 {
		t.Errorf("it lacks %+v", o.Missing)
	}
}

func TestAQueryStopsEarlyPastASilentReplica(t *testing.T) {
	for _, silent := range []placement.ServerID{2, 3} {
		d := askForTheNewest(t, true, 2, 3)
		d.runWithSilent(silent)
		if o := d.want(scatter.Complete, "", 1, 5); o.RuledOut.ByOrder != 4 {
			t.Errorf("it rules out %+v", o.RuledOut)
		}
	}
}

func TestARefusalNamesOnlyTheSegmentsThatCausedIt(t *testing.T) {
	for reason, online := range map[scatter.Reason][]placement.ServerID{scatter.NoReplica: nil, scatter.Timeout: {2}} {
		d := askForTheNewest(t, false, online...)
		d.runWithSilent(2)
		if o := d.want(scatter.Refused, scatter.Incomplete, 1); o.Missing.Count != 1 || o.Missing.Segments[0].Reason != reason {
			t.Errorf("%s: it lacks %+v", reason, o.Missing)
		}
	}
}

func TestUnreadSegmentsAreMissingUntilRowsRuleThemOut(t *testing.T) {
	for partial, status := range map[bool]scatter.Status{false: scatter.Refused, true: scatter.Partial} {
		d := askForTheNewest(t, partial, 2)
		d.reply(d.one())
		if o := d.Outcome(); o.Status != status || o.Missing.Count != 4 || len(o.Missing.Segments) != 4 {
			t.Errorf("got %+v", o)
		}
	}
}

// Servers were given the try's range, so its results may have only some of their segments' rows.
func TestATryThatFallsShortCoversNothingEvenIfNoTimeIsLeft(t *testing.T) {
	d := askForTheNewest(t, true, 2)
	d.reply(d.one())
	d.now = d.now.Add(time.Hour)
	d.Enough(d.now, 0, placement.NoStart)
	d.Tick(d.now)
	if o := d.want(scatter.Partial, "", 1); o.Missing.Count != 5 {
		t.Errorf("it lacks %+v", o.Missing)
	}
}
