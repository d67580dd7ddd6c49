package dataserver

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/protocol/datawire"
	"github.com/tidemark/tidemark/internal/query/loop"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestAnExportsResultWaitsForAsLongAsItsRouterIsConnected(t *testing.T) {
	h := &Handler{loop: new(loop.Loop)}
	h.lot.byKey = map[uint64]*parkedResult{}
	s, call, reply := &session{handler: h}, new(Call), new(datawire.Reply)
	call.Result.file = testkit.Must((&spool{dir: t.TempDir()}).create())
	s.park(call, reply)
	defer s.unpark(call.tag)
	isKeptAfter := func(wait time.Duration) bool {
		s.spoke = true // So the session needs no socket for a beat.
		s.beat(h.loop.Now().Add(wait))
		return len(s.parked) == 1
	}
	if !isKeptAfter(time.Minute) {
		t.Fatal("the result did not last a minute")
	}
	testkit.KnownBug(t, "a result that waits 5 minutes for an export's slow client is thrown away", !isKeptAfter(6*time.Minute))
}
