package placement

import (
	"encoding/binary"
	"hash/crc32"
	"io"
)

// A checkpoint is the magic, then chunks: a length, a kind and body, and a
// CRC-32C of all three. Leaves are stored just as they are in memory.
//
//	header (table leaves*)* end
const checkpointMagic = "tidemark"

const (
	chunkHeader = 1 + iota // format, version, digest, servers, which tables are held
	chunkTable             // name, digest, whether it is held, settings
	chunkLeaves
	chunkEnd
)

const (
	// chunkTarget is small enough that a caller who paces the writer or the
	// reader gets a turn every few hundred microseconds.
	chunkTarget   = 32 << 10
	maxChunkBytes = 64 << 20
	lengthBytes   = 4
)

// WriteTo writes a checkpoint of the snapshot, a small chunk at a time.
func (s *Snapshot) WriteTo(w io.Writer) (int64, error) {
	cw := chunkWriter{w: w, buf: append(make([]byte, 0, 2*chunkTarget), checkpointMagic...)}
	cw.begin(chunkHeader)
	cw.buf = s.appendHeader(cw.buf)
	cw.end()
	for t := range s.tables.all() {
		cw.begin(chunkTable)
		cw.buf = appendAttrs(appendBool(le.AppendUint64(appendString(cw.buf, t.name), t.digest), t.skipped), t.settings)
		cw.end()
		open := false
		t.root.eachLeaf(func(l *leaf) bool {
			if !open {
				cw.begin(chunkLeaves)
			}
			cw.buf = l.appendBinary(cw.buf)
			if open = len(cw.buf) < chunkTarget; !open {
				cw.end()
			}
			return cw.err == nil
		})
		if open {
			cw.end()
		}
	}
	cw.begin(chunkEnd)
	cw.end()
	cw.flush()
	return cw.written, cw.err
}

func (s *Snapshot) appendHeader(b []byte) []byte {
	b = le.AppendUint64(binary.AppendUvarint(append(b, formatVersion), s.version), s.Digest())
	b = appendCount(appendCount(b, len(s.servers.byID)), len(s.servers.byName))
	for server := range s.Servers() {
		b = appendServer(b, &server)
	}
	held := Attrs{}
	for name := range s.only {
		held[name] = ""
	}
	return appendAttrs(appendBool(b, s.only != nil), held)
}

func (l *leaf) appendBinary(b []byte) []byte {
	b = appendCount(appendCount(b, int(l.n)), int(l.schema.capacity))
	b = appendBool(appendCount(b, int(l.stride)), l.slotWidth == 4)
	for c := range columns {
		b = le.AppendUint64(appendCount(b, l.offset.width(c)), l.schema.base[c])
	}
	b = appendBytes(b, l.schema.templates)
	return appendBytes(appendBytes(b, l.data[:len(l.data)-padding]), l.replicas[:len(l.replicas)-padding])
}

type chunkWriter struct {
	w       io.Writer
	buf     []byte
	start   int // of the open chunk
	written int64
	err     error
}

func (cw *chunkWriter) begin(kind byte) {
	cw.start = len(cw.buf)
	cw.buf = append(le.AppendUint32(cw.buf, 0), kind)
}

func (cw *chunkWriter) end() {
	chunk := cw.buf[cw.start:]
	if len(chunk) > maxChunkBytes && cw.err == nil {
		cw.err = errChunkSize
	}
	le.PutUint32(chunk, uint32(len(chunk)-lengthBytes))
	if cw.buf = le.AppendUint32(cw.buf, crc32.Checksum(chunk, castagnoli)); len(cw.buf) >= chunkTarget {
		cw.flush()
	}
}

func (cw *chunkWriter) flush() {
	if cw.err == nil && len(cw.buf) > 0 {
		var n int
		n, cw.err = cw.w.Write(cw.buf)
		cw.written += int64(n)
	}
	cw.buf = cw.buf[:0]
}
