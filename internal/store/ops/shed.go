package ops

import (
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/store/log/history"
	"github.com/tidemark/tidemark/placement"
)

// Every change waits while one version is made, and a retirement rewrites each of its server's segments.
// So the sequencer first sheds the bulk of them: it unlists them in small versions, as a move would.
// Each is then a leaving copy, which the retirement judges as it would have judged the replica.

// The retirement spends as long on a copy that the ledger names as on a replica. So a version sheds only what the
// ledger records as ranges: over namedOfOne segments of one table, or equal shares of several that come to over namedOfAll.
const (
	namedOfOne = 512
	namedOfAll = 4 * namedOfOne
	// mostOfOne is the most that a version of one table sheds.
	mostOfOne = 2 * namedOfOne
	// leastShare is the fewest segments that are worth a range.
	leastShare = 8
)

// shedOp takes a stopped server off some segments. No writer can send it.
type shedOp struct {
	server   placement.Server
	segments []history.Ref
}

func (*shedOp) kind() string { return "retire_server" }

func (o *shedOp) touch(yield func(history.Ref)) {
	for _, ref := range o.segments {
		yield(ref)
	}
}

func (o *shedOp) apply(d *Draft) error {
	server, err := d.stoppedServer(o.server.Name)
	if err != nil {
		return err
	}
	if server.ID != o.server.ID {
		return fmt.Errorf("server %q has been retired, and another has its name", server.Name)
	}
	d.parting = append(d.parting, server.ID)
	// A name may stand for a growing segment by now, which only the retirement waits for.
	o.touch(func(ref history.Ref) { d.slot(ref) })
	d.slots = slices.DeleteFunc(d.slots, func(s *slot) bool { return s.now.Growing })
	return d.unlistAll(server)
}

// Sheds returns the changes to commit before c, if all that it does is retire a stopped server with many replicas.
// An external server has none: a revert can bring that back whole, from the one version.
func (c *Change) Sheds(head *placement.Snapshot) (sheds []*Change) {
	if len(c.ops) != 1 {
		return nil
	}
	retire, retires := c.ops[0].(*retireOp)
	if !retires {
		return nil
	}
	server, known := head.ServerByName(retire.name)
	if !known || server.External || server.Alive {
		return nil
	}
	var tables [][]history.Ref
	for t := range head.Tables() {
		if t.Len() >= leastShare {
			tables = append(tables, listing(t, server.ID))
		}
	}
	for {
		slices.SortStableFunc(tables, func(a, b []history.Ref) int { return len(b) - len(a) })
		count, share := nextShares(tables)
		if count == 0 {
			return sheds
		}
		o := &shedOp{server: server}
		for i, refs := range tables[:count] {
			o.segments = append(o.segments, refs[:share]...)
			tables[i] = refs[share:]
		}
		sheds = append(sheds, &Change{Force: c.Force, Evidence: c.Evidence, ops: []op{o}})
	}
}

// nextShares says from how many of the tables, which have the longest first, the next version sheds how many segments each.
func nextShares(tables [][]history.Ref) (count, share int) {
	if len(tables) > 0 && len(tables[0]) > namedOfOne {
		return 1, min(len(tables[0]), mostOfOne)
	}
	for i, refs := range tables {
		count, share = i+1, namedOfAll/(i+1)+1
		if leastShare <= share && share <= len(refs) {
			return count, share
		}
	}
	return 0, 0
}

// listing returns the segments that list a server. Unlike [Where], it builds none of them.
func listing(t *placement.Table, server placement.ServerID) (refs []history.Ref) {
	t.Scan(placement.Filter{}, new(placement.Batch), func(b *placement.Batch) bool {
		for _, g := range b.Groups {
			if slices.Contains(b.Online(g), server) || slices.Contains(b.Offline(g), server) {
				for i := g.From; i < g.To; i++ {
					refs = append(refs, history.Ref{Table: t.Name(), Name: b.Name(int(i))})
				}
			}
		}
		return true
	})
	return refs
}

// Rehearse returns the refusal that c would get on head, if every load were confirmed. It must add no segment.
func (c *Change) Rehearse(head *placement.Snapshot) error {
	d, err := c.Evaluate(head, 0)
	if err == nil {
		_, err = d.Delta(func(placement.ServerID, placement.SegmentID) bool { return true })
	}
	return err
}
