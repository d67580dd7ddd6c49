// Package upgrade says which format a store has, and what may be done in it.
//
// A store that the last release has run keeps that release's format while its nodes are restarted one
// by one. `tidemark upgrade finish` then raises it, in one version. Package steps has that version's work.
//
//	older ──migrated as it opens──▶ previous format: both builds run ──finish──▶ this build's format, for good
package upgrade

import (
	"fmt"
	"strconv"

	"github.com/tidemark/tidemark/internal/build"
	"github.com/tidemark/tidemark/internal/store/refusal"
	"github.com/tidemark/tidemark/placement"
)

// A rule or a record names the format that it needs, so that it stays in force through later upgrades.
const (
	// unrecorded is the format of a store from before formats were facts.
	unrecorded = 4
	// Format5 brought facts: the ledger of copies, the store's date, and the records that guard writes.
	Format5 = 5
	// Format6 has writers, producers and engines state what the store used to guess.
	Format6 = 6
	// Format7 brought the bounds of columns, which an earlier build cannot read, and leases on versions, which it would ignore.
	Format7 = 7
	// Format8 records more of what rows a segment has, and where they were read.
	Format8 = 8
)

const (
	formatKey = "format"
	// finishedKey has the version that finished the last upgrade. A new store has none.
	finishedKey = "upgraded"
)

// Fact is the record that a store has this build's format.
func Fact() placement.Fact { return FactOf(build.Format) }

// FactOf is the record that a store has a format.
func FactOf(format uint64) placement.Fact {
	return placement.Fact{Key: formatKey, Value: strconv.FormatUint(format, 10)}
}

// Format returns the format of a member's snapshot. A follower's has no facts, so it cannot tell.
func Format(s *placement.Snapshot) uint64 {
	format, err := strconv.ParseUint(s.Fact(formatKey), 10, 64)
	if err != nil {
		return unrecorded
	}
	return format
}

// Has reports whether the store has a format, or a later one. A new store has this build's from its first version.
func Has(s *placement.Snapshot, format uint64) bool { return Format(s) >= format }

// Finished reports whether no upgrade is left to finish. It is only for the upgrade itself: a rule asks [Has].
func Finished(s *placement.Snapshot) bool { return Has(s, build.Format) }

// Require refuses something, such as "a setting", until the store has the format that it needs.
func Require(s *placement.Snapshot, format uint64, what string) error {
	if Has(s, format) {
		return nil
	}
	return refusal.New(refusal.Invalid, "%s must wait until the upgrade has finished: run `tidemark upgrade finish`", what)
}

// FinishedIn is the record of the version that finishes an upgrade.
func FinishedIn(v placement.Version) placement.Fact {
	return placement.Fact{Key: finishedKey, Value: strconv.FormatUint(v, 10)}
}

// CheckRevert refuses a revert that reaches back to the finish. It would undo the migration, or
// what the migration took for granted, such as the conversion of a hybrid table.
func CheckRevert(s *placement.Snapshot, from placement.Version) error {
	finished, err := strconv.ParseUint(s.Fact(finishedKey), 10, 64)
	if err == nil && from <= finished {
		return refusal.New(refusal.Invalid, "version %d finished the upgrade, and only later ones can be reverted; undo an earlier one with ops, or with an import", finished)
	}
	return nil
}

// Admit turns away a node whose build is too old for the store. The head is nil while a member has none.
func Admit(head *placement.Snapshot, format uint64) error {
	switch {
	case format < build.PreviousFormat:
		return fmt.Errorf("this node's release is too old to run beside the store, which needs format %d or later: upgrade the node", build.PreviousFormat)
	case head != nil && format < Format(head):
		return fmt.Errorf("the store has been upgraded to format %d, and this node's build has format %d: upgrade the node", Format(head), format)
	}
	return nil
}

// Empty is [placement.Empty] in this build's format. It is for tests.
func Empty(v placement.Version) *placement.Snapshot { return EmptyIn(build.Format, v) }

// EmptyIn is [Empty] in another format.
func EmptyIn(format uint64, v placement.Version) *placement.Snapshot {
	s, err := placement.Empty(0).Seal(&placement.Delta{Facts: []placement.Fact{FactOf(format)}})
	if err != nil {
		panic(err)
	}
	return s.WithVersion(v)
}
