package feed

import (
	"net/http"

	"github.com/tidemark/tidemark/internal/build"
	"github.com/tidemark/tidemark/internal/protocol/feedwire"
)

// admits turns away a caller of another store, or of an earlier format. An earlier release's router
// then fetches from a member. Its restore would give its store settings that its routers misread.
func (f *Feed) admits(w http.ResponseWriter, r *http.Request) bool {
	if !feedwire.CheckIdentity(w, r, f.cfg.Identity) {
		return false
	}
	if feedwire.FormatOf(r.Header) < build.Format {
		http.Error(w, "the caller is of an earlier release, which might misread this placement", http.StatusConflict)
		return false
	}
	return true
}

// serveCheckpoint hands over the served placement.
func (f *Feed) serveCheckpoint(w http.ResponseWriter, r *http.Request) {
	if f.admits(w, r) {
		f.checkpoints.ServeHTTP(w, r)
	}
}

// serveSaved hands over the checkpoint on disk, which no store has vouched for since the
// follower started. After the store is lost, it may be the last copy of some changes.
func (f *Feed) serveSaved(w http.ResponseWriter, r *http.Request) {
	switch {
	case !f.admits(w, r):
	case f.cfg.Dir == "":
		http.NotFound(w, r)
	default:
		http.ServeFile(w, r, f.disk.path(checkpointFile))
	}
}
