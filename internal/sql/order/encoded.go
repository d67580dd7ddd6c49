package order

import (
	"io"
	"slices"

	// The standard library's takes over 60 ms to write and read a million rows. See journal/duckdbs-floor.md.
	"github.com/segmentio/asm/base64"
)

// WriteResult writes a server's whole result.
func WriteResult(result io.Writer, data []byte) error {
	_, err := result.Write(append(appendEncoded([]byte(`"`), data), '"'))
	return err
}

// WriteExported is WriteResult, for all that export writes.
func WriteExported(result io.Writer, export func(io.Writer) error) error {
	w := &resultWriter{to: result, text: []byte(`"`)}
	if err := export(w); err != nil {
		return err
	}
	_, err := result.Write(append(appendEncoded(w.text, w.unsent), '"'))
	return err
}

// blockBytes are encoded at a time, and so stay in the cache. As a multiple of three, they need no padding.
const blockBytes = 48 << 10

type resultWriter struct {
	to           io.Writer
	unsent, text []byte
}

func (w *resultWriter) Write(data []byte) (int, error) {
	rest := data
	for len(w.unsent)+len(rest) >= blockBytes {
		n := blockBytes - len(w.unsent)
		w.unsent, rest = append(w.unsent, rest[:n]...), rest[n:]
		w.text = appendEncoded(w.text, w.unsent)
		if _, err := w.to.Write(w.text); err != nil {
			return 0, err
		}
		w.unsent, w.text = w.unsent[:0], w.text[:0]
	}
	w.unsent = append(w.unsent, rest...)
	return len(data), nil
}

// ReadResult reports false for a JSON value that no SQL server wrote.
func ReadResult(value []byte) (data []byte, ok bool) {
	if len(value) < 2 || value[0] != '"' {
		return nil, false
	}
	return decoded(value[1 : len(value)-1])
}

// appendEncoded leaves room for a quote and a comma.
func appendEncoded(text, data []byte) []byte {
	n := base64.StdEncoding.EncodedLen(len(data))
	text = slices.Grow(text, n+2)
	base64.StdEncoding.Encode(text[len(text):][:n], data)
	return text[:len(text)+n]
}

func decoded(text []byte) (data []byte, ok bool) {
	data = make([]byte, base64.StdEncoding.DecodedLen(len(text)))
	n, err := base64.StdEncoding.Decode(data, text)
	return data[:n], err == nil
}
