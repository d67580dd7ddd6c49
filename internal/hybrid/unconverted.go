package hybrid

import (
	"cmp"
	"fmt"

	"github.com/tidemark/tidemark/internal/store/refusal"
	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

// An earlier release parted some tables by time. Until one is converted its boundary stays
// where it is, and its live half gives up no row, since it may have the only copy of a late one.

// Removed is the refusal of whatever would make a boundary, or move one.
func Removed(what string) string {
	return what + " has been removed, since a boundary hides late rows: run `tidemark table convert` on a table that has one, " +
		"join others with handover=segments, and bring in history that was built apart with `tidemark table swap`"
}

// Converts reports whether the step has both halves of an unconverted table read whole.
func (s Step) Converts() bool {
	return plan.IsUnconverted(s.Before.Table(s.Table).Settings()) && plan.HandoverOf(s.settings()) == plan.BySegments
}

func (s Step) checkUnconverted() error {
	was := s.Before.Table(s.Table).Settings()
	switch live := was[plan.SettingLiveTable]; {
	case s.Converts() && !s.Declares: // No range shows that a growing segment has none of the history's rows.
		return refusal.New(refusal.Invalid, "the halves of hybrid table %q may share rows, which would count twice: run `tidemark table convert`", s.Table)
	case s.settings()[plan.SettingLiveTable] != live && s.After.Table(live).Settings()[plan.SettingRetention] != "":
		return refusal.New(refusal.Invalid, "%q may have rows that the history of %q lacks, and its %s would then drop them: remove that first", live, s.Table, plan.SettingRetention)
	case s.Converts():
		return s.checkNoRetention()
	case !s.isHybrid():
		return nil
	}
	return cmp.Or(s.checkNoNewRetention(), s.unlessForced(s.checkLiveRowsStay, s.checkNotReverted))
}

func (s Step) checkNoNewRetention() error {
	if live := s.live(); live.after.Settings()[plan.SettingRetention] == live.before.Settings()[plan.SettingRetention] {
		return nil
	}
	return s.checkNoRetention()
}

func (s Step) checkLiveRowsStay() error {
	for segment := range s.unsucceeded(s.live().exchange()) {
		return fmt.Errorf("segment %q of %q may have rows that the history lacks, and nothing takes its place: give its successors ranges that span its own, or keep it until `tidemark table convert` has set it aside", segment.Name, s.live().name)
	}
	return nil
}

// checkNotReverted refuses to take a push back, since the boundary would not go back with it.
func (s Step) checkNotReverted() error {
	if !s.Restores {
		return nil
	}
	gone, _ := s.history().exchange()
	for _, segment := range gone {
		if err := CheckTakenBack(s.settings(), &segment); err != nil {
			return err
		}
	}
	return nil
}

// CheckTakenBack says why a revert may not take a segment from the history of an unconverted table that has these settings.
func CheckTakenBack(settings placement.Attrs, segment *placement.Segment) error {
	if segment.Start < plan.Boundary(settings) {
		return fmt.Errorf("segment %q of %q would go, and the live half is not read for its time: replace it instead", segment.Name, settings[plan.SettingHistoryTable])
	}
	return nil
}
