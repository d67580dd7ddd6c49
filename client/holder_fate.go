package client

// A server confirms a copy, and hears a moment later that its change has committed. If the term ends in between, a later
// term that does not list the copy cannot say why: the change failed, or most members have gone back to old disks.
// So when the store allows such a copy's unload, it is only set aside. It is then none of the server's spare copies: see [Holder.reportDoubts].
//
//	         another term             leave to unload              a day, and leave again
//	pending ─────────────▶ in doubt ─────────────────▶ set aside ────────────────────────▶ unloaded
//
// A copy has none of these states once a version is known to have listed it, or the term that ordered it has released it.

import (
	"encoding/base64"
	"maps"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/protocol/holdings"
	"github.com/tidemark/tidemark/internal/protocol/varint"
)

const (
	// keepInDoubt is counted while the server runs, so that no date can shorten it.
	keepInDoubt = 24 * time.Hour
	// saveDoubtsEvery bounds how much longer a crash makes that.
	saveDoubtsEvery = time.Hour
)

// fates has the copies whose change is not known to have committed or failed. It is part of the [ledger].
type fates struct {
	term    string // The Text of the last that was obeyed.
	unknown map[uint64]fate
	unsaved bool
	// saves counts the states that have been made for the file.
	saves uint64
	// unloaded has the copies that the file may still name as known, each with the first state that does not.
	unloaded map[uint64]uint64
}

type fate struct {
	inDoubt bool      // The term that ordered it is over.
	until   time.Time // Zero until it is first set aside.
	// first says that it was not known to be here when it was ordered. Otherwise a version that listed it may be from before that order.
	first bool
	// matched says that the store has since listed the same data, so that the copy bars no drain.
	matched bool
	// savedIn is the state that must be on disk before the copy is confirmed, if any. See [Holder.awaitFates].
	savedIn uint64
}

// beginTerm takes the Text of a session's term.
func (f *fates) beginTerm(term string) {
	if term == f.term {
		return
	}
	f.term = term
	for id, was := range f.unknown {
		was.inDoubt = true
		f.unknown[id] = was
	}
}

// await takes an order for a copy that is not kept. The failure of this change would say nothing of an earlier one.
func (f *fates) await(id uint64, held bool) {
	was := f.unknown[id]
	is := fate{inDoubt: was.inDoubt, savedIn: was.savedIn}
	if _, unloaded := f.unloaded[id]; held || unloaded {
		is.savedIn = f.saves + 1
	}
	is.first = is.savedIn == 0
	f.unknown[id] = is
}

// unload takes a copy that is about to go.
func (f *fates) unload(id uint64) {
	delete(f.unknown, id)
	f.unloaded[id] = f.saves + 1
	f.unsaved = true
}

// noteWritten takes the number of a state that is on disk.
func (f *fates) noteWritten(number uint64) {
	maps.DeleteFunc(f.unloaded, func(_, savedIn uint64) bool { return savedIn <= number })
}

// settle reports whether a copy's fate was unknown until now.
func (f *fates) settle(id uint64) bool {
	_, was := f.unknown[id]
	delete(f.unknown, id)
	f.unsaved = f.unsaved || was
	return was
}

// hearRelease takes the current term's word that it does not want a copy.
func (f *fates) hearRelease(id uint64) {
	if !f.unknown[id].inDoubt {
		f.settle(id)
	}
}

// hearUnlisted takes the store's word that a version once listed a copy. A server that crashed may have forgotten that.
func (f *fates) hearUnlisted(id uint64) {
	if f.unknown[id].first {
		f.settle(id)
	}
}

// settleShown takes the copies that a version has just listed, and the digest of all that it shows here.
// Only that digest speaks of a switch of generations, or of a commit between two sessions.
func (l *ledger) settleShown(ids []uint64, shown holdings.Digest) (news bool) {
	for _, id := range ids {
		news = l.fates.settle(id) || news
	}
	if shown != l.kept {
		return news
	}
	for id := range l.fates.unknown {
		if l.state(id) == Kept {
			news = l.fates.settle(id) || news
		}
	}
	return news
}

// setAside keeps a copy in doubt whose unload the store has allowed. It returns false for one that is to go now.
func (l *ledger) setAside(id uint64, now time.Time) bool {
	f := l.fates.unknown[id]
	if _, unfinished := l.unfinished[id]; unfinished || !f.inDoubt {
		return false
	}
	if f.until.IsZero() {
		f.until = now.Add(keepInDoubt)
		l.fates.unknown[id] = f
		l.fates.unsaved = true
	}
	if !now.Before(f.until) {
		return false
	}
	l.released[id] = release{due: f.until, ask: f.until, aside: true}
	return true
}

