package history

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/tidemark/tidemark/internal/protocol/logentry"
	"github.com/tidemark/tidemark/internal/protocol/varint"
)

const metaFormat = 1

var errMetaShort = errors.New("an entry's account of its change is cut short")

// Meta is the store's account of one change, kept in [logentry.Entry.Meta].
type Meta struct {
	Time      int64  // Epoch milliseconds, by the sequencing member's clock.
	OpsHash   uint64 // Tells a repeat of a change from another with its ID.
	ID        string // The writer's; may be empty.
	Token     string // Stands in for ID when a member repeats a change that has none.
	Writer    string
	RequestID string
	Undo      []byte // See [Undo].
}

// FenceToken returns the token of the empty version that records a refusal of the change with an id.
func FenceToken(id string) string { return ";after= " + id }

// Key identifies a change among its repeats.
type Key [16]byte

// NoKey is the key of a change that cannot be repeated.
var NoKey Key

// Key returns the key of m's change.
func (m *Meta) Key() Key {
	switch {
	case m.ID != "":
		return xxh3.HashString128(m.ID).Bytes()
	case m.Token != "":
		return xxh3.HashString128Seed(m.Token, 1).Bytes()
	}
	return NoKey
}

// Encode returns m's stored form.
func (m *Meta) Encode() []byte {
	texts := [...]string{m.ID, m.Token, m.Writer, m.RequestID}
	out := make([]byte, 0, 25+len(m.ID)+len(m.Token)+len(m.Writer)+len(m.RequestID)+len(m.Undo))
	out = binary.LittleEndian.AppendUint64(append(out, metaFormat), uint64(m.Time))
	out = binary.LittleEndian.AppendUint64(out, m.OpsHash)
	for _, text := range texts {
		out = varint.AppendText(out, text)
	}
	return append(out, m.Undo...)
}

// DecodeMeta reads what [Meta.Encode] wrote. Undo refers to data. An entry made
// outside the sequencer may have no account, which reads as the zero Meta.
func DecodeMeta(data []byte) (m Meta, err error) {
	switch {
	case len(data) == 0:
		return m, nil
	case data[0] != metaFormat:
		return m, fmt.Errorf("an entry's account of its change has format %d, but this build reads %d", data[0], metaFormat)
	case len(data) < 17:
		return m, errMetaShort
	}
	m.Time, m.OpsHash = int64(binary.LittleEndian.Uint64(data[1:])), binary.LittleEndian.Uint64(data[9:])
	c := varint.NewCursor(data[17:])
	m.ID, m.Token, m.Writer, m.RequestID = c.Text(), c.Text(), c.Text(), c.Text()
	if c.Err() != nil {
		return Meta{}, errMetaShort
	}
	m.Undo = c.Rest()
	return m, nil
}

func keyOf(e logentry.Entry) Key {
	m, _ := DecodeMeta(e.Meta) // An unreadable account has no key.
	return m.Key()
}
