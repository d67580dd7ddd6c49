package gen

import (
	"encoding/binary"
	"encoding/hex"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/tidemark/tidemark/client"
)

// overlapDepth is about how many segments of a partition cover an instant in
// the Overlap shape.
const overlapDepth = 6

// segment returns the table's i'th segment, oldest first.
func (t *table) segment(i int) client.Segment {
	cell := i + t.slots*t.partitions - t.size // Only the oldest slot lacks partitions.
	slot, partition := cell/t.partitions, cell%t.partitions
	h := mix(t.seed, uint64(i))
	s := t.build(h, partition, slot, t.boundary(partition, slot), t.boundary(partition, slot+1))
	if slot == t.slots-1 {
		s.End = nil // Still growing.
	}
	if t.shape == Overlap {
		t.blur(&s, mix(h, 1))
	}
	return s
}

// boundary is when a partition's slot begins. Partitions roll over at their
// own irregular times, as streams do, so that times do not pack unrealistically well.
func (t *table) boundary(partition, slot int) int64 {
	return Now - int64(t.slots-slot)*t.span + int64(mix(t.seed, uint64(partition), uint64(slot))%uint64(t.span/2))
}

// build makes a segment whose other fields all follow from the hash h.
func (t *table) build(h uint64, partition, sequence int, start, end int64) client.Segment {
	numbers := &struct {
		start, end int64
		partition  int32
	}{start, end, int32(partition)}
	s := client.Segment{
		Table:    t.name,
		Name:     t.segmentName(h, partition, sequence, start),
		Start:    &numbers.start,
		End:      &numbers.end,
		Rows:     50_000 + int64(h%950_000),
		Replicas: t.place(h, partition+int(t.bands.Of(start))),
	}
	if t.shape != Flat {
		s.Partition = &numbers.partition
	}
	return s
}

func (t *table) segmentName(h uint64, partition, sequence int, start int64) string {
	var buf [80]byte
	if t.shape == Random {
		raw := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buf[64:64], mix(h, 2)), mix(h, 3))
		return string(hex.AppendEncode(buf[:0], raw))
	}
	b := append(append(buf[:0], t.name...), "__"...)
	b = append(strconv.AppendInt(b, int64(partition), 10), "__"...)
	b = append(strconv.AppendInt(b, int64(sequence), 10), "__"...)
	return string(append(time.UnixMilli(start).UTC().AppendFormat(b, "20060102T1504"), 'Z'))
}

// place chooses a segment's replicas among the table's servers. In a replica group it takes the turn'th, counting round.
func (t *table) place(h uint64, turn int) []string {
	count := 3
	if t.shape == Uneven {
		count = 1 + int(mix(h, 4)%7)
	}
	count = min(count, len(t.servers))
	replicas := make([]string, 0, count)
	if width := len(t.servers) / count; t.shape.grouped() {
		for group := range count {
			replicas = append(replicas, t.servers[group*width+turn%width])
		}
	}
	for len(replicas) < count {
		h = mix(h)
		if server := t.servers[h%uint64(len(t.servers))]; !slices.Contains(replicas, server) {
			replicas = append(replicas, server)
		}
	}
	slices.Sort(replicas)
	return replicas
}

// blur gives a segment a heavy-tailed length. About a dozen in each table lose
// their range, their end or their partition instead.
func (t *table) blur(s *client.Segment, h uint64) {
	switch odd := mix(h) % uint64(max(t.size, 400)); {
	case odd < 4:
		s.Start, s.End = nil, nil
	case odd < 8:
		s.End = nil
	case odd < 11:
		s.Partition = nil
	case odd < 12:
		s.Start, s.End, s.Partition = nil, nil, nil
	default:
		const tail = 1.5 // The mean of this Pareto law is three times its least value.
		slots := min(float64(t.slots), overlapDepth/3*math.Pow(unit(h), -1/tail))
		s.End = new(*s.Start + int64(slots*float64(t.span)) + 1)
	}
}
