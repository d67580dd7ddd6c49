package history

import "testing"

// Shrink sets the size of a page, until the test ends.
func Shrink(t *testing.T, segments int) {
	old := pageSegments
	t.Cleanup(func() { pageSegments = old })
	pageSegments = segments
}
