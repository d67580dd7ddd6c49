package hub

import (
	"maps"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/internal/feed/bootclock"
	"github.com/tidemark/tidemark/internal/protocol/feedwire"
)

// maxGone bounds the disconnected followers that are remembered.
const maxGone = 2048

// Follower is the last that was heard from a follower.
type Follower struct {
	feedwire.Hello
	feedwire.Ask
	Connected bool
	HeardAt   bootclock.Instant
}

func (h *Hub) describe(s *Session) Follower {
	return Follower{s.hello, s.report, !s.closed && h.connected(s), s.heardAt}
}

func (h *Hub) remember(s *Session) {
	if s.report.ID == 0 || s.hello.Transient || h.gone[s.hello.Name].HeardAt > s.heardAt {
		return
	}
	h.gone[s.hello.Name] = h.describe(s)
	if len(h.gone) > maxGone {
		oldest := slices.MinFunc(slices.Collect(maps.Values(h.gone)), func(a, b Follower) int { return int(a.HeardAt - b.HeardAt) })
		delete(h.gone, oldest.Name)
	}
}

// Followers lists followers by name, disconnected ones too.
func (h *Hub) Followers() []Follower {
	all := maps.Clone(h.gone)
	for _, s := range h.sessions {
		if known := all[s.hello.Name]; s.report.ID != 0 && (!known.Connected || known.HeardAt < s.heardAt) {
			all[s.hello.Name] = h.describe(s)
		}
	}
	return slices.SortedFunc(maps.Values(all), func(a, b Follower) int { return strings.Compare(a.Name, b.Name) })
}

// Lacking counts the connected followers that serve an older version than the
// one given, and has them report as soon as they no longer do.
func (h *Hub) Lacking(version uint64) (n int) {
	for _, s := range h.sessions {
		// One that has not reported yet may be serving anything.
		serving, at := s.report.Ready || s.report.ID == 0, s.report.Position.Version
		if !serving || s.hello.NoQueries || at >= version || !h.connected(s) {
			continue
		}
		n++
		h.askToReport(s, version)
	}
	return n
}

// askToReport has the follower report as soon as it serves a version, or an earlier one that is awaited too.
func (h *Hub) askToReport(s *Session, version uint64) {
	if s.keepsReporting && h.now.Sub(s.notifiedAt) < feedwire.ReportFor/2 {
		return
	}
	if s.notify <= s.report.Position.Version || version < s.notify {
		s.notify = version
		s.notified = false
		s.conn.Wake()
	}
}

// Load returns the numbers of sessions, of subscribers among them, and of
// followers that wait for a checkpoint.
func (h *Hub) Load() (sessions, subscribers, waiting int) {
	for _, s := range h.sessions {
		if s.subscribed {
			subscribers++
		}
	}
	return len(h.sessions), subscribers, len(h.wanting)
}
