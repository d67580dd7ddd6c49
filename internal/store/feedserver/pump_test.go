package feedserver

import (
	"testing"
	"time"
)

func TestAMemberRestsLongerOnlyWhileItsReleasesAreSlowToGoOut(t *testing.T) {
	const subscribers, usual = 400, 400 * restPerSubscriber
	var p pacer
	now := time.Now()
	for _, c := range []struct{ sending, want time.Duration }{
		{2 * time.Millisecond, usual},
		{time.Minute, maxStretch * usual},
		{2 * time.Millisecond, usual},
	} {
		var rest time.Duration
		for range 20 {
			rest = p.released(now, 100, subscribers)
			p.sent(now.Add(c.sending))
			now = now.Add(max(rest, c.sending))
		}
		if rest != c.want {
			t.Errorf("with releases that take %v it rests %v, want %v", c.sending, rest, c.want)
		}
	}
}
