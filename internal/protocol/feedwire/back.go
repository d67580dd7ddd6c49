package feedwire

import (
	"encoding/binary"
	"io"

	"github.com/tidemark/tidemark/placement"
)

// The way back to a named version is a run of deltas. Each follows its length, and a length of 0 ends them.

// WriteBack writes one delta of a way back, or for nil its end.
func WriteBack(w io.Writer, d *placement.Delta) (err error) {
	b := make([]byte, 4)
	if d != nil {
		if b, err = d.AppendBinary(b); err != nil {
			return err
		}
	}
	binary.LittleEndian.PutUint32(b, uint32(len(b)-4))
	_, err = w.Write(b)
	return err
}

// ReadBack returns the next delta of a way back, or nil at its end.
func ReadBack(r io.Reader) (*placement.Delta, error) {
	var size uint32
	if err := binary.Read(r, binary.LittleEndian, &size); err != nil || size == 0 {
		return nil, err
	}
	encoded, err := io.ReadAll(io.LimitReader(r, int64(size)))
	if err != nil {
		return nil, err
	}
	return placement.DecodeDelta(encoded)
}
