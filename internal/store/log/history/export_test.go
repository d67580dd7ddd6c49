package history

import "testing"

// Shrink sets how many segments a read holds before they go to disk, until the test ends.
func Shrink(t *testing.T, segments int) {
	run, block := runSegments, blockSegments
	t.Cleanup(func() { runSegments, blockSegments = run, block })
	runSegments, blockSegments = segments, max(2, segments*block/run)
}
