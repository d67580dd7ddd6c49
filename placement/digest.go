package placement

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"
)

// Every digest is a sum, modulo 2^64, of hashes of single items. A sum does not
// depend on order or on the shape of a tree, and a change updates it by
// subtracting and adding. It guards against accidents, not against forgery.
// What is hashed is part of the format: see formatPlain.

var le = binary.LittleEndian

func (a *arena) hashRow(r *row) uint64 {
	const fixed = 40
	name := fixed + 4*len(r.slots)
	if len(a.hash) < name+len(r.name) {
		a.hash = make([]byte, 2*(name+len(r.name)))
	}
	b := a.hash[:name+len(r.name)]
	head := (*[fixed]byte)(b)
	le.PutUint64(head[0:], r.id)
	le.PutUint64(head[8:], uint64(r.start))
	le.PutUint64(head[16:], uint64(r.end))
	le.PutUint64(head[24:], uint64(r.rows))
	le.PutUint64(head[32:], uint64(len(r.slots))<<32|uint64(uint32(r.partition)))
	for i, v := range r.slots {
		le.PutUint32(b[fixed+4*i:], uint32(v))
	}
	copy(b[name:], r.name)
	hash := xxh3.HashSeed(b, uint64(r.bytes)) // A seed of 0 is none, so a row with no size hashes as in formatPlain.
	if r.bounds != "" {
		hash = xxh3.HashStringSeed(string(r.bounds), hash)
	}
	return hash
}

func hashServer(s *Server) uint64 { return xxh3.Hash(appendServer(nil, s)) }

// hashHeading covers what a table has besides segments.
func hashHeading(name string, settings Attrs) uint64 {
	return xxh3.Hash(appendAttrs(appendString(nil, name), settings))
}

// hashTable mixes a table's sum with its heading, so that moving a segment to
// another table changes the snapshot's digest.
func hashTable(heading uint64, t tree) uint64 {
	var b [24]byte
	le.PutUint64(b[0:], heading)
	le.PutUint64(b[8:], t.sum)
	le.PutUint64(b[16:], uint64(t.count))
	return xxh3.Hash(b[:])
}
