package consensus

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/internal/feed/bootclock"
)

// This file keeps a restore or a recovery from undoing acknowledged changes that
// its operator did not choose to undo.
//
// A restore is written to one stopped member. Until that one starts, the others
// know nothing of it, and may be enough to serve the store as it was. Such a
// restore is outlived: nobody follows it, and the restored member says why.
//
// Dates may differ and jump. So each member times its own part by its machine's
// boot clock, and only the time that has passed since is compared. A time from
// another boot cannot be placed, and is taken to be whatever stops the restore.
// Only there does an operator's overruling count, and it lets the dates decide.
//
// A recovery is meant to undo nothing, and needs no clock: it is outlived by any
// log that is longer than the one that it was made from.
//
// Either is outlived by an earlier one that has not begun, if that took later changes from a router.

const markEvery = 200 * time.Millisecond

// epochLog is the end of a raft log, and the epoch that it belongs to.
type epochLog struct {
	Epoch uint64 `json:"epoch"`
	Log   logEnd `json:"log"`
}

func (l epochLog) compare(other epochLog) int {
	return cmp.Or(cmp.Compare(l.Epoch, other.Epoch), l.Log.compare(other.Log))
}

// founding is how an epoch was made. Each member that enters the epoch passes it on, until that has a log.
type founding struct {
	Overruled bool     `json:"overruled,omitempty"`
	Recovered epochLog `json:"recovered,omitzero"` // What it was read from. Zero for a restore.
	// Lacks is the first version that its placement does not have. It is zero if the operator chose to undo later ones.
	Lacks uint64 `json:"lacks,omitempty"`
}

// markServed records that the member was, or was about to be, in a quorum at that time.
func (m *Member) markServed(s stamp, flags int) error {
	m.publish(func(r *report) { r.Served, r.ServedOn = s.at, s.dating })
	return m.folder.setStamp(servedFile, s, flags)
}

// keepMarkingServed is for a restore that could not reach the running store. It
// does not sync, so that it costs the log's own writes nothing.
func (m *Member) keepMarkingServed(e *engine) {
	for backoff.Sleep(e.ctx, markEvery) {
		// Only a quorum that is at work after this moment can answer the read.
		if asked := stampNow(); e.LinearizableReadNotify(e.ctx) == nil {
			_ = m.markServed(asked, 0) // etcd reports a disk that fails.
		}
	}
}

func (r report) served() stamp   { return stamp{r.Served, r.ServedOn} }
func (r report) restored() stamp { return stamp{r.Restored, r.RestoredOn} }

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

// inOwnTime moves a report's times to the clock of the member that asked for it
// between two times, to within that round trip.
func (r *report) inOwnTime(asked, answered bootclock.Instant) {
	skew := max(asked.Sub(r.Now), 0) + min(answered.Sub(r.Now), 0)
	for _, at := range []*bootclock.Instant{&r.Served, &r.Restored} {
		if *at != 0 {
			*at = at.Add(skew)
		}
	}
}

// noteDateAhead compares a report's date with those at which it was asked for and came.
func (r *report) noteDateAhead(asked, answered int64) {
	if r.Date != 0 {
		ahead := max(r.Date-answered, 0) + min(r.Date-asked, 0)
		r.ServedOn.ahead, r.RestoredOn.ahead = ahead, ahead
	}
}

// servedSince reports whether the store may have served after the restore was made.
func (f founding) servedSince(restored, served stamp) bool {
	if f.Overruled && (!restored.Exact || !served.Exact) {
		// A folder may or may not have been on the machine that has it now, so both readings must agree.
		return served.Date > restored.Date || served.Date != 0 && served.inOwnDate().Date > restored.inOwnDate().Date
	}
	return served.at != 0 && served.at > restored.at
}

// outlivers returns the members of an earlier epoch that may have changes which r's was not meant to undo.
func outlivers(r report, all []report) []report {
	return filter(all, func(o report) bool {
		if r.Restored == 0 || o.Epoch >= r.Epoch {
			return false
		}
		if r.Founding.lacksSeedOf(o) {
			return true
		}
		if last, found := o.lastLog(); found && r.Founding.isRecovery() {
			return last.compare(r.Founding.Recovered) > 0
		}
		return r.Founding.servedSince(r.restored(), o.served())
	})
}

