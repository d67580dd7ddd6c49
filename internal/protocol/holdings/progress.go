package holdings

import (
	"encoding/binary"
	"time"

	"github.com/tidemark/tidemark/internal/protocol/varint"
)

// ProgressEvery is how often a server that has growing replicas reports their progress.
const ProgressEvery = 250 * time.Millisecond

// ProgressOf returns the message that reports these times, in epoch milliseconds by id.
// They go in Text, since each report replaces the last and so must not be split.
func ProgressOf(times map[uint64]int64) Message {
	text := binary.AppendUvarint(make([]byte, 0, 16+6*len(times)), uint64(len(times)))
	var lastID uint64
	var last int64
	for id, at := range times {
		text = binary.AppendVarint(binary.AppendVarint(text, int64(id-lastID)), at-last)
		lastID, last = id, at
	}
	return Message{Kind: Progress, Text: string(text)}
}

// AddFirstRows adds to a Progress the digests of replicas' first rows, by id. It takes no more than one frame holds.
func (m *Message) AddFirstRows(digests map[uint64]string) {
	for id, digest := range digests {
		if digest != "" && len(m.IDs) < frameIDs {
			m.AddConfirmed(id, digest)
		}
	}
}

// FirstRows returns the [HashData] of each digest that [Message.AddFirstRows] added.
func (m *Message) FirstRows() map[uint64]uint64 {
	digests := make(map[uint64]uint64, len(m.DataDigests))
	for i, digest := range m.DataDigests {
		digests[m.IDs[i]] = digest
	}
	return digests
}

// ReadProgress reads what [ProgressOf] wrote. A time after now counts as now, and one before 1970 as 0.
func ReadProgress(m Message, now time.Time) (map[uint64]int64, error) {
	c := varint.NewCursor([]byte(m.Text))
	n, latest := c.Count(), now.UnixMilli()
	times := make(map[uint64]int64, n)
	var id uint64
	var at int64
	for ; n > 0 && c.Err() == nil; n-- {
		id += uint64(c.Int())
		at += c.Int()
		times[id] = max(0, min(at, latest))
	}
	return times, c.Err()
}
