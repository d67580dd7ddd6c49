package peers

import (
	"net/http"

	"github.com/tidemark/tidemark/internal/netx/httpx"
)

// This file is needed only beside members of the last release. Those time nobody, so they are no
// witnesses. They take the lead from a silent leader themselves, if a majority miss it too.

// MissedPath is where [Peers.ServeMissed] belongs, under [Prefix].
const MissedPath = "/missed"

// ServeMissed lists the members that this one has not lately heard serving.
func (p *Peers) ServeMissed(w http.ResponseWriter, _ *http.Request) {
	var missed []string
	p.mu.Lock()
	for name, other := range p.others {
		if !other.serves() {
			missed = append(missed, name)
		}
	}
	p.mu.Unlock()
	httpx.JSON(w, http.StatusOK, missed)
}
