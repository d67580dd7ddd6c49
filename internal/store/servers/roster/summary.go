package roster

import (
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/tidemark/tidemark/internal/protocol/holdings"
	"github.com/tidemark/tidemark/placement"
)

// sendAdopted sends a session's adoptions, with a summary of the head.
func (r *Roster) sendAdopted(ses *session, allowance *rate.Limiter) {
	m := holdings.Message{Kind: holdings.Adopt, IDs: ses.adopted, Version: r.snapshot.Version()}
	// The store goes on after a server has left, and may drop anything then.
	if r.listingsAreShown() && !ses.leaving {
		m.Digest = r.listingOf(ses.server).digest
	}
	if summary := (holdings.Summary{Version: m.Version, Shown: m.Digest}); len(m.IDs) > 0 || summary != ses.summary {
		ses.summary = summary
		ses.link.sendUnhurried(allowance, m)
	}
	ses.adopted = nil
	ses.summarisedAt = time.Now()
}

// listingsAreShown reports whether the listings count nothing that is only staged, or has yet to be swept.
func (r *Roster) listingsAreShown() bool {
	if r.lead.stages == nil {
		r.lead.stages = new(len(slices.Collect(r.snapshot.StagedTables())) > 0)
	}
	return !*r.lead.stages && len(r.sweeps) == 0
}

// noteStaging follows a delta's tables.
func (r *Roster) noteStaging(d *placement.Delta) {
	if r.lead != nil && slices.ContainsFunc(d.Tables, func(t placement.TableDelta) bool { return placement.IsStaged(t.Name) }) {
		r.lead.stages = new(true)
	}
}

// renewSummaries tells servers of the versions that had no orders for them.
func (r *Roster) renewSummaries() {
	r.lead.stages = nil
	for _, s := range r.servers {
		if ses := s.session; ses != nil && ses.verified && time.Since(ses.summarisedAt) >= holdings.BeatEvery {
			r.sendAdopted(ses, r.lead.routine)
		}
	}
}
