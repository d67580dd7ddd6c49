package feed

import (
	"encoding/json"
	"net/http"

	"github.com/tidemark/tidemark/internal/protocol/feedwire"
)

// serveStatus tells a restore how far this follower is. The program around the feed may have no status of its own.
func (f *Feed) serveStatus(w http.ResponseWriter, r *http.Request) {
	if !feedwire.CheckIdentity(w, r, f.cfg.Identity) {
		return
	}
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(struct { // It fails only if the caller has gone.
		Name     string `json:"name"`
		Identity string `json:"identity"`
		Feed     Stats  `json:"feed"`
	}{f.cfg.Name, f.cfg.Identity, f.Stats()})
}
