package placement

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"testing"
)

// A digest is a sum, so only the checks between chunks can see that two have changed places.
func TestChunksOutOfOrderAreRefusedOnAnyNumberOfCores(t *testing.T) {
	whole := tableOf(20_000, func(i int) Segment {
		s := pinotSegment(i)
		s.Content = fmt.Sprint("content ", i*i)
		return s
	})
	chunks := [][]byte{[]byte(checkpointMagic)}
	for rest := checkpointOf(whole)[len(checkpointMagic):]; len(rest) > 0; {
		size := lengthBytes + int(le.Uint32(rest)) + crc32.Size
		chunks, rest = append(chunks, rest[:size]), rest[size:]
	}
	for _, cores := range []int{1, 4} {
		s, err := ReadOn(cores, bytes.NewReader(slices.Concat(chunks...)), nil)
		if err != nil || s.Digest() != whole.Digest() || s.Verify() != nil {
			t.Fatalf("on %d cores, the sound checkpoint did not load whole: %v", cores, err)
		}
		for _, kind := range []byte{chunkLeaves, chunkPages} {
			swapped := slices.Clone(chunks)
			i := 1 + slices.IndexFunc(swapped[1:], func(c []byte) bool { return c[lengthBytes] == kind })
			if swapped[i+1][lengthBytes] != kind {
				t.Fatalf("there is only one chunk of kind %d", kind)
			}
			swapped[i], swapped[i+1] = swapped[i+1], swapped[i]
			if _, err := ReadOn(cores, bytes.NewReader(slices.Concat(swapped...)), nil); !errors.Is(err, ErrEncoding) {
				t.Errorf("on %d cores, swapped chunks of kind %d gave %v", cores, kind, err)
			}
		}
	}
}
