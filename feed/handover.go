package feed

import (
	"fmt"
	"net/http"
	"strconv"

	"github.com/tidemark/tidemark/internal/protocol/edition"
	"github.com/tidemark/tidemark/internal/protocol/feedwire"
)

// serveCheckpoint hands the served placement to a caller that reads it rightly. An earlier
// release's restore would otherwise give its store settings that its routers misread.
func (f *Feed) serveCheckpoint(w http.ResponseWriter, r *http.Request) {
	if !feedwire.CheckIdentity(w, r, f.cfg.Identity) {
		return
	}
	stated, _ := strconv.ParseUint(r.Header.Get(feedwire.EditionHeader), 10, 64)
	reads := max(edition.Edition(stated), edition.First) // One that does not say may be of any.
	if s := f.published().Snapshot; s != nil && reads < edition.Current {
		if need := edition.OfSnapshot(s, r.URL.Query()[feedwire.TableParam]); need.Edition > reads {
			http.Error(w, fmt.Sprintf("an earlier release might misread %s", need.What), http.StatusConflict)
			return
		}
	}
	f.checkpoints.ServeHTTP(w, r)
}

// serveSaved hands over the checkpoint on disk, which no store has vouched for since the
// follower started. After the store is lost, it may be the last copy of some changes.
func (f *Feed) serveSaved(w http.ResponseWriter, r *http.Request) {
	switch {
	case !feedwire.CheckIdentity(w, r, f.cfg.Identity):
	case f.cfg.Dir == "":
		http.NotFound(w, r)
	default:
		http.ServeFile(w, r, f.disk.path(checkpointFile))
	}
}
