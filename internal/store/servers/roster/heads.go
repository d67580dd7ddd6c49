package roster

import (
	"time"

	"github.com/tidemark/tidemark/placement"
)

// heads dates the versions of the last grace period, by when one term's revisions met them. That is never earlier than their commits.
type heads []metHead

type metHead struct {
	version placement.Version
	at      time.Time
}

// meet takes the head, and returns one that has been committed for at least age, or 0 if the term is too young to know of any.
func (h *heads) meet(version placement.Version, age time.Duration) placement.Version {
	*h = append(*h, metHead{version, time.Now()})
	for len(*h) > 1 && time.Since((*h)[1].at) >= age {
		*h = (*h)[1:]
	}
	if oldest := (*h)[0]; time.Since(oldest.at) >= age {
		return oldest.version
	}
	return 0
}
