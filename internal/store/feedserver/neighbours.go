package feedserver

import (
	"cmp"
	"hash/crc32"
	"net/http"
	"slices"

	"github.com/tidemark/tidemark/internal/netx/httpx"
	"github.com/tidemark/tidemark/internal/protocol/feedwire"
)

// neighboursEachWay bounds what comparing itself with others costs a router, however many there are.
const neighboursEachWay = 3

// StandsInFor reports whether the two answer the same queries, and so may be behind one load balancer.
func (f Follower) StandsInFor(other Follower) bool {
	return f.Kind == other.Kind && slices.Equal(f.Tables, other.Tables)
}

func (s *Server) serveNeighbours(w http.ResponseWriter, r *http.Request) {
	if !feedwire.CheckIdentity(w, r, s.cfg.Identity) {
		return
	}
	urls, known := neighbours(s.Followers(), r.URL.Query().Get(feedwire.NameParam))
	if !known {
		http.Error(w, "no such follower is connected", http.StatusNotFound)
		return
	}
	httpx.JSON(w, http.StatusOK, urls)
}

// neighbours returns the URLs of the followers nearest to one, on a ring of those that can stand in for it.
// The ring goes by a hash, since routers with like names tend to share a zone, and its faults.
func neighbours(ring []Follower, name string) (urls []string, known bool) {
	named := func(f Follower) bool { return f.Name == name }
	ring = slices.DeleteFunc(ring, func(f Follower) bool { return !f.Connected || f.URL == "" })
	at := slices.IndexFunc(ring, named)
	if at < 0 {
		return nil, false
	}
	self := ring[at]
	ring = slices.DeleteFunc(ring, func(f Follower) bool { return !f.StandsInFor(self) })
	place := func(f Follower) uint32 { return crc32.ChecksumIEEE([]byte(f.Name)) }
	slices.SortStableFunc(ring, func(a, b Follower) int { return cmp.Compare(place(a), place(b)) })
	at = slices.IndexFunc(ring, named)
	for step := 1; step < len(ring); step++ {
		if min(step, len(ring)-step) <= neighboursEachWay {
			urls = append(urls, ring[(at+step)%len(ring)].URL)
		}
	}
	return urls, true
}
