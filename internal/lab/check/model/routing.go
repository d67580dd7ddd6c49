package model

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tidemark/tidemark/client"
)

// This file is the manual's account of keys and hybrid tables, written out again.

// Resolve returns the plain queries that q stands for at a version: on tables that are
// not hybrid, and by partition numbers alone. An error says that the model cannot tell.
func (m *Model) Resolve(q client.Query, version uint64) (parts []client.Query, hybrid bool, err error) {
	values, _ := m.Settings(q.Table, version)
	parts, hybrid = []client.Query{q}, values["history_table"] != ""
	if hybrid {
		parts, err = m.split(q, values, version)
	}
	for i := 0; err == nil && i < len(parts); i++ {
		values, _ := m.Settings(parts[i].Table, version)
		parts[i].Partitions, err = partitionsRead(values, q.Keys, q.Partitions)
	}
	return parts, hybrid, err
}

func (m *Model) split(q client.Query, values map[string]string, version uint64) (halves []client.Query, _ error) {
	boundary, err := m.boundary(values, version)
	if err != nil {
		return nil, err
	}
	add := func(table string, start, end int64) {
		half := client.Query{Table: table}
		if start != math.MinInt64 {
			half.Start = &start
		}
		if end != math.MaxInt64 {
			half.End = &end
		}
		if start < end {
			halves = append(halves, half)
		}
	}
	start, end := bounds(q.Start, q.End)
	add(values["history_table"], start, min(end, boundary))
	add(values["live_table"], max(start, boundary), end)
	return halves, nil
}

func (m *Model) boundary(values map[string]string, version uint64) (int64, error) {
	if fixed := values["boundary"]; fixed != "" {
		if at, err := time.Parse(time.RFC3339, fixed); err == nil {
			return at.UnixMilli(), nil
		}
		return strconv.ParseInt(fixed, 10, 64)
	}
	lag, err := time.ParseDuration(cmp.Or(values["boundary_lag"], "24h"))
	history, _ := m.Settings(values["history_table"], version)
	slack, badSlack := time.ParseDuration(cmp.Or(history["end_slack"], "0"))
	last := firstAt(m.tables[values["history_table"]].ordered().byEnd, version)
	if last == nil {
		return math.MinInt64, err
	}
	// The lag leaves to the live table only what that has.
	liveFrom, live := int64(math.MaxInt64), m.tables[values["live_table"]].ordered()
	if first := cmp.Or(firstAt(live.byStart, version), firstAt(live.timeless, version)); first != nil {
		liveFrom = first.Start
		if stated, err := strconv.ParseInt(values["whole_from"], 10, 64); err == nil {
			liveFrom = stated
		}
	}
	return max(last.End-(slack+lag).Milliseconds(), min(liveFrom, last.End)), errors.Join(err, badSlack)
}

// orders is every match that a table ever had.
type orders struct {
	byEnd    []*Match // Those with an end, the latest first.
	byStart  []*Match // Those with a start or an end, the earliest first.
	timeless []*Match
}

func firstAt(matches []*Match, version uint64) *Match {
	for _, match := range matches {
		if match.born <= version && version < match.died {
			return match
		}
	}
	return nil
}

// ordered may be given a table that never had a segment, which is nil.
func (t *table) ordered() *orders {
	if t == nil {
		return new(orders)
	}
	t.sorted.Do(func() {
		for _, x := range append(slices.Collect(maps.Values(t.passing)), t.lasting) {
			for _, matches := range x {
				for i := range matches {
					t.orders.add(&matches[i])
				}
			}
		}
		slices.SortFunc(t.orders.byEnd, func(a, b *Match) int { return cmp.Compare(b.End, a.End) })
		slices.SortFunc(t.orders.byStart, func(a, b *Match) int { return cmp.Compare(a.Start, b.Start) })
	})
	return &t.orders
}

func (o *orders) add(match *Match) {
	if match.End != math.MaxInt64 {
		o.byEnd = append(o.byEnd, match)
	}
	if match.End == math.MaxInt64 && match.Start == math.MinInt64 {
		o.timeless = append(o.timeless, match)
	} else {
		o.byStart = append(o.byStart, match)
	}
}

// partitionsRead allows for each count that the table has had. It knows Kafka's function alone.
func partitionsRead(values map[string]string, keys []string, numbers []int32) ([]int32, error) {
	if len(keys) == 0 && (len(numbers) == 0 || values["partition_former"] == "") || values["partition_function"] == "" {
		return numbers, nil
	}
	if len(keys) > 0 && len(numbers) > 0 {
		return nil, fmt.Errorf("the checker does not know queries with both keys and partitions")
	}
	var read []int32
	var common, most int
	schemes := values["partition_function"] + "/" + values["partition_count"] + " " + values["partition_former"]
	for _, scheme := range strings.FieldsFunc(schemes, func(r rune) bool { return r == ' ' || r == ',' }) {
		count, err := strconv.Atoi(strings.TrimPrefix(scheme, "murmur2/"))
		if err != nil || count < 1 {
			return nil, fmt.Errorf("the checker does not know the partitioning %q", scheme)
		}
		for _, key := range keys {
			read = append(read, int32(Murmur2(key)&math.MaxInt32%uint32(count)))
		}
		most = max(most, count)
		for rest := count; rest != 0; { // The greatest common divisor so far.
			common, rest = rest, common%rest
		}
	}
	for _, number := range numbers {
		for p := int(number) % common; p < most; p += common {
			read = append(read, int32(p))
		}
	}
	return read, nil
}

// Murmur2 is the hash of Kafka's default partitioner.
func Murmur2(key string) uint32 {
	const mix = 0x5bd1e995
	h, rest := 0x9747b28c^uint32(len(key)), []byte(key)
	for ; len(rest) >= 4; rest = rest[4:] {
		k := binary.LittleEndian.Uint32(rest) * mix
		h = h*mix ^ (k^k>>24)*mix
	}
	if len(rest) > 0 {
		h = (h ^ binary.LittleEndian.Uint32(append(rest, 0, 0, 0))) * mix
	}
	h = (h ^ h>>13) * mix
	return h ^ h>>15
}

// SetSettings gives a table's settings at the head.
func (m *Model) SetSettings(table string, values map[string]string) {
	m.settings[table] = append(m.settings[table], settings{m.Head, values})
}
