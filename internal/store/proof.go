package store

import "time"

// provenAt is when this member last knew that it would have heard a data server:
// it had a quorum, and its port could be reached.
func (n *node) provenAt() time.Time {
	if n.peers.Unreached() {
		return time.Time{}
	}
	return n.feed.ProvenAt()
}
