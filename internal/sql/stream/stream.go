// Package stream reads and writes a file of JSON Lines that is only appended to. Its first line has the file's id, and gives
// the columns' types as a Parquet file's footer would:
//
//	{"#id":"N4KQ7WZ2XHCE5TJ3RB6YAMDUVF","ts":"TIMESTAMP","page":"VARCHAR","ms":"BIGINT"}
//	{"ts":"2024-03-08T10:00:00Z","page":"/a","ms":31}
package stream

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"
)

// batchBytes is the most that is read at once, and so the longest line.
const batchBytes = 4 << 20

// memoBytes is how much of what it has read a cursor compares, to notice a file that was rewritten.
const memoBytes = 1024

// Cursor is a place between two lines. It is a value, so a caller that fails to store rows can read them again.
type Cursor struct {
	Header
	Offset int64
	// First is a digest of the first row that it read, or empty.
	First  string
	Unread Unread
	// Unended says that a whole row follows, which lacks only its newline.
	Unended  bool
	before   []byte
	firstRow int64
}

// At returns a cursor at the line that starts at an offset. 0 stands for the first row.
func At(file io.ReaderAt, offset int64) (c Cursor, _ error) {
	line, err := bufio.NewReader(io.NewSectionReader(file, 0, batchBytes)).ReadBytes('\n')
	if err == nil {
		c.Header, err = ParseHeader(line)
	} else if _, bad := awaitsNewline(line); bad != nil {
		err = bad
	}
	if err != nil {
		return c, fmt.Errorf("it must begin with a whole line of types in UTF-8, as `tidemark-sql append` writes: %w", err)
	}
	c.firstRow = int64(len(line))
	c.Offset = cmp.Or(offset, c.firstRow)
	c.before = make([]byte, min(c.Offset, memoBytes))
	if _, err := file.ReadAt(c.before, c.Offset-int64(len(c.before))); err != nil || c.before[len(c.before)-1] != '\n' {
		return c, errors.Join(fmt.Errorf("no line starts at byte %d", offset), err)
	}
	return c, nil
}

// Next reads some of the whole lines in a file's first size bytes. If there is none, the cursor does not move.
func (c Cursor) Next(file io.ReaderAt, size int64) (rows Rows, _ Cursor, _ error) {
	if size < c.Offset {
		return Rows{}, c, errRewritten
	}
	text := make([]byte, int64(len(c.before))+min(size-c.Offset, batchBytes))
	if _, err := file.ReadAt(text, c.Offset-int64(len(c.before))); err != nil {
		return Rows{}, c, err
	}
	fresh, same := bytes.CutPrefix(text, c.before)
	if !same {
		return Rows{}, c, errRewritten
	}
	whole := fresh[:bytes.LastIndexByte(fresh, '\n')+1]
	next := c
	if len(whole) == 0 {
		var err error
		if next.Unended, err = awaitsNewline(fresh); err != nil {
			return Rows{}, c, fmt.Errorf("the line at byte %d: %w", c.Offset, err)
		}
		if len(fresh) == batchBytes {
			return Rows{}, c, fmt.Errorf("the line at byte %d is over the limit of %d MiB", c.Offset, batchBytes>>20)
		}
		return Rows{}, next, nil
	}
	next.Unended = false
	row, lines := c.NewRow(), bytes.Count(whole, []byte("\n"))
	for line := range bytes.Lines(whole) {
		if len(bytes.TrimSpace(line)) > 0 {
			if err := c.ParseRow(row, line, &next.Unread); err != nil {
				return Rows{}, c, fmt.Errorf("the line at byte %d: %w", next.Offset, err)
			}
			c.Add(&rows, row, lines)
			if next.First == "" {
				next.First = fmt.Sprintf("%x", sha256.Sum256(line))
			}
		}
		next.Offset += int64(len(line))
		if rows.Len()*len(c.Columns) > batchBytes { // Short lines can stand for many NULLs.
			break
		}
	}
	read := text[:len(c.before)+int(next.Offset-c.Offset)]
	next.before = slices.Clone(read[max(0, len(read)-memoBytes):])
	return rows, next, nil
}

var errRewritten = errors.New("it has been cut short or rewritten, and may only be appended to")
