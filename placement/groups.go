package placement

import "bytes"

// alikeUntil returns the first row in (lo, hi) whose slots are not lo's, or hi.
func (l *leaf) alikeUntil(lo, hi int) int {
	size := l.replicaBytes()
	replicas := l.replicas[lo*size:]
	// Comparing the bytes with themselves, a row apart, checks many rows at once.
	rest := (hi - lo - 1) * size
	if bytes.Equal(replicas[:rest], replicas[size:size+rest]) {
		return hi
	}
	at := 0
	for load(replicas, at) == load(replicas, at+size) {
		at += 8
	}
	for replicas[at] == replicas[at+size] {
		at++
	}
	return lo + 1 + at/size
}

// add appends rows [lo, hi) of a leaf, which are of one partition.
func (b *Batch) add(l *leaf, partition int32, lo, hi int) {
	from := b.addRun(run{leaf: l, row: int32(lo)}, hi-lo)
	g := Group{From: from, To: int32(b.count), Partition: partition}
	known := l.layout()
	switch variety := known.variety(); {
	case variety == varietyNone:
		// any row will do, and this is the one that was touched
		b.addGroup(g, l, max(lo, known.split()-1))
	case variety >= varietyMixed && b.Mixed:
		b.addMixed(g, l, lo, variety)
	default:
		b.addRuns(g, l, lo)
	}
}

// addRuns cuts all, whose rows start at lo, wherever the replicas change.
func (b *Batch) addRuns(all Group, l *leaf, lo int) {
	if size := l.replicaBytes(); size <= 8 && l.slotWidth == 2 && l.layout().variety() >= varietyMixed {
		b.addNarrow(all, l.replicas[lo*size:], size)
		return
	}
	for g, hi := all, lo+int(all.To-all.From); lo < hi; g.From = g.To {
		rows := l.alikeUntil(lo, hi) - lo
		g.To = g.From + int32(rows)
		b.addGroup(g, l, lo)
		lo += rows
	}
}

// mostJoined bounds a group that spans leaves, so that a caller who shares out
// whole groups can still share out a large partition.
const mostJoined = 512

// addGroup appends g, whose rows all have the slots of the given row, or joins
// it to the last group.
func (b *Batch) addGroup(g Group, l *leaf, row int) {
	size, width := l.replicaBytes(), int(l.slotWidth)
	slots := l.replicas[row*size:][:size]
	if b.last != nil && width == 2 {
		if last := &b.Groups[len(b.Groups)-1]; last.Partition == g.Partition && g.To-last.From <= mostJoined && bytes.Equal(slots, b.last) {
			last.To = g.To
			return
		}
	}
	if b.last = slots; width != 2 { // the same bytes would mean other servers
		b.last = nil
	}
	servers, online := b.servers, uint64(0)
	for at, mask := 0, maskOf(width); at < size; at += width {
		v := slot(load(slots, at) & mask)
		if v == 0 {
			break
		}
		servers, online = append(servers, v.server()), online+uint64(^v&slotOffline)
	}
	g.replicas = rangeOf(len(b.servers), online, uint64(len(servers)-len(b.servers))-online)
	b.Groups, b.servers = append(b.Groups, g), servers
}
