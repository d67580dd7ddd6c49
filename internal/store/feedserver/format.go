package feedserver

import (
	"net/http"

	"github.com/tidemark/tidemark/internal/protocol/feedwire"
	"github.com/tidemark/tidemark/internal/store/upgrade"
)

// checkFormat turns away a follower whose build is too old for the store, and tells it why. Without a
// session it can prove nothing fresh, so it refuses queries after a start, and otherwise goes stale.
func (s *Server) checkFormat(w http.ResponseWriter, r *http.Request) bool {
	_, head := s.cfg.Source.Head()
	err := upgrade.Admit(head, feedwire.FormatOf(r.Header))
	if err != nil {
		s.warnTooOld.Do(func() { s.cfg.Logger.Warn("turned away a follower of an earlier release", "from", r.RemoteAddr) })
		http.Error(w, err.Error(), http.StatusConflict)
	}
	return err == nil
}
