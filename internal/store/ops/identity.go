package ops

import (
	"github.com/tidemark/tidemark/internal/protocol/holdings"
	"github.com/tidemark/tidemark/placement"
)

// Identity stands for one segment's data. Routers and servers go by the id
// alone, so this file's job is that equal ids always mean equal data.
type Identity struct {
	ID placement.SegmentID
	// DataDigest is what the first replicas to report had loaded, or 0.
	DataDigest uint64
}

// IdentityOf returns the identity of s, for [Line.Was].
func IdentityOf(s *placement.Segment) *Identity { return &Identity{s.ID, s.DataDigest} }

// LineOf returns the line that puts s back as it was, on the given servers. It
// has the id that it had, so any copy that a server still holds is used again.
func LineOf(table string, s *placement.Segment, replicas, offline []string) Line {
	return Line{
		Table: table, Name: s.Name, Start: s.Start, End: s.End, Partition: s.Partition, Rows: s.Rows, Bytes: s.Bytes,
		Growing: s.Growing, Content: s.Content, URI: s.URI, Replicas: replicas, Offline: offline, Was: IdentityOf(s),
	}
}

// SameData reports whether l describes the data that old, a segment of the same
// name, stands for. In doubt it does not: that costs a load, where the opposite
// mistake gives a wrong answer.
func (l *Line) SameData(old *placement.Segment) bool {
	switch {
	case l.Was != nil:
		return l.Was.ID == old.ID
	case l.Growing != old.Growing || l.Content != old.Content:
		return false
	case l.Rows != old.Rows && !l.Growing: // A growing segment's are only an estimate.
		return false
	case l.Growing && l.URI != old.URI && l.URI != "" && old.URI != "": // It says which rows the segment has.
		return false
	case l.Content != "":
		return true
	}
	// Nothing names the data, so any other fact about it is a sign of other
	// data. Filling in what was open is not, but a missing URI may be one that a restore lost.
	return keeps(old.Start, l.Start, placement.NoStart) && keeps(old.End, l.End, placement.NoEnd) &&
		keeps(old.Partition, l.Partition, placement.NoPartition) && old.URI == l.URI
}

func keeps[T comparable](old, now, open T) bool { return old == now || old == open }

// identify decides which data next, made from l for slot s, stands for.
func (d *Draft) identify(s *slot, l *Line, next *placement.Segment, fresh placement.SegmentID) Identity {
	named := l.Content != "" || l.Was != nil
	switch {
	case s.exists && l.SameData(&s.now):
		return *IdentityOf(&s.now)
	case s.existed && named && l.SameData(&s.before):
		// Dropped earlier in this change, and added again. With no content that
		// is how a writer says that the data is new.
		return *IdentityOf(&s.before)
	case l.Was != nil:
		return *l.Was
	}
	// For the same reason, a name that was in use takes a spare copy only by content.
	inUse := s.exists || s.existed || s.table.dropped
	if d.change.Spares != nil && (named || !inUse) {
		if id, ok := d.change.Spares(l.Table, next); ok {
			return Identity{ID: id}
		}
	}
	return Identity{ID: fresh}
}

func (d *Draft) report(server placement.ServerID, id placement.SegmentID) holdings.Report {
	if d.Reports == nil {
		return holdings.Report{}
	}
	return d.Reports(server, id)
}

// agreedDigest returns what the replicas of s must have loaded. Until that is
// on record it is what most of the new ones report, or in a tie the first.
// A growing segment has none: its replicas differ whenever one is further along.
func (d *Draft) agreedDigest(s *slot, confirmed func(placement.ServerID, placement.SegmentID) bool) uint64 {
	if s.now.DataDigest != 0 || s.now.Growing {
		return s.now.DataDigest
	}
	var agreed uint64
	var votes map[uint64]int
	for _, id := range s.now.Online {
		if !d.needsLoad(s, id) {
			continue
		}
		digest := d.report(id, s.now.ID).DataDigest
		if digest == 0 || !confirmed(id, s.now.ID) {
			continue
		}
		if votes == nil {
			votes = map[uint64]int{}
		}
		votes[digest]++
		if votes[digest] > votes[agreed] {
			agreed = digest
		}
	}
	return agreed
}

// verdict says whether a new replica of next may be listed online, and if not,
// why, where that is known. A server that reports no digest is taken at its word.
func (d *Draft) verdict(server placement.ServerID, next *placement.Segment, confirmed func(placement.ServerID, placement.SegmentID) bool) (counts bool, reason string) {
	// Asking in this order, a confirmation is never judged without its digest.
	done := confirmed(server, next.ID)
	switch report := d.report(server, next.ID); {
	case !done:
		return false, report.Problem
	case !next.Growing && report.DataDigest != 0 && report.DataDigest != next.DataDigest:
		return false, holdings.OtherData
	}
	return true, ""
}
