package stream

import (
	"bytes"
	"errors"
	"io"
)

// Mark is what a cursor knows its file by, in a form that can be saved.
type Mark struct {
	// Before are the last bytes before Offset.
	Offset int64
	Before []byte
	// BeforeRows says that those are only of the line of types.
	BeforeRows bool
}

// Mark returns the cursor's.
func (c Cursor) Mark() Mark { return Mark{c.Offset, c.before, c.Offset == c.firstRow} }

// Check returns an error unless a file has the mark's bytes in their place.
func (m Mark) Check(file io.ReaderAt) error {
	found := make([]byte, len(m.Before))
	n, err := file.ReadAt(found, m.Offset-int64(len(found)))
	switch {
	case err != nil && !errors.Is(err, io.EOF):
		return err
	case !bytes.Equal(found[:n], m.Before):
		return errRewritten
	}
	return nil
}
