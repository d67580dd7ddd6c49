// Package hybrid keeps each row of a hybrid table in exactly one of the places that queries read.
//
// A range shows where rows may be, and never that all of them are there. So the store infers
// nothing from ranges: writers declare what the history has, and [Step.Check] refuses a step that
// lacks a declaration, or contradicts one. README.md has the rules.
package hybrid

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/store/refusal"
	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

// Step is what one version would do to a hybrid table and its halves. A change, an
// import and a revert are all judged as one.
type Step struct {
	Table         string
	Before, After *placement.Snapshot
	Now           time.Time

	// Declares is set if the version has a cover or a backfill op for the table.
	Declares bool
	// Imports is set if it comes from a file, which does not say what takes the place of what.
	Imports bool
	// Restores is set if it brings back earlier segments, as a revert does.
	Restores bool
	// Discards is set if the rows that go from the history are meant to go from answers too, as by its retention.
	Discards bool
	Force    bool
}

// Check returns the refusal of a step after which a query may lack a row, or count one twice.
func (s Step) Check() error {
	switch bySegments := plan.HandoverOf(s.settings()) == plan.BySegments; {
	case bySegments && s.joins():
		return cmp.Or(s.checkNoRetention(), s.unlessForced(s.checkApart))
	case bySegments:
		return cmp.Or(s.checkNoRetention(), s.checkHandover())
	case s.joins() && s.keepsLiveHalf():
		return s.unlessForced(s.checkFirstBoundary, s.checkLiveStart, s.checkRetreat)
	case s.joins():
		return s.unlessForced(s.checkFirstBoundary, s.checkLiveStart)
	}
	// Force does not stand in for a declaration, since a writer may need it for a server that is down.
	return cmp.Or(s.checkPush(), s.checkUndeclared(), s.unlessForced(s.checkWithdrawal, s.checkAdvance, s.checkRetreat, s.checkLiveDrops))
}

// unlessForced returns the first of some checks' refusals.
func (s Step) unlessForced(checks ...func() error) error {
	if s.Force {
		return nil
	}
	for _, check := range checks {
		if err := check(); err != nil {
			return refusal.New(refusal.NeedsForce, "hybrid table %q: %v; or set force if that is meant", s.Table, err)
		}
	}
	return nil
}

// Settings are those that say how a hybrid table is read.
var Settings = []string{plan.SettingHistoryTable, plan.SettingLiveTable, plan.SettingHandover, plan.SettingBoundary}

// Covers returns the time for which the step newly says that the history is whole. It may be empty.
func (s Step) Covers() (history string, start, end int64) {
	if plan.HandoverOf(s.settings()) != plan.ByTime {
		return "", 0, 0
	}
	start = placement.NoStart
	if !s.joins() {
		start = Boundary(s.Before, s.Table)
	}
	return s.history().name, start, Boundary(s.After, s.Table)
}

// Joins reports whether settings make a hybrid table of other halves, or of another kind, than earlier ones did.
func Joins(was, is placement.Attrs) bool {
	differs := func(key string) bool { return was[key] != is[key] }
	return differs(plan.SettingHistoryTable) || differs(plan.SettingLiveTable) || differs(plan.SettingHandover)
}

func (s Step) joins() bool { return Joins(s.Before.Table(s.Table).Settings(), s.settings()) }

func (s Step) settings() placement.Attrs { return s.After.Table(s.Table).Settings() }

func (s Step) history() half { return s.half(plan.SettingHistoryTable) }
func (s Step) live() half    { return s.half(plan.SettingLiveTable) }

func (s Step) half(setting string) half {
	name := s.settings()[setting]
	return half{name, s.Before.Table(name), s.After.Table(name)}
}

// Over returns the hybrid tables that a table is a half of.
func Over(s *placement.Snapshot, table string) []string {
	return slices.Concat(s.TablesSetTo(plan.SettingHistoryTable, table), s.TablesSetTo(plan.SettingLiveTable, table))
}

// ReadWhole returns a table, and the other half of each table that hands over by segments to it or from it.
// A row that is in two of them counts twice.
func ReadWhole(s *placement.Snapshot, table string) []string {
	tables := []string{table}
	for _, name := range Over(s, table) {
		if settings := s.Table(name).Settings(); plan.HandoverOf(settings) == plan.BySegments {
			tables = append(tables, settings[plan.SettingHistoryTable], settings[plan.SettingLiveTable])
		}
	}
	slices.Sort(tables)
	return slices.Compact(tables)
}

// Boundary returns a hybrid table's boundary. It is NoStart if the table has none.
func Boundary(s *placement.Snapshot, table string) int64 {
	boundary, err := plan.Boundary(s, table)
	if err != nil {
		return placement.NoStart
	}
	return boundary
}

// Date spells a time for a refusal, as ops and settings take it.
func Date(millis int64) string { return time.UnixMilli(millis).UTC().Format(time.RFC3339Nano) }
