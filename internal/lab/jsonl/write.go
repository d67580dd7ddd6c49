package jsonl

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"iter"
	"os"
	"runtime"
	"strings"
	"sync"

	"github.com/klauspost/compress/zstd"
)

// Writer appends to a file. It is safe for concurrent use. After an error it
// drops what it is given, and Close reports the error.
type Writer struct {
	mu      sync.Mutex
	buf     *bufio.Writer
	closers []io.Closer
	err     error
}

// Create starts a file, which is compressed if its name ends in .zst.
func Create(path string) (*Writer, error) {
	f, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	if !strings.HasSuffix(path, ".zst") {
		return &Writer{buf: bufio.NewWriterSize(f, 64<<10), closers: []io.Closer{f}}, nil
	}
	z, err := zstd.NewWriter(f, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(1<<20))
	if err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return &Writer{buf: bufio.NewWriterSize(z, 64<<10), closers: []io.Closer{z, f}}, nil
}

// Write appends p as it is.
func (w *Writer) Write(p []byte) (int, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.buf.Write(p)
}

// Add appends v as one line.
func (w *Writer) Add(v any) {
	line, err := json.Marshal(v)
	w.mu.Lock()
	defer w.mu.Unlock()
	if err == nil {
		_, err = w.buf.Write(append(line, '\n'))
	}
	if w.err == nil {
		w.err = err
	}
}

// Close finishes the file.
func (w *Writer) Close() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	err := errors.Join(w.err, w.buf.Flush())
	for _, c := range w.closers {
		err = errors.Join(err, c.Close())
	}
	w.closers = nil
	return err
}

// WriteFile writes values to a new file, in order.
func WriteFile[T any](path string, values iter.Seq[T]) error {
	w, err := Create(path)
	if err != nil {
		return err
	}
	return errors.Join(Write(w, values), w.Close())
}

// Write writes values to w, in order.
func Write[T any](w io.Writer, values iter.Seq[T]) (err error) {
	ahead := make(chan chan block[byte], runtime.GOMAXPROCS(0))
	go func() {
		defer close(ahead)
		var batch []T
		flush := func() {
			done, full := make(chan block[byte], 1), batch
			ahead <- done
			go func() { done <- encode(full) }()
			batch = make([]T, 0, len(full))
		}
		for v := range values {
			if batch = append(batch, v); len(batch) == 2048 {
				flush()
			}
		}
		flush()
	}()
	for done := range ahead {
		b := <-done
		if err == nil {
			err = b.err
		}
		if err == nil {
			_, err = w.Write(b.values)
		}
	}
	return err
}

func encode[T any](values []T) block[byte] {
	var out bytes.Buffer
	enc := json.NewEncoder(&out)
	for i := range values {
		if err := enc.Encode(&values[i]); err != nil {
			return block[byte]{err: err}
		}
	}
	return block[byte]{values: out.Bytes()}
}

// Until yields the values of seq up to its first error, which it stores in *err.
func Until[T any](seq iter.Seq2[T, error], err *error) iter.Seq[T] {
	return func(yield func(T) bool) {
		for v, bad := range seq {
			if bad != nil {
				*err = bad
				return
			}
			if !yield(v) {
				return
			}
		}
	}
}
