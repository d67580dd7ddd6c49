package hybrid

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"strconv"

	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

// NoteWhole returns d, with the setting whole_from of each hybrid table that needs a new one.
//
// Without that setting, routers take a live table to be whole from its earliest start. A late row
// makes that too early, and so does a drop that leaves other partitions' older segments behind.
// It leaves d as it is if that cannot be applied.
func NoteWhole(before *placement.Snapshot, d *placement.Delta) *placement.Delta {
	var hybrids []string
	for i := range d.Tables {
		td := &d.Tables[i]
		if before.Table(td.Name).Settings()[plan.SettingWholeFrom] != "" && td.Settings != nil {
			hybrids = append(hybrids, td.Name)
		}
		if live := before.TablesSetTo(plan.SettingLiveTable, td.Name); len(live) > 0 && mayShift(before.Table(td.Name), td) {
			hybrids = append(hybrids, live...)
		}
	}
	if len(hybrids) == 0 {
		return d
	}
	noted := *d
	noted.Tables = slices.Clone(d.Tables)
	trial := noted
	after, err := before.Seal(&trial)
	if err != nil {
		return d
	}
	for _, name := range slices.Compact(slices.Sorted(slices.Values(hybrids))) {
		settings := after.Table(name).Settings()
		if value := wholeFrom(before, after, d, name); value != settings[plan.SettingWholeFrom] {
			settings = maps.Clone(settings)
			settings[plan.SettingWholeFrom] = value
			maps.DeleteFunc(settings, func(_, value string) bool { return value == "" })
			if deltaOf(&noted, name) == nil {
				noted.Tables = append(noted.Tables, placement.TableDelta{Name: name})
			}
			deltaOf(&noted, name).Settings = settings
		}
	}
	return &noted
}

func deltaOf(d *placement.Delta, table string) *placement.TableDelta {
	if i := slices.IndexFunc(d.Tables, func(td placement.TableDelta) bool { return td.Name == table }); i >= 0 {
		return &d.Tables[i]
	}
	return nil
}

// mayShift reports whether a delta does more to a live table than to move replicas.
func mayShift(live *placement.Table, td *placement.TableDelta) bool {
	return td.Drop || td.Take || len(td.Remove) > 0 || slices.ContainsFunc(td.Put, func(s placement.Segment) bool {
		was, existed := live.Lookup(s.Name)
		return !existed || was.Start != s.Start || was.End != s.End || was.Growing != s.Growing
	})
}

// wholeFrom returns what the setting of a hybrid table must be after d.
func wholeFrom(before, after *placement.Snapshot, d *placement.Delta, hybrid string) string {
	was, settings := before.Table(hybrid).Settings(), after.Table(hybrid).Settings()
	stated := settings[plan.SettingWholeFrom]
	if stated != was[plan.SettingWholeFrom] {
		return stated // The writer knows better.
	}
	historyName, liveName, isHybrid := plan.HalvesOf(settings)
	td := deltaOf(d, liveName)
	if !isHybrid || liveName != was[plan.SettingLiveTable] || td != nil && td.Drop {
		return "" // It spoke of other rows.
	}
	oldLive, live := before.Table(liveName), after.Table(liveName)
	end, ended := after.Table(historyName).LatestEnd()
	if td == nil || !ended || oldLive.Len() == 0 {
		return stated
	}

	recorded, known := plan.WholeFrom(was)
	oldGuess, guess := plan.LiveStart(oldLive), plan.LiveStart(live)
	whole := recorded
	if !known {
		whole = oldGuess
		if oldGuess == placement.NoEnd {
			whole = end // Past that it makes no difference, and a later history must get its lag.
		}
	}
	// The store's checks have not seen this setting, so it must not take the boundary on. Rows that are dropped
	// beyond the boundary are ones that the writer wants gone.
	boundary, err := plan.Boundary(was, before.Table(historyName), oldLive)
	if err != nil {
		return stated
	}
	lost := int64(placement.NoStart)
	for s := range Lost(oldLive, live) {
		if !s.Growing && s.Start < boundary {
			lost = max(lost, s.End)
		}
	}
	whole = max(whole, min(lost, boundary))

	// Once the sealed segments that reached back have gone, the guess overlooks the growing ones.
	overlooks := live.HasGrowing() && lost <= boundary && min(guess, end) > max(boundary, oldGuess)
	if known && whole == recorded || !known && whole <= guess && !overlooks {
		return stated
	}
	return strconv.FormatInt(whole, 10)
}

// Lost yields the segments of a live table whose rows have left it: those that a later version has
// neither kept nor covered with new ones. A growing one is covered by any new, sealed one of its partition.
func Lost(before, after *placement.Table) iter.Seq[*placement.Segment] {
	return func(yield func(*placement.Segment) bool) {
		var gone []placement.Segment
		came := map[int32][]Span{}
		for was, is := range after.ChangesSince(before) {
			if was != nil && is != nil && was.ID == is.ID && was.Growing == is.Growing {
				continue
			}
			if was != nil {
				gone = append(gone, *was)
			}
			if is != nil && !is.Growing {
				came[is.Partition] = append(came[is.Partition], Span{is.Start, is.End})
			}
		}
		for partition, spans := range came {
			came[partition] = merge(spans)
		}
		for _, s := range gone {
			covers := func(spans []Span) bool {
				i := firstEndingAfter(spans, s.Start)
				return s.Growing && len(spans) > 0 || i < len(spans) && spans[i].Start <= s.Start && s.End <= spans[i].End
			}
			if !covers(came[s.Partition]) && !covers(came[placement.NoPartition]) && !yield(&s) {
				return
			}
		}
	}
}

// merge sorts spans, and joins those that meet.
func merge(spans []Span) (merged []Span) {
	slices.SortFunc(spans, func(a, b Span) int { return cmp.Compare(a.Start, b.Start) })
	for _, s := range spans {
		if n := len(merged); n > 0 && s.Start <= merged[n-1].End {
			merged[n-1].End = max(merged[n-1].End, s.End)
		} else {
			merged = append(merged, s)
		}
	}
	return merged
}
