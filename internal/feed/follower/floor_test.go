package follower

import (
	"testing"

	"github.com/tidemark/tidemark/internal/protocol/feedwire"
	"github.com/tidemark/tidemark/internal/protocol/logentry"
	"github.com/tidemark/tidemark/internal/store/feedserver/hub"
	"github.com/tidemark/tidemark/internal/store/log/history"
	"github.com/tidemark/tidemark/internal/testkit"
)

// A follower may be cut off or killed after any frame of a backlog, and before any answer.
func TestEveryFrameThatMovesTheFloorMovesItsMark(t *testing.T) {
	for name, c := range map[string]struct {
		tables []string
		stint  int
	}{
		"entries":     {nil, 3},
		"packed":      {nil, 10},
		"some tables": {[]string{"clicks"}, 10},
	} {
		t.Run(name, func(t *testing.T) {
			s, hello := newScript(t), feedwire.Hello{Tables: c.tables}
			s.tables = hello.Tables
			log := history.New(s.log.Position, s.log.Snapshot)
			h := hub.New(log)
			session := h.Join(s.now, hello, hub.Conn{Wake: func() {}, Close: func() {}})
			h.Receive(s.now, session, &feedwire.Subscribe{After: s.log.Position})
			var ancestry logentry.Ancestry
			for range 3 {
				var stint []logentry.Entry
				for range c.stint {
					stint = append(stint, s.log.Append(s.log.Put("clicks", "a")))
				}
				testkit.Check(log.Publish(stint, s.log.Snapshot))
				ancestry.Stints, ancestry.Through = append(ancestry.Stints, stint[0].Position()), s.log.Position.Version
				h.SetAncestry(s.now, ancestry)
				h.Advance()
				frame := h.Next(session)
				hub.NewSieve().Sift(frame, hello.Tables)
				s.Receive(s.now, 0, frame)
				if want := (feedwire.Floor{Position: s.log.Position, Mark: ancestry.Mark(ancestry.Through)}); s.floor != want {
					t.Fatalf("the floor is %+v, want %+v", s.floor, want)
				}
			}
		})
	}
}