// inDoubt reports whether a copy is released, and will outlast its grace period.
func (l *ledger) inDoubt(id uint64) bool {
	return l.fates.unknown[id].inDoubt && l.state(id) == Released
}

func (l *ledger) doubted() (ids []uint64) {
	return slices.DeleteFunc(slices.Collect(maps.Keys(l.fates.unknown)), func(id uint64) bool { return !l.inDoubt(id) })
}

// releaseDoubted takes an operator's word that no copy in doubt is wanted.
func (l *ledger) releaseDoubted(due time.Time) {
	for _, id := range l.doubted() {
		l.fates.settle(id)
		l.release(id, due)
	}
}

// savedFates names the copies whose fate is known, and not the others. So a new copy's confirmation waits for no sync,
// and a file that is behind can only keep it for longer. That is not so for one that was given up and is ordered again.
type savedFates struct {
	Known idList `json:"known"`
	// Again has those of the others that are not [fate.first].
	Again idList `json:"again,omitempty"`
	// Term ordered any copy that the file does not name, or a later one did.
	Term string `json:"term"`
	// InDoubt has how long each such copy is still to be kept, in nanoseconds.
	InDoubt map[uint64]time.Duration `json:"in_doubt,omitempty"`
	// Matched has those of them that are [fate.matched].
	Matched idList `json:"matched,omitempty"`
}

// fatesToSave also forgets the fates of copies that have gone.
func (l *ledger) fatesToSave(now time.Time) *savedFates {
	saved := &savedFates{Term: l.fates.term, InDoubt: map[uint64]time.Duration{}}
	for id, f := range l.fates.unknown {
		_, lost := l.lost[id]
		switch {
		case !l.knows(id) && !lost && !now.Before(f.until):
			delete(l.fates.unknown, id)
		case f.inDoubt && f.until.IsZero():
			saved.InDoubt[id] = keepInDoubt
		case f.inDoubt:
			saved.InDoubt[id] = max(f.until.Sub(now), 0)
		case !f.first:
			saved.Again = append(saved.Again, id)
		}
		if f.matched {
			saved.Matched = append(saved.Matched, id)
		}
	}
	saved.Known = slices.AppendSeq(make(idList, 0, len(l.held)+len(l.unloading)), maps.Keys(l.held))
	saved.Known = slices.AppendSeq(saved.Known, maps.Keys(l.unloading))
	for id := range l.unloading {
		l.fates.unloaded[id] = l.fates.saves + 2 // This state still names it.
	}
	saved.Known = slices.DeleteFunc(saved.Known, func(id uint64) bool {
		_, unknown := l.fates.unknown[id]
		return unknown
	})
	l.fates.unsaved = false
	l.fates.saves++
	return saved
}

// readFates takes what a file says. An earlier release's says nothing, and that release doubted no copy.
func (l *ledger) readFates(saved *savedFates, now time.Time) {
	if saved == nil {
		return
	}
	l.fates.term = saved.Term
	known := slices.Sorted(slices.Values(saved.Known))
	for id := range l.held {
		if _, found := slices.BinarySearch(known, id); !found && l.state(id) == Kept {
			l.fates.unknown[id] = fate{first: true}
		}
	}
	for _, id := range saved.Again {
		l.fates.unknown[id] = fate{}
	}
	for id, left := range saved.InDoubt {
		f := fate{inDoubt: true}
		if left < keepInDoubt {
			f.until = now.Add(left)
		}
		l.fates.unknown[id] = f
	}
	for _, id := range saved.Matched {
		l.fates.hearMatched(id)
	}
}

// fatesDue reports whether the file is far enough behind to be worth a sync.
func (h *Holder) fatesDue() bool {
	f, saved, age := &h.ledger.fates, h.state.Fates, time.Since(h.savedAt)
	return saved == nil || saved.Term != f.term || f.unsaved && age >= h.saveAfter || len(saved.InDoubt) > 0 && age >= saveDoubtsEvery
}

// idList is written in base64, in order, as distances. That takes a few bytes an id, where JSON would take 17.
type idList []uint64

func (ids idList) MarshalText() ([]byte, error) {
	return base64.StdEncoding.AppendEncode(nil, varint.AppendIDs(nil, slices.Sorted(slices.Values(ids)))), nil
}

func (ids *idList) UnmarshalText(text []byte) error {
	packed, err := base64.StdEncoding.AppendDecode(nil, text)
	if err != nil {
		return err
	}
	c := varint.NewCursor(packed)
	*ids = c.IDs(nil)
	return c.Err()
}
