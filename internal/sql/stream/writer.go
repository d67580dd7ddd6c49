package stream

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// touchEvery is how often an idle [Writer] says that it has no more rows.
	touchEvery = 100 * time.Millisecond
	// endWithin is how long it waits for another producer to end a line.
	endWithin = time.Second
)

// Writer is a stream's producer. Several may share a file, since each writes whole lines under a lock.
type Writer struct {
	Header
	file *os.File
	// sync is the file's, which a test can slow.
	sync func() error
}

// OpenWriter opens a stream. If there is none it begins one, with a new id and a line of types.
// The types may be left out for a stream that exists.
func OpenWriter(path, types string) (*Writer, error) {
	flags := os.O_RDWR | os.O_APPEND
	var wanted Header
	if types != "" {
		var err error
		if wanted, err = ParseHeader([]byte(types)); err != nil {
			return nil, fmt.Errorf(`the types must be like {"ts":"TIMESTAMP"}: %w`, err)
		}
		if wanted.ID != "" {
			return nil, fmt.Errorf("leave %q out of the types: each file gets an id of its own", idField)
		}
		flags |= os.O_CREATE
	}
	file, err := os.OpenFile(path, flags, 0o666) //nolint:gosec // As a shell would, since servers may run as another user.
	if err != nil {
		return nil, err
	}
	w := &Writer{file: file, sync: file.Sync}
	if err := w.locked(func() error { return w.begin(wanted) }); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return w, nil
}

// begin gives an empty file its first line, and checks that rows can be added.
func (w *Writer) begin(wanted Header) error {
	size, err := w.file.Seek(0, io.SeekEnd)
	if err != nil {
		return err
	}
	if size == 0 && wanted.Columns != nil {
		wanted.ID = rand.Text()
		if _, err := w.file.Write(wanted.Line()); err != nil {
			return err
		}
	}
	first, err := At(w.file, 0)
	if err != nil {
		return err
	}
	if wanted.Columns != nil && !slices.Equal(wanted.Columns, first.Columns) {
		return errors.New("it has other columns or types: begin a new file for these")
	}
	if err := w.checkEnd(); err != nil {
		return err
	}
	w.Header = first.Header
	return w.file.Sync()
}

func (w *Writer) locked(do func() error) error {
	if err := unix.Flock(int(w.file.Fd()), unix.LOCK_EX); err != nil {
		return err
	}
	return errors.Join(do(), unix.Flock(int(w.file.Fd()), unix.LOCK_UN))
}

// Close ends the producer's word. The stream's progress stops there.
func (w *Writer) Close() error { return w.file.Close() }

// Copy appends the rows of in, until it or ctx ends. While none comes, it keeps the stream's progress moving.
// It stops before a line that is no row, and calls unread once for each field that the first line does not name.
//
// Each write and touch dates the file, and so says that it has every row up to then. So neither may happen while a row waits
// in the input: whatever can be slow comes before the last look at that, or runs beside it.
func (w *Writer) Copy(ctx context.Context, from io.Reader, unread func(field string)) error {
	in := newInput(w.Header, from, unread)
	ready := in.ready()
	ticks := time.NewTicker(touchEvery)
	defer ticks.Stop()
	var written batch
	var syncing <-chan error // It is nil while no sync runs.
	lastSync := func() (err error) {
		if syncing != nil {
			err = <-syncing
		}
		return errors.Join(err, w.file.Sync())
	}
	for unsynced := false; ; {
		var err, ended error
		select {
		case <-ready:
			b := batch{lines: written.lines}
			if ended, err = w.write(in, &b); err == nil {
				written, unsynced = b, true
			}
			if err == nil && ended == nil {
				ready = in.ready()
			}
		case err = <-syncing:
			syncing = nil
		case <-ticks.C:
			if unsynced && syncing == nil {
				syncing, unsynced = inBackground(w.sync), false
			}
			if !written.unended {
				err = w.touch(in)
			}
		case <-ctx.Done():
			err = ctx.Err()
		}
		switch {
		case err != nil:
			return errors.Join(fmt.Errorf("it may lack the rows from line %d of the input on: %w", written.lines+1, err), lastSync())
		case ended == io.EOF: //nolint:errorlint // Any other wraps a failure.
			return lastSync()
		case ended != nil:
			return errors.Join(ended, lastSync())
		}
	}
}

func inBackground(do func() error) <-chan error {
	done := make(chan error, 1)
	go func() { done <- do() }()
	return done
}

// write appends all that the input has. Ended is why that has no more, if so.
func (w *Writer) write(in *input, b *batch) (ended, _ error) {
	err := w.locked(func() error {
		unfit := w.checkName()
		if unfit == nil {
			unfit = w.checkEnd()
		}
		if ended = in.drain(b); len(b.rows) == 0 {
			return nil
		}
		if unfit != nil {
			return unfit
		}
		_, err := w.file.Write(b.rows)
		return err
	})
	return ended, err
}

// checkEnd keeps a row from being joined to part of a line, as a writer leaves if it is killed or its disk fills.
// It cuts nothing off, since a producer that takes no lock may yet end that line.
func (w *Writer) checkEnd() error {
	for began := time.Now(); ; time.Sleep(touchEvery / 10) {
		size, err := w.file.Seek(0, io.SeekEnd)
		if err != nil {
			return err
		}
		last := make([]byte, 1)
		if _, err := w.file.ReadAt(last, size-1); err != nil || last[0] == '\n' {
			return err
		}
		if time.Since(began) >= endWithin {
			return w.explainEnd(size)
		}
	}
}

func (w *Writer) explainEnd(size int64) error {
	tail := make([]byte, min(size, batchBytes))
	start := size - int64(len(tail))
	if _, err := w.file.ReadAt(tail, start); err != nil {
		return err
	}
	newline := bytes.LastIndexByte(tail, '\n')
	if newline < 0 {
		return fmt.Errorf("its last line has no newline, and is over the limit of %d MiB: cut it off", batchBytes>>20)
	}
	return fmt.Errorf("its last line has no newline, and would spoil the next row: if its producer has died, run `truncate -s %d %q`, and send that row again",
		start+int64(newline)+1, w.file.Name())
}

// touch dates the file by its file system's clock, as a write does.
func (w *Writer) touch(in *input) error {
	if err := w.checkName(); err != nil || in.waiting() {
		return err
	}
	return unix.Futimes(int(w.file.Fd()), nil)
}

// checkName keeps rows out of a file in which no server would look for them.
func (w *Writer) checkName() error {
	opened, err := w.file.Stat()
	if err != nil {
		return err
	}
	if named, err := os.Stat(w.file.Name()); err != nil || !os.SameFile(opened, named) {
		return errors.Join(errors.New("it has been renamed, deleted or replaced, so no more rows were written"), err)
	}
	if _, err := w.file.ReadAt(make([]byte, 1), 0); err != nil {
		return fmt.Errorf("it has been emptied, so no more rows were written: %w", err)
	}
	return nil
}
