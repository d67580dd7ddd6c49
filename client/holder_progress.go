package client

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/protocol/holdings"
)

// Grower is a [Storage] that can hold growing segments. The store keeps a growing
// replica online only while its progress is near that of the segment's other replicas.
type Grower interface {
	// Progress returns, for each growing id, a time in epoch milliseconds: the replica has
	// every row that entered the stream up to then. It must advance while the stream is idle.
	// An id that is left out counts as not yet started. It is called a few times a second,
	// and the holder only reads the map.
	Progress() map[uint64]int64
}

// idleReports is how many times an empty storage is asked before it is asked less often.
const idleReports = 8

// reportProgress has a goroutine of its own, so that a slow storage never delays a heartbeat.
// A server with no growing replica says so once in each session.
func (h *Holder) reportProgress(ctx context.Context) {
	h.noteGrowing(slices.Collect(h.cfg.Storage.IDs()))
	// idle counts the empty reports in a row. After a load, a storage may need a moment to have any.
	for idle := 0; ; {
		pause := holdings.ProgressEvery
		if idle > idleReports {
			pause = holdings.BeatEvery
		}
		select {
		case <-ctx.Done():
			return
		case <-h.progressDue:
			idle = 0
		case <-time.After(pause):
		}
		// Lost ends the session, so no later one hears the progress of data that has gone.
		h.mu.Lock()
		session := h.session
		h.ledger.justGone = nil
		at := h.progressStamp()
		h.mu.Unlock()
		times := map[uint64]int64{}
		if storage, ok := h.cfg.Storage.(Grower); ok {
			maps.Copy(times, storage.Progress())
		}
		firstRows, warnings := h.firstRows(times), h.warnings()
		h.mu.Lock()
		var goneBefore time.Time
		if session != nil && session.verified { // So the store has ordered again whatever it lists.
			goneBefore = time.Now().Add(-h.grace)
		}
		for _, id := range h.ledger.justGone {
			delete(times, id)
		}
		h.comeback.noteProgress(times)
		h.ledger.addUnreported(times, goneBefore)
		maps.DeleteFunc(times, func(id uint64, _ int64) bool { return h.ledger.released[id].aside })
		if len(times) > 0 {
			idle = 0
		} else {
			idle++
		}
		if session != nil && session == h.session && idle <= 1 {
			if session.unvouched && h.vouches() { // A drain that waits for this progress is judged as soon as it comes.
				session.Send(h.beatMessage(session))
			}
			session.sendProgress(progressReport{times, firstRows, at})
			session.sendWarnings(warnings)
		}
		h.mu.Unlock()
	}
}

// progressStamp dates the progress that the storage is about to be asked for, under the lock.
func (h *Holder) progressStamp() holdings.Stamp {
	if h.session == nil {
		return holdings.LongAgo
	}
	at := h.session.Now()
	if storage, ok := h.cfg.Storage.(secondHand); ok {
		at = at.Add(-storage.ProgressAge())
	}
	return h.session.dated(at)
}

type progressReport struct {
	times     map[uint64]int64
	firstRows map[uint64]string
	at        holdings.Stamp
}

func (l *holderLink) sendProgress(report progressReport) {
	l.reported = report
	m := holdings.ProgressOf(report.times)
	m.AddFirstRows(report.firstRows)
	m.Stamp = report.at
	l.Send(m)
}

// withdrawProgress takes back what has been reported of copies that have gone, under the lock.
// Their ids may be loaded and confirmed again before the next report, and a new copy has read nothing.
func (h *Holder) withdrawProgress(gone []uint64) {
	var last progressReport
	if h.session != nil {
		last = h.session.reported
	}
	before := len(last.times)
	for _, id := range gone {
		if _, growing := h.ledger.growing[id]; growing {
			h.ledger.justGone = append(h.ledger.justGone, id)
			delete(last.times, id)
		}
	}
	if len(last.times) < before {
		h.session.sendProgress(last)
	}
}

// restartProgress comes before a new copy's confirmation, under the lock. Whatever has been
// reported for its id may be of an earlier copy, so it counts as not yet started until the storage is asked again.
func (h *Holder) restartProgress(id uint64) {
	h.ledger.justGone = append(h.ledger.justGone, id)
	if l := h.session; l != nil && l.reported.times[id] > 0 {
		l.reported.times[id] = 0
		l.sendProgress(l.reported)
	}
	h.hurryProgress()
}

// noteGrowing tells the ledger which of some replicas are growing, where no order has said so.
func (h *Holder) noteGrowing(ids []uint64) {
	for _, id := range ids {
		if r, ok := h.cfg.Storage.Lookup(id); ok && r.Growing {
			h.mu.Lock()
			h.ledger.growing[id] = struct{}{}
			h.mu.Unlock()
		}
	}
}

// addUnreported gives a progress of 0 to each growing copy that has none. The store knows of a copy that it
// does not list only from these reports, and that one may be the furthest. So may a lost one, which can be found.
//
// The store takes 0 for up to date. A copy that was lost before goneBefore, and is still missing, has
// stopped reading. It is given the time of its loss, which the other replicas can reach.
func (l *ledger) addUnreported(times map[uint64]int64, goneBefore time.Time) {
	for id := range l.growing {
		lostAt, lost := l.lost[id]
		_, loading := l.loading[id]
		_, unloading := l.unloading[id]
		_, unfinished := l.unfinished[id]
		if lost && lostAt.Before(goneBefore) {
			times[id] = max(times[id], lostAt.UnixMilli())
		} else if l.state(id) != "" || lost || unloading || unfinished {
			times[id] = max(times[id], 0)
		} else if !loading {
			delete(l.growing, id)
		}
	}
}

// hurryProgress has the next report sent now, even if it is empty.
func (h *Holder) hurryProgress() {
	select {
	case h.progressDue <- struct{}{}:
	default:
	}
}
