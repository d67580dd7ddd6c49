package swap

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/hybrid"
	"github.com/tidemark/tidemark/plan"
)

// A segment is read whole or not at all. So one that may have rows on both sides of a period's edge is in the way.

// checkHalves refuses halves that another name reads too, since that would lose what is set aside.
func (d *Draft) checkHalves() error {
	for _, other := range d.cluster.Tables {
		history, live, isHybrid := plan.HalvesOf(other.Settings)
		for _, half := range []string{d.history.name, d.live.name} {
			if isHybrid && other.Name != d.terms.Table && (half == history || half == live) {
				return fmt.Errorf("%q is also a half of hybrid table %q, whose answers would change: drop that name first, which leaves its halves", half, other.Name)
			}
		}
	}
	return nil
}

// keep notes the halves' segments that the operator vouches for. Each name must be that of one.
func (d *Draft) keep(halves ...table) error {
	d.kept = map[client.SegmentRef]bool{}
	for _, name := range d.terms.Keep {
		var named []client.SegmentRef
		for _, half := range halves {
			for _, s := range half.segments {
				if name == s.Name || name == half.name+"/"+s.Name {
					named = append(named, client.SegmentRef{Table: half.name, Name: s.Name})
				}
			}
		}
		if len(named) == 0 {
			return fmt.Errorf("there is no segment %q to keep: a swap keeps only those of the live half, %q", name, d.live.name)
		}
		if len(named) > 1 {
			return fmt.Errorf("more than one segment is called %q: name the one to keep as TABLE/SEGMENT", name)
		}
		d.kept[named[0]] = true
	}
	return nil
}

// take returns a half's segments of a period, and notes those that are in the way.
func (d *Draft) take(half table, p Period) (within []client.Segment) {
	for _, s := range half.segments {
		switch own := periodOf(s); {
		case !p.meets(own), d.kept[client.SegmentRef{Table: half.name, Name: s.Name}]:
		case s.Growing:
			d.streams = append(d.streams, stream{s, half.settings, p})
		case p.has(own):
			within = append(within, s)
		default:
			edge := p.End
			if own.Start < p.Start {
				edge = p.Start
			}
			d.block(s, "runs %v, and so straddles %s: replace it by segments that are cut there, and whose ranges leave no gap", own, date(edge))
		}
	}
	return within
}

// checkTimesOf notes each live segment at whose time the history that is to stand in for it has nothing.
func (d *Draft) checkTimesOf(live, history []client.Segment) {
	var spans hybrid.Spans
	for _, s := range history {
		spans = spans.With(periodOf(s).segment())
	}
	times := spans.Times()
	for _, s := range live {
		if !times.Meet(periodOf(s).segment()) {
			d.block(s, "runs %v, and the history has nothing of that time: add that, or choose another time", periodOf(s))
		}
	}
}

// checkCounts refuses to take more rows from queries than come in their place. A segment that states none may have any number.
func checkCounts(taken, brought []client.Segment) error {
	rowsOf := func(segments []client.Segment) (rows int64) {
		for _, s := range segments {
			rows += s.Rows
		}
		return rows
	}
	const advice = "build the period again with all of its rows, or give --fewer-rows if queries may lose those that the new history lacks"
	if i := slices.IndexFunc(taken, func(s client.Segment) bool { return s.Rows == 0 }); i >= 0 {
		return fmt.Errorf("nothing was changed, since segment %q of %q states no rows, and may have some that came late: %s", taken[i].Name, taken[i].Table, advice)
	}
	if had, has := rowsOf(taken), rowsOf(brought); has < had {
		return fmt.Errorf("nothing was changed, since the period has %d rows and the new history %d, so some may have come late: %s", had, has, advice)
	}
	return nil
}

func (d *Draft) block(s client.Segment, why string, args ...any) {
	d.inTheWay = append(d.inTheWay, fmt.Sprintf("segment %q of %q ", s.Name, s.Table)+fmt.Sprintf(why, args...))
}

// mostNamed bounds a refusal's length.
const mostNamed = 100

// obstacles returns the refusal that lists what is in the way, if anything is.
func (d *Draft) obstacles(advice string) error {
	if len(d.inTheWay) == 0 {
		return nil
	}
	lines := slices.Clone(d.inTheWay[:min(len(d.inTheWay), mostNamed)])
	if more := len(d.inTheWay) - len(lines); more > 0 {
		lines = append(lines, fmt.Sprintf("and %d more", more))
	}
	return errors.New("nothing was changed, since a row could be lost or count twice:\n  " + strings.Join(lines, "\n  ") +
		"\n" + advice + ", name it with --keep. It then stays, and is read whole")
}
