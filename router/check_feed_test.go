package router

import (
	"strings"
	"testing"
	"time"
)

func TestHoldsThatFollowEachOtherAreOneFault(t *testing.T) {
	// Each character is 100 ms, at whose end queries are held or the check fails.
	for _, c := range []struct{ held, failed string }{
		{"hhhhhhhhh.....hhhhhhhhh", "......................."},
		{"hhhhhhhhhhhh...........", ".........fffffff......."},
		{"h..h..h..h..h..........", ".........ffffffff......"},
	} {
		var holds spell
		var held time.Duration
		var failed strings.Builder
		now := time.Unix(1, 0)
		for _, state := range c.held {
			now, held = now.Add(100*time.Millisecond), held+100*time.Millisecond
			if state != 'h' {
				held = 0
			}
			mark := '.'
			if holds.check(now, held) != "" {
				mark = 'f'
			}
			failed.WriteRune(mark)
		}
		if failed.String() != c.failed {
			t.Errorf("%s: got %s, want %s", c.held, &failed, c.failed)
		}
	}
}
