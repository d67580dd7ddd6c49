package client

import (
	"slices"
	"strings"
)

// LeaderHeader gives the leader's URL, in the acknowledgement of a change that another member passed on.
// A writer that sends its next changes there saves a round trip.
const LeaderHeader = "Tidemark-Leader"

// seekLeader follows a reply that came in a turn. Later calls go to the leader that it names, if that is one of the URLs.
//
// Members may reach a leader that this client cannot. So it goes to the same one again only after a reply from it.
func (s *Store) seekLeader(turn uint32, leader string) {
	members := uint32(len(s.URLs))
	place := turn % members
	s.sought.CompareAndSwap(place+1, 0) // Places count from 1 there.
	at := slices.IndexFunc(s.URLs, func(url string) bool { return strings.TrimSuffix(url, "/") == leader })
	if at < 0 {
		return
	}
	if to := uint32(at); s.sought.Swap(to+1) != to+1 {
		s.current.CompareAndSwap(turn, turn+(to+members-place)%members)
	}
}
