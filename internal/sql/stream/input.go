package stream

import (
	"bytes"
	"errors"
	"fmt"
	"io"
)

// batch is what one read of a [Writer]'s input has brought.
type batch struct {
	rows []byte
	// lines counts the input's, up to the end of these rows.
	lines int
	// unended is as in [Cursor]. The producer may take that row for written, so no progress may pass it.
	unended bool
}

// readRows hands on the rows that it has read, whenever it may have to wait for the next.
func (h Header) readRows(in io.Reader, unread func(string), send func(batch) error) error {
	buffer := make([]byte, batchBytes)
	var fields Unread
	var held, lines int // The buffer begins with so many bytes of an unfinished line.
	for {
		n, ended := in.Read(buffer[held:])
		text := buffer[:held+n]
		end := len(text)
		if !errors.Is(ended, io.EOF) {
			end = bytes.LastIndexByte(text, '\n') + 1
		}
		b, told := batch{lines: lines}, len(fields)
		failure := h.addRows(&b, text[:end], &fields)
		for _, field := range fields[told:] {
			unread(field)
		}
		held, lines = copy(buffer, text[end:]), b.lines
		switch {
		case failure != nil:
		case held == len(buffer):
			failure = fmt.Errorf("it is over the limit of %d MiB", batchBytes>>20)
		case ended != nil && !errors.Is(ended, io.EOF):
			failure = ended
		default:
			b.unended, failure = awaitsNewline(buffer[:held])
		}
		if err := send(b); err != nil {
			return err
		}
		switch {
		case failure != nil:
			return fmt.Errorf("line %d of the input, and those after it, were not written: %w", lines+1, failure)
		case ended != nil:
			return nil
		}
	}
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
