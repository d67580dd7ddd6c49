package holdings

import (
	"encoding/binary"

	"github.com/tidemark/tidemark/internal/protocol/varint"
)

// Disk is the room for a server's replicas, in bytes. With no Size it says nothing.
type Disk struct{ Size, Free, KeepFree uint64 }

func (m *Message) hasDisk() bool { return m.Kind == Beat && m.Disk.Size > 0 }

func (m *Message) appendDisk(dst []byte) []byte {
	if m.hasDisk() {
		for _, n := range [...]uint64{m.Disk.Size, m.Disk.Free, m.Disk.KeepFree} {
			dst = binary.AppendUvarint(dst, n)
		}
	}
	return dst
}

func (m *Message) readDisk(c *varint.Cursor) {
	if m.Kind == Beat && c.Len() > 0 {
		m.Disk = Disk{Size: c.Uint(), Free: c.Uint(), KeepFree: c.Uint()}
	}
}
