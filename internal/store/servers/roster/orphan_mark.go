package roster

import (
	"maps"
	"time"

	"github.com/tidemark/tidemark/internal/protocol/holdings"
	"github.com/tidemark/tidemark/internal/store/servers/copies"
	"github.com/tidemark/tidemark/placement"
)

// Only a server knows its orphans, and it may be stopped when it is drained or retired. So its
// record says whether it has any:
//
//	     a restore            it is compared with its listing
//	any ───────────▶ unknown ────────────────────────────────▶ some, or none
//
// A server that has lost its own record of them never calls its count whole, so the label stays until an operator releases them.

// earlierSettles is how long after its comparison a server of an earlier release has surely counted its orphans in a beat.
const earlierSettles = 3 * holdings.BeatEvery

// openTerm returns the first delta of a term. It doubts each record that is of an earlier epoch.
// That need not be the epoch's first term, which an earlier release may have led.
func openTerm(head *placement.Snapshot, epoch uint64) *placement.Delta {
	delta := new(placement.Delta)
	for s := range head.Servers() {
		if is := copies.InEpoch(s, epoch); !maps.Equal(is.Attrs, s.Attrs) {
			delta.Servers = append(delta.Servers, is)
		}
	}
	return delta
}

// noteBeat keeps what a beat says. The term comes last, so that whoever sees it sees its count too.
func (l *link) noteBeat(m holdings.Message) {
	l.orphans.Store(m.Orphans)
	l.digest.Store(m.Digest.Sum)
	l.usage.Store(new(m.Usage))
	l.verifiedIn.Store(m.Term)
}

// orphansNow returns what a server's record should say, given what it says now.
func (ses *session) orphansNow(was copies.Orphans) copies.Orphans {
	// A server learns which copies are orphans only as it is told that it is verified.
	counted := ses.link.verifiedIn.Load() == ses.term ||
		!ses.link.peer.Accounts && ses.verified && time.Since(ses.verifiedAt) > earlierSettles
	switch {
	case !counted && was == copies.UnknownOrphans:
		return was
	case ses.link.orphans.Load() > 0 || len(ses.orphans.byID) > 0: // Those that a change has ordered are not in the count.
		return copies.SomeOrphans
	case counted:
		return copies.NoOrphans
	}
	return was
}

// reviewOrphanMark has a server's record amended if it is wrong about its orphans.
func (l *lead) reviewOrphanMark(s *server) {
	if was := copies.OrphansOf(s.record); s.listed && s.session != nil && s.session.orphansNow(was) != was {
		l.review(s)
	}
}