// isOutlived reports whether r's epoch is outlived by a member in reach, or by one that its members remember.
func isOutlived(r report, all []report) bool {
	return len(outlivers(r, all)) > 0 || r.Restored != 0 && rememberedAdvice(r.Epoch, all) != ""
}

func rememberedAdvice(epoch uint64, all []report) string {
	for _, r := range inState(all, epoch, waiting) {
		if r.Restored != 0 && r.Outlived != "" {
			return r.Outlived
		}
	}
	return ""
}

// rememberOutlivers records who has outlived this member's epoch, since the advice is often to stop that very member.
// Each is forgotten only on its own later word, or when the command is run again.
func (s *spell) rememberOutlivers(all []report) error {
	known := s.folder.read().OutlivedBy
	by := map[string]string{}
	maps.Copy(by, known)
	for _, r := range filter(all, func(r report) bool { return r.State == waiting || r.State == running }) {
		delete(by, r.Name)
		if outliving := outlivers(s.self, []report{r}); len(outliving) > 0 {
			by[r.Name] = s.self.Founding.outlivedAdvice(outliving, s.cfg.Dir)
		}
	}
	if maps.Equal(by, known) {
		return nil
	}
	s.publish(func(r *report) { r.Outlived = adviceOf(by) })
	return s.folder.update(func(r *record) { r.OutlivedBy = by })
}

// adviceOf words what is remembered of members that may be out of reach.
func adviceOf(outlivedBy map[string]string) string {
	if len(outlivedBy) == 0 {
		return ""
	}
	name := slices.Min(slices.Collect(maps.Keys(outlivedBy)))
	return fmt.Sprintf("%s. If %s is gone for good, run the first command again", outlivedBy[name], name)
}

// lacksSeedOf reports whether a member's own restore or recovery took later changes from a router, which may be gone.
func (f founding) lacksSeedOf(r report) bool {
	return f.Lacks != 0 && r.State == waiting && r.Seed != nil && r.Seed.RolledForward && r.Seed.From.Version >= f.Lacks
}

func (f founding) isRecovery() bool { return !f.Recovered.Log.blank() }

// laterEpoch returns a member of the latest epoch after the given one, leaving
// out restores that have been outlived.
func laterEpoch(epoch uint64, all []report) (_ report, found bool) {
	later := filter(all, func(r report) bool { return r.Epoch > epoch && !isOutlived(r, all) })
	if len(later) == 0 {
		return report{}, false
	}
	return slices.MaxFunc(later, func(a, b report) int { return cmp.Compare(a.Epoch, b.Epoch) }), true
}

// outlivedAdvice is what a member says whose restore or recovery has been outlived.
func (f founding) outlivedAdvice(by []report, dir string) string {
	command := "restore"
	if f.isRecovery() {
		command = "recover"
	}
	if seeded := filter(by, f.lacksSeedOf); len(seeded) > 0 {
		return fmt.Sprintf("%s has later changes, which an earlier run took from a router, so this epoch is not started. "+
			"Leave %[1]s running, stop the member that was given `tidemark %s`, and run that again. To undo those changes, give --no-roll-forward", seeded[0].Name, command)
	}
	if f.isRecovery() {
		for _, r := range longestFirst(by) {
			if _, found := r.lastLog(); found {
				return fmt.Sprintf("%s has a longer log than the one that was recovered, so the recovery is not applied: it could undo acknowledged changes. "+
					"Stop %[1]s, and run `tidemark recover` on it", r.Name)
			}
		}
	}
	unsure := fmt.Sprintf("If a machine has rebooted or a folder has moved, only the machines' dates tell the order: give `tidemark %s` --overrule to go by those", command)
	if f.Overruled {
		unsure = "If that is already so, check the machines' dates, or rename the other members' folders to give up their data"
	}
	return fmt.Sprintf("the store may have served since this member was restored (%s), so the restore is not applied: it could undo acknowledged changes. "+
		"To go on without it, stop this member, rename %s and start it again. "+
		"To restore after all, stop every member, run `tidemark %s` again, and start this one first. %s", names(by), dir, command, unsure)
}
