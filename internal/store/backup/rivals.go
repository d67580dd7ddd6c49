package backup

import (
	"cmp"
	"maps"
	"slices"
	"strconv"

	"github.com/tidemark/tidemark/internal/protocol/records"
	"github.com/tidemark/tidemark/placement"
)

// rivals finds the unlisted segments whose rows another segment may have too.
//
// No server knows what a segment replaced, and one that has restarted, or was down, does not know that its
// own copy was replaced. What is left to go by is that a replacement shares a name or a time with it.
type rivals struct {
	listed *placement.Snapshot
	// unlisted has those that say which times they cover, each named by its id.
	unlisted *placement.Snapshot
	newest   map[[2]string]uint64 // The highest unlisted id, by table and name.
	latest   map[string]uint64    // Likewise by table.
}

func newRivals(listed *placement.Snapshot, unlisted map[uint64]*stray) (rivals, error) {
	r := rivals{listed: listed, newest: map[[2]string]uint64{}, latest: map[string]uint64{}}
	timed := map[string][]placement.Segment{}
	for id, s := range unlisted {
		name := [2]string{s.Table, s.Name}
		r.newest[name] = max(r.newest[name], id)
		r.latest[s.Table] = max(r.latest[s.Table], id)
		if extent, known := s.extent(); known {
			extent.ID, extent.Name = id, strconv.FormatUint(id, 10)
			timed[s.Table] = append(timed[s.Table], extent)
		}
	}
	var d placement.Delta
	for _, table := range slices.Sorted(maps.Keys(timed)) {
		d.Tables = append(d.Tables, placement.TableDelta{Name: table, Put: timed[table]})
	}
	var err error
	r.unlisted, err = placement.Empty(0).Seal(&d)
	return r, err
}

// extent returns the stray's times and partition. One with no times says nothing of which rows it has.
func (s *stray) extent() (_ placement.Segment, known bool) {
	return placement.Segment{
		Start:     *cmp.Or(s.Start, new(int64(placement.NoStart))),
		End:       *cmp.Or(s.End, new(int64(placement.NoEnd))),
		Partition: *cmp.Or(s.Partition, new(int32(placement.NoPartition))),
	}, s.Start != nil || s.End != nil
}

// has reports whether a newer unlisted segment may have replaced this one, or this one a listed one.
// It is current if the last version showed it.
func (r rivals) has(id uint64, s *stray, current bool) bool {
	if r.newest[[2]string{s.Table, s.Name}] > id {
		return true
	}
	extent, timed := s.extent()
	if !timed && !current && r.latest[s.Table] > id {
		return true // Any of its table's segments may have its rows.
	}
	newer := func(b *placement.Batch, i int) bool { return b.IDs[i] > id }
	hasTimes := func(b *placement.Batch, i int) bool {
		start, end := b.Span(i)
		return start != placement.NoStart || end != placement.NoEnd || b.Growing(i)
	}
	return (timed || s.Growing) && overlaps(r.unlisted.Table(s.Table), extent, newer) || timed && overlaps(r.listed.Table(s.Table), extent, hasTimes)
}

// overlaps reports whether a segment that counts shares a time and a partition with extent. The table may be nil.
func overlaps(table *placement.Table, extent placement.Segment, counts func(b *placement.Batch, i int) bool) (found bool) {
	filter := placement.Filter{Start: extent.Start, End: extent.End}
	if extent.Partition != placement.NoPartition {
		filter.Partitions = []int32{extent.Partition}
	}
	table.Scan(filter, new(placement.Batch), func(b *placement.Batch) bool {
		for i := 0; i < b.Len() && !found; i++ {
			found = counts(b, i)
		}
		return !found
	})
	return found
}

// isOfTopic reports whether s has records of a topic. `ingest` reads again whatever the restored placement lacks of those.
func (s *stray) isOfTopic() bool {
	_, sealed := records.OfSealed(s.Name)
	_, growing := records.OfGrowing(s.URI)
	return sealed || growing
}
