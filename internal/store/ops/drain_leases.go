package ops

import (
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/store/log/history"
	"github.com/tidemark/tidemark/internal/store/servers/copies"
	"github.com/tidemark/tidemark/internal/store/servers/ledger"
	"github.com/tidemark/tidemark/placement"
)

// leasedListing is where a leased version has a segment online, and the head does not.
type leasedListing struct {
	history.Ref
	version placement.Version
	online  []placement.ServerID
}

// RecallLeased tells a drain what leased versions read from its server. It reads the log, so it runs ahead of the sequencer's queue.
func (c *Change) RecallLeased(h *history.History) error {
	drain, drains := c.ops[0].(*drainOp)
	_, head := h.Head()
	leases := ledger.LeasesOf(head)
	if !drains || len(leases) == 0 {
		return nil
	}
	server, _ := head.ServerByName(drain.name)
	entries, _ := h.All() // A version from before these is gone.
	seen := map[string]int{}
	oldest := leases.Oldest()
	for _, e := range entries {
		if e.Version <= oldest {
			continue
		}
		step, err := history.Scan(e)
		if err != nil {
			return err
		}
		for ref, old := range step.Touched() {
			if old == nil || old.Growing || !slices.Contains(old.Online, server.ID) {
				continue
			}
			// The latest example of each set of servers in a table is enough.
			set := fmt.Sprint(old.Online, ref.Table)
			if _, met := seen[set]; !met {
				seen[set], c.leased = len(c.leased), append(c.leased, leasedListing{})
			}
			c.leased[seen[set]] = leasedListing{ref, e.Version - 1, slices.Clone(old.Online)}
		}
	}
	return nil
}

// checkLeased refuses a drain that would leave a leased version without a segment. A later replica cannot stand in, since that version does not list it.
func (d *Draft) checkLeased(server placement.Server) error {
	leases, fleet := ledger.LeasesOf(d.head), copies.FleetOf(d.head)
	after := fleet.Drained(server.ID)
	for _, l := range d.change.leased {
		stranded := !after.AnyUsable(l.online) || fleet.Bars(after, d.head.Table(l.Table).Settings(), l.online, l.online)
		if leases.Serve(l.version, l.Table) && server.State() != placement.Down && stranded {
			return fmt.Errorf("server %q has the last usable replica of segment %q in table %q as of version %d, which is under a lease; try again once that has ended",
				server.Name, l.Name, l.Table, l.version)
		}
	}
	return nil
}
