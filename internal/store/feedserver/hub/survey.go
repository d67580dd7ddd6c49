package hub

import "github.com/tidemark/tidemark/internal/protocol/feedwire"

// A survey finds the highest version that has been acknowledged. It renews the
// lease of a follower that lacks only changes whose writers are waiting too.

// StartSurvey reports whether a survey is needed. If so the caller begins one, after
// this call, and passes the result to SurveyDone. Only one runs at a time.
func (h *Hub) StartSurvey() bool {
	if h.surveying {
		return false
	}
	for _, s := range h.sessions {
		s.surveyed, s.unsure = s.unsure, 0
		h.surveying = h.surveying || s.surveyed != 0
	}
	return h.surveying
}

// SurveyDone answers the questions that arrived before the survey began.
func (h *Hub) SurveyDone(highest uint64, err error) {
	h.surveying = false
	if err != nil || !h.loaded {
		return
	}
	for _, s := range h.sessions {
		if s.surveyed == 0 {
			continue
		}
		// A version alone says nothing to a follower of another history.
		if _, err := h.source.After(s.report.Position, 1); err == nil {
			s.acknowledged = &feedwire.Acknowledged{Ask: s.surveyed, Highest: highest}
			s.conn.Wake()
		}
	}
}
