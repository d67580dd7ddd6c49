package sidecar

// Two clusters may reach one engine under one server's name, and early releases gave both the same ids. So a stray
// is replaced only if something shows that it is this store's. Any other may be the other cluster's last copy.

import "github.com/tidemark/tidemark/client"

// avoidForeign reports whether nothing shows that the stray with r's id is this store's, and if so leaves it alone.
func (s *storage) avoidForeign(r client.SegmentInfo) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	_, wasOnline := s.recognized[r.ID]
	ours := !isAmbiguous(r.ID) || wasOnline || s.isRecorded(r.ID) || s.unloads[r.ID] != nil || s.hasSpare(r)
	return !ours && s.leaveAlone(r.ID)
}

// leaveAlone gives id an alias, so that what the engine has under id itself is never read or unloaded.
// It returns false if id has one already: no other store makes that alias, so the copy under it is ours.
func (s *storage) leaveAlone(id uint64) bool {
	if s.engine.aliases.get(id) != 0 {
		return false
	}
	s.engine.aliases.renew(id, s.identity)
	return true
}
