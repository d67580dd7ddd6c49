package placement

import "slices"

// lanes has the low bit of each two-byte slot in a word.
const lanes = 0x0001_0001_0001_0001

// addMixed appends g, whose rows start at lo, as a mixed group.
func (b *Batch) addMixed(g Group, l *leaf, lo int, variety layout) {
	at, stride, width := len(b.servers), int(l.stride), int(l.slotWidth)
	count, slots := int(g.To-g.From)*stride, l.replicas[lo*l.replicaBytes():]
	b.servers, b.last = slices.Grow(b.servers, count+4)[:at+count], 0
	g.replicas = rangeOf(at, uint64(stride), mixedRows)
	b.Groups = append(b.Groups, g)
	if variety == varietyFull {
		// Four slots at a time. The last word may run into padding on both sides.
		for i, servers := 0, b.servers[at:at+count+4]; i < count; i += 4 {
			decodeOnline(servers[i:i+4:i+4], load(slots, 2*i))
		}
		return
	}
	if width == 2 {
		for row, servers := 0, b.servers[at:at+count+4]; row < count; row += stride {
			first := load(slots, 2*row) & 0xffff * lanes
			for i := row; i < row+stride; i += 4 { // the next row overwrites any excess
				word := load(slots, 2*i)
				// Adding carries into bit 14 of each lane that is not padding.
				online := ((word>>2&(0x3fff*lanes) + 0x3fff*lanes) >> 14 &^ word & lanes) * 0xffff
				decodeOnline(servers[i:i+4:i+4], word&online|first&^online)
			}
		}
		return
	}
	mask, from := maskOf(width), 0
	for servers := b.servers[at:]; len(servers) > 0; servers = servers[stride:] {
		first := slot(load(slots, from) & mask)
		for j := range servers[:stride] {
			v := slot(load(slots, from) & mask)
			if !v.isOnline() {
				v = first
			}
			servers[j], from = v.server(), from+width
		}
	}
}

// decodeOnline turns a word of two-byte slots, all online, into four ids.
func decodeOnline(ids []ServerID, word uint64) {
	word = word>>2 - lanes
	ids[3], ids[2], ids[1], ids[0] = ServerID(word>>48), ServerID(word>>32&0x3fff), ServerID(word>>16&0x3fff), ServerID(word&0x3fff)
}

// addNarrow cuts all into groups when a row's slots fit in one word. It is for leaves
// with a group for nearly every row, so it decodes a word at a time.
func (b *Batch) addNarrow(all Group, replicas []byte, size int) {
	rows, firstGroup, at := int(all.To-all.From), len(b.Groups), len(b.servers)
	groups := slices.Grow(b.Groups, rows)[:firstGroup+rows]
	servers := slices.Grow(b.servers, 4*rows)[:at+4*rows]
	mask, next, previous := maskOf(size), firstGroup, uint64(0)
	for i := range rows {
		word, from := load(replicas, i*size)&mask, all.From+int32(i)
		if word == previous && i > 0 {
			groups[next-1].To++
			continue
		}
		decodeNarrow(servers[at:at+4:at+4], word)
		groups[next] = Group{from, from + 1, all.Partition, narrowRange(at, word)}
		next, at, previous = next+1, at+4, word
	}
	b.Groups, b.servers, b.last = groups[:next], servers[:at], 0
}
