package placement

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
)

// This file lets a snapshot of some tables move on without the other tables' deltas.
// It can then prove only what it holds, which is what [Snapshot.DigestOf] covers.

// DigestOf summarises the servers and the named tables, which must be distinct. It
// is the same for every snapshot of one version that follows those tables.
//
// Internal use only.
func (s *Snapshot) DigestOf(tables []string) uint64 {
	sum := s.servers.sum
	for _, name := range tables {
		sum += s.Table(name).Digest()
	}
	return sum
}

// ApplyExcerpt is [Snapshot.Apply] for a delta that is lean, or a snapshot that has
// missed changes to tables that it leaves out. It checks each table that it changes.
// The servers and the whole are for the caller to check.
//
// Internal use only.
func (s *Snapshot) ApplyExcerpt(d *Delta) (*Snapshot, error) {
	if !d.sealed {
		return nil, fmt.Errorf("%w: version %d is not sealed", ErrInvalid, d.Version)
	}
	next, err := s.next(d)
	if errors.Is(err, ErrInvalid) {
		return nil, fmt.Errorf("%w at version %d: %w", ErrDigest, d.Version, err)
	} else if err != nil {
		return nil, err
	}
	for i := range d.Tables {
		td := &d.Tables[i]
		if t := next.Stored(td.Name); t != nil && t.digest != td.digest {
			return nil, fmt.Errorf("%w at version %d: table %q is %016x, want %016x", ErrDigest, d.Version, td.Name, t.digest, td.digest)
		}
	}
	return next, nil
}

// WithOthers returns a snapshot of some tables whose Digest is whole, by taking the
// tables that it leaves out to be whatever makes up the difference. So it goes on
// reporting the store's digest, and its checkpoints keep their format.
//
// Internal use only.
func (s *Snapshot) WithOthers(whole uint64) *Snapshot {
	if s.only == nil || s.Digest() == whole {
		return s
	}
	// Any table that is left out can carry the difference, whether it exists or not.
	name := "others"
	for s.only[name] {
		name += "_"
	}
	stand := skippedTable(name, s.tables.get(name).Digest()+whole-s.Digest())
	next := *s
	next.tables = s.tables.with([]*Table{stand}, nil)
	return &next
}

// Only returns d less its facts, and every table but the named ones, for [Snapshot.ApplyExcerpt].
//
// Internal use only.
func (d *Delta) Only(tables []string) *Delta {
	part := *d
	part.Tables, part.Facts = nil, nil
	for i := range d.Tables {
		if slices.Contains(tables, TableOf(d.Tables[i].Name)) {
			part.Tables = append(part.Tables, d.Tables[i])
		}
	}
	return &part
}

// DeltaHeading is what the first few bytes of an encoded delta say.
type DeltaHeading struct {
	Version Version
	Digest  uint64
	// Mixed means that only the whole delta tells which tables it changes: there
	// are several, or it changes servers too.
	Mixed bool
	// Table, unless Mixed, is the one that it changes or stages for, if any. It refers to the encoding.
	Table []byte
}

// PeekDelta reads a heading in constant time, and does not check the checksum.
// Whatever it cannot read is Mixed.
func PeekDelta(b []byte) DeltaHeading {
	d := newDecoder(b)
	d.format()
	h := DeltaHeading{Version: d.Uint(), Digest: d.fixed64(), Mixed: true}
	if servers := d.Uint(); servers > 0 {
		return h
	}
	if retired := d.Uint(); retired > 0 {
		return h
	}
	tables := d.Uint()
	if tables == 1 {
		h.Table = bytes.TrimPrefix(d.Bytes(), []byte(stagedMark))
	}
	h.Mixed = tables > 1 || d.Err() != nil
	return h
}

// AppendLean appends an encoded delta with its checksum left out and its digest
// zeroed. Those do not compress, and a batch of deltas needs only one of each.
func AppendLean(b, encoded []byte) []byte {
	from := len(b)
	b = append(b, encoded[:max(0, len(encoded)-crc32.Size)]...)
	if lean := b[from:]; len(lean) > 0 {
		d := newDecoder(lean[1:]) // after the format
		d.Uint()                  // the version
		digest := d.Rest()
		clear(digest[:min(8, len(digest))])
	}
	return b
}

// DecodeLean reads what [AppendLean] wrote, for [Snapshot.ApplyExcerpt].
func DecodeLean(lean []byte) (*Delta, error) {
	encoded := append(make([]byte, 0, len(lean)+crc32.Size), lean...)
	return DecodeDelta(le.AppendUint32(encoded, crc32.Checksum(lean, castagnoli)))
}
