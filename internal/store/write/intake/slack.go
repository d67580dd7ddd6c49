package intake

import (
	"sync"

	"github.com/tidemark/tidemark/internal/protocol/logentry"
	"github.com/tidemark/tidemark/internal/store/upgrade"
	"github.com/tidemark/tidemark/placement"
)

// slackBytes crosses in 2 s any link that can keep up a session's own questions.
// It spares a lightly used store the wait for routers' reports.
const slackBytes = 4 << 10

// frameBytes is the most that a frame adds to its entries. One without its facts is charged for a frame
// of its own, so that the slack comes to no more on the wire for having more of them.
const frameBytes = 52

// withinSlack reports whether a router that has one version is sent only slackBytes to reach another.
func (in *Intake) withinSlack(has, version uint64) bool {
	entries, head, err := in.cfg.History.Since(has)
	if err != nil {
		return false // It needs a checkpoint.
	}
	// Its source may be a member of the last release, which sends the facts too.
	size := func(e *logentry.Entry) int { return len(e.Delta) }
	if upgrade.Has(head, upgrade.Format7) {
		size = in.sent.of
	}
	bytes := 0
	for i := 0; i < len(entries) && entries[i].Version <= version && bytes <= slackBytes; i++ {
		bytes += len(entries[i].Hash) + size(&entries[i])
	}
	return bytes <= slackBytes
}

// sentSizes remembers what recent deltas count toward the slack. Each is asked for hundreds of times.
type sentSizes struct {
	mu     sync.Mutex
	recent [256]sentSize // By version. More than that never fit in the slack.
}

type sentSize struct {
	at    logentry.Position
	bytes int
}

func (s *sentSizes) of(e *logentry.Entry) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	known := &s.recent[e.Version%uint64(len(s.recent))]
	if known.at != e.Position() {
		*known = sentSize{e.Position(), min(len(e.Delta), len(placement.WithoutFacts(e.Delta))+frameBytes)}
	}
	return known.bytes
}
