package holdings

import (
	"fmt"
	"testing"
)

func TestAStampFollowsAllThatTheLastReleaseReads(t *testing.T) {
	for _, m := range []Message{
		{Kind: Beat}, {Kind: Beat, Usage: Usage{Workers: 3}}, {Kind: Echo, Version: 4}, {Kind: Unload, IDs: []uint64{1}},
		{Kind: Ask, Segments: []Segment{{ID: 1}}}, {Kind: Ask, Segments: []Segment{{ID: 1, Growing: true}}},
	} {
		m.Stamp = 7
		frame := m.append(nil)
		for want, body := range map[Stamp][]byte{7: frame, 0: frame[:len(frame)-1]} {
			m.Stamp = want
			if got, err := decode(body); err != nil || fmt.Sprint(got) != fmt.Sprint(m) {
				t.Errorf("read %+v and %v, want %+v", got, err, m)
			}
		}
	}
}
