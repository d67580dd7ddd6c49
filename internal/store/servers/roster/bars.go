package roster

import (
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/protocol/holdings"
	"github.com/tidemark/tidemark/internal/store/servers/ledger"
	"github.com/tidemark/tidemark/placement"
)

// bar is how far along a copy was at some moment, by a report that was recent then.
type bar struct {
	progress int64
	at       holdings.Stamp
}

// trail has the recent bars of a growing copy that asks to unload. They are also noted
// between requests, since one that renews a leave may come at any time.
type trail struct {
	bars         []bar
	growing      bool // By its server's word.
	asked, noted holdings.Stamp
}

// trailLife is how long an unload may wait, and still find its trail.
const trailLife = 2 * time.Minute

// barLife lets a bar last until the next asking, and no longer. Servers ask at the first beat after a quarter of the grace period.
func (r *Roster) barLife() time.Duration { return r.cfg.Grace/4 + 2*holdings.BeatEvery + progressLife }

// isPassed reports whether copies with some reach can stand in for a growing one on this server.
// It goes on growing, and they report at different moments, so a replica that keeps
// pace might never be seen level with it. It is enough to reach where it lately was.
func (r *Roster) isPassed(s *server, replica *holdings.Segment, reach ledger.Reach) bool {
	if s.unheard() {
		return false
	}
	ses := s.session
	if ses.bars == nil {
		ses.bars = map[placement.SegmentID]*trail{}
	}
	t := ses.bars[replica.ID]
	if t == nil {
		t = &trail{growing: replica.Growing}
		ses.bars[replica.ID] = t
	}
	t.asked = ses.link.Now()
	t.note(s, replica.ID, r.barLife(), r.Date())
	return slices.ContainsFunc(t.bars, func(b bar) bool { return reach >= b.progress })
}

// note adds where a copy may be now, and forgets the bars that are older than life.
func (t *trail) note(s *server, id placement.SegmentID, life time.Duration, date time.Time) {
	now := s.session.link.Now()
	t.noted = now
	latest := bar{s.progress[id], now} // Dated by a slow engine's report, it would lapse before the next one came.
	if grows := t.growing || latest.progress > 0; grows && (latest.progress == 0 || !s.heardWithin(life)) {
		latest.progress = date.UnixMilli() // It may be up to date, with an engine that has yet to say so.
	}
	t.bars = append(slices.DeleteFunc(t.bars, func(b bar) bool { return now.Sub(b.at) > life }), latest)
}

// extendTrails takes one tick.
func (ses *session) extendTrails(life time.Duration, date time.Time) {
	if ses == nil || len(ses.bars) == 0 {
		return
	}
	now := ses.link.Now()
	for id, t := range ses.bars {
		_, reported := ses.server.progress[id]
		if idle := now.Sub(t.asked); idle > life+trailLife || idle > life && !reported {
			delete(ses.bars, id)
		} else if reported && now.Sub(t.noted) >= progressLife {
			t.note(ses.server, id, life, date)
		}
	}
}
