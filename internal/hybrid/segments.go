package hybrid

import (
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/store/refusal"
	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

// Queries read both halves whole, so rows must leave the one in the version in which they enter the other.

func (s Step) checkHandover() error {
	liveGone, liveCame := s.live().exchange()
	historyGone, historyCame := s.history().exchange()
	if err := s.checkBuiltFrom(trade{historyGone, historyCame, liveGone, liveCame}); err != nil && !s.Declares && !s.Restores {
		advice := fmt.Sprintf(`add {"op":"backfill","table":%q} to the change`, s.Table)
		if s.Imports {
			advice = "import it with --backfill"
		}
		return refusal.New(refusal.Invalid, "hybrid table %q: %v, so rows may count twice: drop the segments that it was built from in the same version; "+
			"or, if it was built apart, bring it in with `tidemark table swap`; or, if %q has none of its rows, %s",
			s.Table, err, s.live().name, advice)
	}
	return s.unlessForced(func() error {
		var handedOver Times
		if !s.Declares { // A backfill has no row of the live half.
			handedOver = TimesOf(historyCame)
		}
		for segment := range s.unsucceeded(liveGone, liveCame) {
			if !handedOver.meets(spanOf(segment)) && !s.SetsAside(segment) {
				return fmt.Errorf("segment %q of %q would go, and nothing takes its place: add its rows to %q in the same change, with no backfill, or run `tidemark table swap`", segment.Name, s.live().name, s.history().name)
			}
		}
		return nil
	}, func() error { return s.checkNotSwapped(liveGone, historyCame) })
}

// checkNotSwapped refuses to hand over a live row of a swapped time. Answers warn of such a row only while it is live.
func (s Step) checkNotSwapped(liveGone, historyCame []placement.Segment) error {
	if s.Declares || s.Restores {
		return nil
	}
	swapped := ParseSwapped(s.history().after.Settings()[SettingSwapped])
	meets := func(segment placement.Segment) bool { return swapped.Meet(&segment) }
	if i := slices.IndexFunc(liveGone, meets); i >= 0 && slices.ContainsFunc(historyCame, meets) {
		return fmt.Errorf("segment %q of %q meets a time that was swapped into %q, so a row that both have would count twice with no warning: "+
			"swap that time again; or, if the history lacks those rows, take their time out of its setting %s", liveGone[i].Name, s.live().name, s.history().name, SettingSwapped)
	}
	return nil
}

// checkApart refuses to read both halves whole if they share a time, as a batch and its stream do.
func (s Step) checkApart() error {
	history, live := s.history(), s.live()
	for segment := range live.after.All() {
		if !isOpen(&segment) && history.after.Overlaps(segment.Start, segment.End) {
			return fmt.Errorf("%q has the time of segment %q of %q, and a row that both have would count twice: "+
				"join an empty history, and bring this one in with `tidemark table swap`", history.name, segment.Name, live.name)
		}
	}
	return nil
}

// checkNoRetention refuses a period that would never apply: a live segment has the only copy of its rows for as long as it is there.
func (s Step) checkNoRetention() error {
	if live := s.live(); live.after.Settings()[plan.SettingRetention] != "" {
		return refusal.New(refusal.Invalid, "%q is the live half of hybrid table %q, so it can have no %s: set that on %q", live.name, s.Table, plan.SettingRetention, s.history().name)
	}
	return nil
}
