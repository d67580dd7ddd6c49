package placement

// AppendRecord is [Delta.AppendBinary] for a delta that need not be sealed,
// being a record of servers and segments and not a change. [DecodeDelta] reads
// it, but it has no digests, so no snapshot will apply it.
//
// Internal use only.
func (d *Delta) AppendRecord(b []byte) ([]byte, error) {
	record := *d
	record.sealed = true
	return record.AppendBinary(b)
}
