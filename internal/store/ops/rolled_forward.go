package ops

import (
	"math/big"
	"slices"
	"strconv"

	"github.com/tidemark/tidemark/internal/hybrid"
	"github.com/tidemark/tidemark/internal/store/write/premise"
	"github.com/tidemark/tidemark/partition"
	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

// A router's placement has no facts, and a guard that finds none lets a change pass. So a restore that takes such a placement
// keeps its backup's facts. It assumes the worst of the segments that have come since, in each table that shows any sign of such changes.
// To do so in every table would stop every plain writer: see journal/facts-in-a-roll-forward.md.

// RolledForward returns the facts of this package's guards for later, which has none, as the first version of an epoch.
// It also names the tables that refuse some unguarded changes until an operator sets [premise.SettingRebuildsSettled].
func RolledForward(backup, later *placement.Snapshot, epoch uint64) (facts []placement.Fact, unsettled []string) {
	rebuilt, doubted := premise.Rebuilds{Version: epoch}, map[string]bool{}
	for t := range later.Tables() {
		came := arrivals(backup.Table(t.Name()), t)
		if came.start < came.end && mayBeRebuilt(backup, later, t, came) {
			for _, table := range hybrid.ReadWhole(later, t.Name()) {
				rebuilt.Add(came.start, came.end, table)
				doubted[table] = true
			}
		}
		reuses := reusesNames(backup, t.Name(), came)
		for s := range t.Select(openEnded) {
			key := factKeptName(t.Name(), s.Name)
			kept := backup.Fact(key)
			if reuses && came.growing[s.Name] && kept != nameIsKept {
				kept = strconv.FormatUint(epoch, 10)
				doubted[t.Name()] = true
			}
			if s.Growing && kept != "" {
				facts = append(facts, placement.Fact{Key: key, Value: kept})
			}
		}
		if plan.HandoverOf(t.Settings()) == plan.BySegments {
			joined := premise.LastJoin(backup, t.Name())
			if hybrid.Joins(backup.Table(t.Name()).Settings(), t.Settings()) {
				joined = epoch
			}
			facts = append(facts, premise.JoinFact(t.Name(), joined))
		}
		refuted := backup.Fact(factRefuted(t.Name()))
		if came.partitioned {
			refuted = allRefuted()
		}
		if refuted != "" && t.Settings()[partition.SettingChecked] == "" {
			facts = append(facts, placement.Fact{Key: factRefuted(t.Name()), Value: refuted})
		}
	}
	for t := range later.Tables() {
		if doubted[t.Name()] {
			unsettled = append(unsettled, t.Name())
		}
	}
	slices.Sort(unsettled)
	return append(facts, rebuilt.Following(backup, later)...), unsettled
}

// mayBeRebuilt reports whether a table has had a rebuild before, is a half, or has lost a sealed segment of the time that it has gained.
func mayBeRebuilt(backup, later *placement.Snapshot, t *placement.Table, came arrived) bool {
	if premise.LastRebuild(backup, t.Name()) != 0 || len(hybrid.Over(later, t.Name())) > 0 {
		return true
	}
	for s := range backup.Table(t.Name()).Select(placement.Filter{Start: came.start, End: came.end}) {
		if !s.Growing && !t.Has(&s) {
			return true
		}
	}
	return false
}

// reusesNames reports whether any of a table's streams is known to have kept its name through a commit.
func reusesNames(backup *placement.Snapshot, table string, came arrived) bool {
	for s := range backup.Table(table).Select(openEnded) {
		if s.Growing && (came.growing[s.Name] || backup.Fact(factKeptName(table, s.Name)) != "") {
			return true
		}
	}
	return false
}

// arrived is what a table has gained.
type arrived struct {
	start, end  int64 // Of the sealed segments.
	growing     map[string]bool
	partitioned bool // Some sealed one has a partition, and may have come with a key.
}

func arrivals(earlier, later *placement.Table) arrived {
	came := arrived{start: placement.NoEnd, end: placement.NoStart, growing: map[string]bool{}}
	for s := range later.All() {
		switch {
		case earlier.Has(&s):
		case s.Growing:
			came.growing[s.Name] = true
		default:
			came.start, came.end = min(came.start, s.Start), max(came.end, s.End)
			came.partitioned = came.partitioned || s.Partition != placement.NoPartition
		}
	}
	return came
}

func allRefuted() string {
	one := big.NewInt(1)
	beyond := new(big.Int).Lsh(one, uint(len(usualSchemes())))
	return string(beyond.Sub(beyond, one).Bytes())
}
