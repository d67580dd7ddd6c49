package stream

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"

	"golang.org/x/sys/unix"
)

// input is a [Writer]'s. It can wait for rows without taking them, since a row that has been taken must be written at once.
type input struct {
	Header
	from io.Reader
	// await returns once a read would not block. Waiting reports whether that is so now, as far as it can tell.
	await   func()
	waiting func() bool

	unread func(field string)
	fields Unread
	// The buffer begins with held bytes of an unfinished line.
	buffer []byte
	held   int
}

func newInput(h Header, from io.Reader, unread func(string)) *input {
	in := &input{Header: h, from: from, unread: unread, buffer: make([]byte, batchBytes)}
	if file, ok := from.(*os.File); ok {
		fd := int32(file.Fd()) //nolint:gosec // It is a C int.
		in.await = func() { isReadable(fd, -1) }
		in.waiting = func() bool { return isReadable(fd, 0) }
		return in
	}
	buffered := bufio.NewReaderSize(from, batchBytes)
	in.from = buffered
	in.await = func() { _, _ = buffered.Peek(1) } // The read gets any error again.
	in.waiting = func() bool { return false }
	return in
}

// ready is closed once a read would not block. A wait cannot be interrupted, so it may outlast the input's use.
func (in *input) ready() <-chan struct{} {
	ready := make(chan struct{})
	go func() {
		in.await()
		close(ready)
	}()
	return ready
}

// isReadable is also true if a read would fail.
func isReadable(fd int32, millis int) bool {
	for {
		n, err := unix.Poll([]unix.PollFd{{Fd: fd, Events: unix.POLLIN}}, millis)
		if !errors.Is(err, unix.EINTR) {
			return n > 0 || err != nil
		}
	}
}

// batch is the rows of one write.
type batch struct {
	rows []byte
	// lines counts the input's, up to the end of these rows.
	lines int
	// unended is as in [Cursor]. The producer may take that row for written, so no progress may pass it.
	unended bool
}

// drain reads once, and again while more has come meanwhile. With io.EOF or any other error, the batch still has the rows before it.
func (in *input) drain(b *batch) error {
	err := in.read(b)
	for err == nil && len(b.rows) < batchBytes && in.waiting() {
		err = in.read(b)
	}
	return err
}

func (in *input) read(b *batch) error {
	n, ended := in.from.Read(in.buffer[in.held:])
	text := in.buffer[:in.held+n]
	end := len(text)
	if !errors.Is(ended, io.EOF) {
		end = bytes.LastIndexByte(text, '\n') + 1
	}
	told := len(in.fields)
	failure := in.addRows(b, text[:end], &in.fields)
	for _, field := range in.fields[told:] {
		in.unread(field)
	}
	in.held = copy(in.buffer, text[end:])
	switch {
	case failure != nil:
	case in.held == len(in.buffer):
		failure = fmt.Errorf("it is over the limit of %d MiB", batchBytes>>20)
	case ended != nil && !errors.Is(ended, io.EOF):
		failure = ended
	default:
		b.unended, failure = awaitsNewline(in.buffer[:in.held])
	}
	if failure != nil {
		return fmt.Errorf("line %d of the input, and those after it, were not written: %w", b.lines+1, failure)
	}
	return ended
}

// addRows stops before a line that is no row.
func (h Header) addRows(b *batch, text []byte, fields *Unread) error {
	row := h.NewRow()
	for line := range bytes.Lines(text) {
		if b.lines == 0 {
			line = bytes.TrimPrefix(line, byteOrderMark)
		}
		if len(bytes.TrimSpace(line)) > 0 {
			with := *fields
			if err := h.ParseRow(row, line, &with); err != nil {
				return err
			}
			*fields = with
			b.rows = append(append(b.rows, bytes.TrimSpace(line)...), '\n')
		}
		b.lines++
	}
	return nil
}
