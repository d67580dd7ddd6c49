package follower

import (
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/feed/feedtest"
	"github.com/tidemark/tidemark/internal/protocol/logentry"
)

func TestAFollowerThatStartsHoldsNoWriterForTheBacklogThatItKnowsOf(t *testing.T) {
	for name, then := range map[string]string{"it catches up": "entries a 1 3", "it is slower than the log": "wait 500ms abc"} {
		s := &stage{versions: []feedtest.Log{{}, feedtest.NewLog("test")}, entries: make([]logentry.Entry, 2)}
		do := func(commands ...string) {
			for _, command := range commands {
				words := strings.Fields(command)
				s.run(words[0], words[1:])
			}
		}
		// It learns of the backlog from its source, and another member's earlier answer then proves it recent.
		do("start", "disk 1", "write orders orders", "unproved a", "head b 1", "wait 100ms")
		if s.lastAsk.Joining || s.view.Snapshot != nil {
			t.Fatalf("%s: it is joining or serving, and lacks two versions", name)
		}
		if do(then); !s.lastAsk.Joining || s.view.Snapshot != nil {
			t.Fatalf("%s: it is not joining, or serves with no proof from after that", name)
		}
		if do("entries a 1 3", "head abc"); s.view.Position.Version != 3 || s.view.Snapshot == nil {
			t.Errorf("%s: %s", name, s.describe())
		}
	}
}
