package placement

// LatestEnd returns the greatest End among the segments that have one, whatever
// the state of their replicas. It is false if none has.
//
// It reads the spans that range queries keep on each branch, so after a change only
// the path to the changed leaf is worked out again.
func (t *Table) LatestEnd() (end int64, found bool) {
	if t.Len() == 0 {
		return 0, false
	}
	end = t.root.latestEnd()
	return end, end != NoStart
}

// latestEnd is NoStart if every row is open. No row can end there.
func (b *branch) latestEnd() int64 {
	o := b.outline()
	// Under a kid with an open row the spans cannot tell, and every kid may have one.
	if o.hasLatest.Load() {
		return o.latest.Load()
	}
	latest := int64(NoStart)
	for i, s := range o.spans[:b.size()] {
		// Spans are in order of their ends, so the first closed one is the last that matters.
		if s.end != NoEnd {
			latest = max(latest, s.end)
			break
		}
		if kid := b.kid(int(o.kids[i])); kid.leaf != nil {
			latest = max(latest, kid.leaf.latestEnd())
		} else {
			latest = max(latest, kid.branch.latestEnd())
		}
	}
	o.latest.Store(latest)
	o.hasLatest.Store(true)
	return latest
}

func (l *leaf) latestEnd() int64 {
	latest := int64(NoStart)
	starts, lengths := l.column(colStart), l.column(colLength)
	for i := range int(l.n) {
		if end := endOf(int64(starts.at(i)), lengths.at(i)); end != NoEnd {
			latest = max(latest, end)
		}
	}
	return latest
}

// Overlaps reports whether any segment's range meets the half-open range given.
// A growing segment does not count, since it may have no row of that time.
func (t *Table) Overlaps(start, end int64) (found bool) {
	t.Scan(Filter{Start: start, End: end}, new(Batch), func(b *Batch) bool {
		for i := 0; i < len(b.IDs) && !found; i++ {
			found = !b.Growing(i)
		}
		return !found
	})
	return found
}

// EarliestStart returns the least Start among the segments that have a start or an
// end. It is false if none has. It costs what [Table.LatestEnd] does.
func (t *Table) EarliestStart() (start int64, found bool) {
	if t.Len() == 0 {
		return 0, false
	}
	start = t.root.earliestStart()
	return start, start != NoEnd
}

// earliestStart is NoEnd if every row is open at both ends. No row can start there.
func (b *branch) earliestStart() int64 {
	o := b.outline()
	if o.start != NoStart {
		return o.start
	}
	if o.hasEarliest.Load() {
		return o.earliest.Load()
	}
	earliest := int64(NoEnd)
	for i := range b.size() {
		if kid := b.kid(i); kid.leaf != nil {
			earliest = min(earliest, kid.leaf.earliestStart())
		} else {
			earliest = min(earliest, kid.branch.earliestStart())
		}
	}
	o.earliest.Store(earliest)
	o.hasEarliest.Store(true)
	return earliest
}

func (l *leaf) earliestStart() int64 {
	if start := l.span().start; start != NoStart {
		return start
	}
	earliest := int64(NoEnd)
	starts, lengths := l.column(colStart), l.column(colLength)
	for i := range int(l.n) {
		if start := int64(starts.at(i)); start != NoStart || endOf(start, lengths.at(i)) != NoEnd {
			earliest = min(earliest, start)
		}
	}
	return earliest
}
