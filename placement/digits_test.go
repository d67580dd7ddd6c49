package placement

import "testing"

// Packed origins are hashed, so the shortcut must never change them.
func TestTheShortcutPassesOverNoRunOfDigits(t *testing.T) {
	const edges = "/09:@AFG`afg\xff"
	var try func(text string)
	try = func(text string) {
		if _, n := digitRun(text); n > 0 && !mayStartRun(text) {
			t.Fatalf("%q starts with %d digits", text, n)
		}
		for i := 0; i < len(edges) && len(text) < 5; i++ {
			try(text + edges[i:i+1])
		}
	}
	try("")
}
