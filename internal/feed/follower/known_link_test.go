package follower

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/testkit"
)

// The members that are sending share the link equally. Each sends its whole frame, unless the follower hangs up.
func TestALargeChangeCrossesASlowLinkOnce(t *testing.T) {
	const alone = 10 * time.Second // What the frame takes with the link to itself.
	s := newScript(t)
	s.write()
	began, crossed, furthest := s.now, map[int]time.Duration{0: 0}, time.Duration(0)
	for furthest < alone && s.now.Sub(began) < 10*alone {
		source, hangups := s.source.member, s.hangups
		s.Tick(s.now.Add(TickEvery))
		if s.hangups > hangups {
			delete(crossed, source)
			s.Connected(s.now, source, fmt.Sprint("store-", source))
		}
		for i := range 3 {
			if _, sending := crossed[i]; sending {
				crossed[i] += TickEvery / time.Duration(len(crossed))
				furthest = max(furthest, crossed[i])
				s.Heard(s.now, i)
			} else if s.answer(i); i == s.source.member {
				crossed[i] = 0
			}
		}
	}
	took := s.now.Sub(began)
	if furthest < alone {
		t.Fatalf("the change has not crossed after %v", took)
	}
	t.Logf("it took %v, with %d hangups", took, s.hangups)
	testkit.KnownBug(t, "a follower on a slow link has several members send the same large change", took > alone*3/2)
}
