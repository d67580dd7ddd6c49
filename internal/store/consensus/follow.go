package consensus

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
)

// This file keeps a restore or a recovery from undoing changes that its operator did not choose to undo.
//
// Either is written to one stopped member, as a seed. The others know nothing of it, and may be
// enough to serve the store as it was. So a seed's epoch is held back by any member with a log or
// a seed that it is not known to include, until the operator gives that up (join.go). Members enter
// a later epoch by themselves only if nobody holds it back, or if a majority shows that it has begun it.

// epochLog is the end of a raft log, and the epoch that it belongs to.
type epochLog struct {
	Epoch uint64 `json:"epoch"`
	Log   logEnd `json:"log"`
}

func (l epochLog) compare(other epochLog) int {
	return cmp.Or(cmp.Compare(l.Epoch, other.Epoch), l.Log.compare(other.Log))
}

// founding is how a seed was made.
type founding struct {
	Recovered epochLog `json:"recovered,omitzero"` // What it was read from. Zero for a restore.
}

func (f founding) isRecovery() bool { return !f.Recovered.Log.blank() }

// hasBegun reports whether the member has run in its epoch.
func (r report) hasBegun() bool { return r.State == running || !r.Log.blank() }

// hasMajority reports whether a majority has begun the member's epoch, and is still in it. One log does not show that:
// the others may have lost their disks, and now serve a restore that never heard of this epoch and has a lower number.
func (r report) hasMajority(all []report) bool {
	begun := filter(all, func(other report) bool { return other.Epoch == r.Epoch && other.hasBegun() })
	return r.Leader != "" || r.hasBegun() && len(begun) >= quorum(len(r.Peers))
}

// offersSeed reports whether the member holds the seed of an epoch that has yet to have a leader.
func (r report) offersSeed() bool { return r.State == waiting && r.Seed != nil && !r.Log.led() }

// lastLog returns the latest log on a waiting member's disk, if it has one.
func (r report) lastLog() (_ epochLog, found bool) {
	last := r.Aside
	if !r.Log.blank() {
		last = epochLog{r.Epoch, r.Log}
	}
	return last, r.State == waiting && !last.Log.blank()
}

// longestFirst sorts members by their last logs, so that advice names the one to recover.
func longestFirst(all []report) []report {
	return slices.SortedStableFunc(slices.Values(all), func(a, b report) int {
		first, _ := a.lastLog()
		second, _ := b.lastLog()
		return second.compare(first)
	})
}

// objection says why a member holds back the epoch of a seeded one, and the ways out. It is empty if it does not.
func objection(r, seeded report) string {
	if r.Epoch >= seeded.Epoch || r.State == unreachable {
		return ""
	}
	last, hasLog := r.lastLog()
	hasLog = hasLog || r.hasBegun()
	how, join := seeded.Founding, fmt.Sprintf("stop %s and run `tidemark restore --join %d` on it", r.Name, seeded.Epoch)
	switch {
	case r.offersSeed() && r.Seed.From.Version > seeded.Seed.From.Version:
		return fmt.Sprintf("%s has later changes, from an earlier restore or recovery, so this epoch is not started. "+
			"To keep them, leave %[1]s running, stop %s, and run the command there again. To undo them, %s", r.Name, seeded.Name, join)
	case r.State == waiting && r.mayHavePassed(how.Recovered) && slices.Contains(seeded.Seed.Uncompared, r.Name):
		return fmt.Sprintf("the log of %s is damaged, and may have had acknowledged changes that were not recovered, so the recovery is not applied. "+
			"To give them up, stop %[1]s, rename its folder and start it again", r.Name)
	case !hasLog:
		return ""
	case how.isRecovery() && r.State != waiting:
		return fmt.Sprintf("%s is still in an earlier epoch, and may know more than was recovered: restart it, so that the logs can be compared", r.Name)
	case how.isRecovery() && last.compare(how.Recovered) > 0:
		return fmt.Sprintf("%s has a longer log than the one that was recovered, so the recovery is not applied: it could undo acknowledged changes. "+
			"Stop %[1]s, and run `tidemark recover` on it", r.Name)
	case how.isRecovery() && r.Epoch >= how.Recovered.Epoch: // A higher number does not show that one epoch includes another.
		return ""
	}
	return fmt.Sprintf("%s has a log that the new epoch may not include, so the restore is not applied: it could undo acknowledged changes. "+
		"To give that log up, %s. To go on without the restore, give %s an empty folder", r.Name, join, seeded.Name)
}

// heldBack says why an epoch that has yet to begin must not. It is empty if nothing is known against it.
func heldBack(epoch uint64, all []report) string {
	seeded := filter(inState(all, epoch, waiting), report.offersSeed)
	if len(seeded) == 0 {
		return ""
	}
	for _, r := range longestFirst(all) {
		if why := objection(r, seeded[0]); why != "" {
			return why
		}
	}
	return seeded[0].HeldBack
}

// laterEpoch returns a member of the latest epoch after the given one that may be entered without the operator's word.
func laterEpoch(epoch uint64, all []report) (_ report, found bool) {
	later := filter(all, func(r report) bool {
		return r.Epoch > epoch && (r.hasMajority(all) || r.offersSeed() && heldBack(r.Epoch, all) == "")
	})
	if len(later) == 0 {
		return report{}, false
	}
	return slices.MaxFunc(later, func(a, b report) int { return cmp.Compare(a.Epoch, b.Epoch) }), true
}

// rememberObjections records who holds back this member's seed, since the advice is to stop that very member.
// Each is forgotten only on its own later word, or when the command is run again.
func (s *spell) rememberObjections(all []report) error {
	if !s.self.offersSeed() {
		return nil
	}
	known := s.folder.read().HeldBackBy
	by := map[string]string{}
	maps.Copy(by, known)
	for _, r := range filter(all, func(r report) bool { return r.State == waiting || r.State == running }) {
		delete(by, r.Name)
		if why := objection(r, s.self); why != "" {
			by[r.Name] = why
		}
	}
	if maps.Equal(by, known) {
		return nil
	}
	s.publish(func(r *report) { r.HeldBack = adviceOf(by) })
	return s.folder.update(func(r *record) { r.HeldBackBy = by })
}

// adviceOf words what is remembered of members that may be out of reach.
func adviceOf(heldBackBy map[string]string) string {
	if len(heldBackBy) == 0 {
		return ""
	}
	name := slices.Min(slices.Collect(maps.Keys(heldBackBy)))
	return fmt.Sprintf("%s. That was %s's last word: start it again, or if it is gone for good, run the first command again", heldBackBy[name], name)
}
