package placement

import (
	"hash/crc32"
	"slices"
)

// factsWithin bounds the search for a delta's facts, which come last. Beside that much else they add little.
const factsWithin = 64 << 10

// WithoutFacts returns an encoded delta less its facts, for a snapshot that keeps none. Those are most of a small change.
// It returns encoded itself if that has no facts, cannot be read, or has over 64 KiB before them. The result depends on
// nothing else, so one member can tell what another sends.
//
// Internal use only.
func WithoutFacts(encoded []byte) []byte {
	body := encoded[:max(0, len(encoded)-crc32.Size)]
	start := body[:min(len(body), factsWithin)]
	d := newDecoder(start)
	format := d.format()
	if format < formatFacts {
		return encoded
	}
	d.Uint()    // The version.
	d.fixed64() // The digest.
	d.servers()
	d.serverIDs()
	for tables := d.Count(); tables > 0 && d.Err() == nil; tables-- {
		var td TableDelta
		d.tableHead(&td)
		d.passPuts(td.Name, format)
	}
	end := len(start) - d.Len()
	d.fixed64() // The digest of the facts.
	// A new checksum must not make a damaged delta look whole.
	if d.Uint() == 0 || d.Err() != nil || crc32.Checksum(body, castagnoli) != le.Uint32(encoded[len(body):]) {
		return encoded
	}
	var none Delta
	short := append(make([]byte, 0, end+16), body[:end]...)
	if format == formatFacts {
		short[0] = formatSizes
	} else {
		short = none.appendFacts(short)
	}
	return slices.Clip(le.AppendUint32(short, crc32.Checksum(short, castagnoli)))
}
