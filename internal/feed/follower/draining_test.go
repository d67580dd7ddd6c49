package follower

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/protocol/feedwire"
)

// On a slow link each source delivers too little to be kept, and goes on sending once it is left.
func TestASlowLinkKeepsOneSessionClearOfTheBacklog(t *testing.T) {
	s := newScript(t)
	var backlog []*feedwire.Entries
	for range 100 {
		backlog = append(backlog, s.write())
	}
	sent := map[int]int{} // By each member that has been asked for the backlog.
	s.pass(TickEvery, nil)
	for range 4 * time.Second / TickEvery {
		if _, asked := sent[s.source.member]; !asked {
			sent[s.source.member] = 0
		}
		s.Tick(s.now.Add(TickEvery))
		for i := range 3 {
			if n, asked := sent[i]; asked {
				s.Receive(s.now, i, backlog[n])
				sent[i]++
			} else {
				s.answer(i)
			}
		}
	}
	if len(sent) == 3 || s.hangups != 0 {
		t.Errorf("%d members send the backlog, after %d hangups", len(sent), s.hangups)
	}
}
