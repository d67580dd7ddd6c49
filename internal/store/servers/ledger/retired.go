package ledger

import (
	"github.com/tidemark/tidemark/internal/store/servers/copies"
	"github.com/tidemark/tidemark/placement"
)

const retiredPrefix = Prefix + "retired/"

// retirement is all that stays on record of a retired server. Its name may register again while its volume
// is away, and so pass for empty. Any segment may be the successor of a copy that returns on that volume.
type retirement struct {
	Last   placement.SegmentID `json:"last"`    // None of its copies has a higher id.
	ReadTo Reach               `json:"read_to"` // None owes a later row.
}

func retirementOf(s *placement.Snapshot, server placement.ServerID) retirement {
	record, _ := s.Server(server)
	return decode[retirement](s.Fact(retiredPrefix + record.Name))
}

// retire returns the record of a server that d retires, unless it can have no copy.
func retire(head *placement.Snapshot, d *placement.Delta, server placement.ServerID, now Reach) []placement.Fact {
	record, known := head.Server(server)
	if !known || record.External {
		return nil
	}
	last := retirementOf(head, server).Last
	for e := range On(head, server) {
		last = max(last, e.LastID())
	}
	for _, value := range estates(head, heirsKeys(server)) {
		last = max(last, decode[heirs](value).Last)
	}
	for i := range d.Tables {
		for s := range d.Tables[i].Overwritten(head.Table(d.Tables[i].Name)) {
			if copies.Of(&s).Lists(server) {
				last = max(last, s.ID)
			}
		}
	}
	if last == 0 {
		return nil
	}
	return []placement.Fact{{Key: retiredPrefix + record.Name, Value: encode(retirement{last, now})}}
}

// MayPredate reports whether any of some copies that a server keeps unlisted may be from before its name was retired,
// or from before an upgrade whose roll call is due.
func MayPredate(s *placement.Snapshot, server placement.ServerID, unlisted []placement.SegmentID) bool {
	last, scales := retirementOf(s, server).Last, NewScales(s, nil)
	upgraded := RollCallOf(s) == SinceUpgrade
	for _, id := range unlisted {
		if (upgraded || id <= last) && !scales.Names(server, id) {
			return true
		}
	}
	return false
}
