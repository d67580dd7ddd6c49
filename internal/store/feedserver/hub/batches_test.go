package hub_test

import (
	"fmt"
	"testing"

	"github.com/tidemark/tidemark/internal/feed/feedtest"
	"github.com/tidemark/tidemark/internal/protocol/feedwire"
	"github.com/tidemark/tidemark/internal/protocol/logentry"
	"github.com/tidemark/tidemark/internal/store/feedserver/hub"
	"github.com/tidemark/tidemark/internal/store/log/history"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestACrowdThatIsBehindHasEachEntryPackedOnce(t *testing.T) {
	const releases, each = 20, 100
	log := feedtest.NewLog("test")
	source := history.New(log.Position, log.Snapshot)
	h := hub.New(source)
	var cursors []logentry.Position
	for i := range releases * each {
		if i%7 == 0 {
			cursors = append(cursors, log.Position)
		}
		entry := log.Append(log.Put("orders", fmt.Sprintf("orders__%d__%d__20270105T1200Z", i%32, i)))
		testkit.Check(source.Publish([]logentry.Entry{entry}, log.Snapshot))
		if i%each == each-1 {
			h.Advance()
		}
	}

	packed, packedBytes := map[*feedwire.Excerpt]bool{}, 0
	for _, at := range cursors {
		s := h.Join(1, feedwire.Hello{}, hub.Conn{Wake: func() {}})
		h.Receive(1, s, &feedwire.Subscribe{After: at})
		for msg := h.Next(s); msg != nil; msg = h.Next(s) {
			switch msg := msg.(type) {
			case *feedwire.Entries:
				if !msg.List[0].Follows(at) || len(msg.List) >= each {
					t.Fatalf("after %d: %d plain entries from %d", at.Version, len(msg.List), msg.List[0].Version)
				}
				at = msg.List[len(msg.List)-1].Position()
			case *feedwire.Excerpt:
				if msg.After != at {
					t.Fatalf("after %d: an excerpt after %d", at.Version, msg.After.Version)
				}
				at = msg.Through
				if !packed[msg] {
					packed[msg] = true
					packedBytes += len(feedwire.Encode(msg))
				}
			}
		}
		if at != log.Position {
			t.Fatalf("a follower was left at version %d", at.Version)
		}
	}
	all, _ := source.All()
	if plain := (&feedwire.Entries{List: all}).Size(); len(packed) != releases || packedBytes > plain/3 {
		t.Errorf("%d releases were packed %d times, from %d bytes to %d", releases, len(packed), plain, packedBytes)
	}
}
