package sidecar

// The store names the replicas that it has listed online here, and that the holder no longer knows. That is the fact
// which a lost folder had: this engine was seen to load this id for this segment. So a listed copy counts as after a restart.

import (
	"slices"

	"github.com/tidemark/tidemark/client"
)

// Recognize takes those replicas from the holder, ahead of their orders.
func (s *storage) Recognize(replicas []client.SegmentInfo) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, r := range replicas {
		if !s.isRecorded(r.ID) {
			s.recognized[r.ID] = r
		}
	}
}

// Recognizes tells the holder that a load of r would fetch nothing.
func (s *storage) Recognizes(r client.SegmentInfo) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.recognizes(r)
}

func (s *storage) recognizes(r client.SegmentInfo) bool {
	// A store that has been rewound since may order other data under the same id.
	return !isAmbiguous(r.ID) && sameSegment(s.recognized[r.ID], r) && s.wasListed(r.ID) && s.unloads[r.ID] == nil && !s.hasSpare(r)
}

// takeRecognized counts the recognized copies among replicas as loaded, and returns the other replicas.
func (s *storage) takeRecognized(replicas []client.SegmentInfo) []client.SegmentInfo {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(replicas), func(r client.SegmentInfo) bool {
		whole := s.recognizes(r)
		if whole {
			s.loaded[r.ID] = r
		} else if !isAmbiguous(r.ID) { // An ambiguous one never counts as loaded, and stays to show whose the stray is.
			delete(s.recognized, r.ID) // What is listed after this load may be a part of it.
		}
		return whole
	})
}
