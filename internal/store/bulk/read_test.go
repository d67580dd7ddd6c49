package bulk

import (
	"bufio"
	"errors"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/testkit"
)

func TestOnlyALongLineAsksForRoom(t *testing.T) {
	short := strings.Repeat(strings.Repeat("a", 1000)+"\n", 1000)
	long := short + strings.Repeat(strings.Repeat("b", 5*shortLineBytes)+"\n", 2)
	for file, want := range map[string]int{short: 0, long: 1} {
		asked := 0
		got := testkit.Must(fingerprintOf(strings.NewReader(file), askingForRoom(func() error { asked++; return nil })))
		if plain := testkit.Must(fingerprintOf(strings.NewReader(file), bufio.ScanLines)); asked != want || got != plain {
			t.Errorf("asked %d times for fingerprint %x, want %d and %x", asked, got, want, plain)
		}
	}
	if _, err := fingerprintOf(strings.NewReader(long), askingForRoom(func() error { return errors.New("no room") })); err == nil {
		t.Error("a long line was read without room")
	}
}
