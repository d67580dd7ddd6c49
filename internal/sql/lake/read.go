package lake

import (
	"bytes"
	"compress/gzip"
	"context"
	"fmt"
	"io"

	"github.com/tidemark/tidemark/internal/sql/source"
)

// survive turns a panic into an error. The libraries that decode a table's files trust them to be sound.
func survive(err *error) {
	if cause := recover(); cause != nil {
		*err = fmt.Errorf("it is damaged: its decoder failed with %v", cause)
	}
}

// mostLogBytes bounds one file of a log, unzipped.
const mostLogBytes = 1 << 30

func readAll(ctx context.Context, uri string) ([]byte, error) {
	opened, err := source.Open(ctx, uri)
	if err != nil {
		return nil, fmt.Errorf("cannot read %q: %w", uri, err)
	}
	defer opened.Bytes.Close()
	text, err := readWhole(opened)
	if err == nil && bytes.HasPrefix(text, []byte("\x1f\x8b")) {
		var unzipped io.Reader
		if unzipped, err = gzip.NewReader(bytes.NewReader(text)); err == nil {
			text, err = readBounded(unzipped)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("cannot read %q: %w", uri, err)
	}
	return text, nil
}

// readWhole holds a file to its size, since a commit that is cut between two lines passes for a shorter one.
func readWhole(opened source.File) ([]byte, error) {
	text, err := readBounded(opened.Bytes)
	if err == nil && int64(len(text)) != opened.Size {
		err = fmt.Errorf("%d of its %d bytes came, so it was cut short or %w", len(text), opened.Size, source.ErrChanged)
	}
	return text, err
}

func readBounded(r io.Reader) ([]byte, error) {
	text, err := io.ReadAll(io.LimitReader(r, mostLogBytes+1))
	if len(text) > mostLogBytes {
		return nil, fmt.Errorf("it is over the limit of %d MiB", mostLogBytes>>20)
	}
	return text, err
}
