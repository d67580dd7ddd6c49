package stream

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/go-faster/jx"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/strictjson"
)

// The limits bound what a producer that puts data in its fields' names can make a server remember.
const mostUnread, longestUnread = 100, 255

// Unread are the fields that have a value in some row, and that the first line does not name.
type Unread []string

// Has compares names as SQL does.
func (u Unread) Has(name string) bool {
	name = duck.Fold(name)
	return slices.ContainsFunc(u, func(field string) bool { return duck.Fold(field) == name })
}

// passOver skips a field's value, and notes its name. Copies of u stay as they are.
func (u *Unread) passOver(name string, d *jx.Decoder) error {
	if d.Next() == jx.Null {
		return d.Null()
	}
	switch {
	case name == idField:
		return errors.New("only the first line may have it")
	case name == "" || len(name) > longestUnread:
		return fmt.Errorf("a field needs a name of 1 to %d bytes", longestUnread)
	case u.Has(name):
	case len(*u) == mostUnread:
		return fmt.Errorf("the rows have over %d fields that the first line does not name", mostUnread)
	default:
		*u = append(slices.Clip(*u), name)
	}
	_, err := strictjson.Raw(d)
	return err
}

// Skim is [Cursor.Next] for a caller that wants only the cursor's Unread. It goes on past bad lines.
func (c Cursor) Skim(file io.ReaderAt, size int64) (Cursor, error) {
	text := make([]byte, max(0, min(size-c.Offset, batchBytes)))
	if _, err := file.ReadAt(text, c.Offset); err != nil {
		return c, err
	}
	// A line that is over the limit is taken in parts, of which none is a row.
	if end := bytes.LastIndexByte(text, '\n'); end >= 0 {
		text = text[:end+1]
	}
	for line := range bytes.Lines(text) {
		_ = eachField(line, func(name []byte, d *jx.Decoder) error { // A bad line has no values to lose.
			if _, known := c.place(name); known {
				return d.Skip()
			}
			return c.Unread.passOver(string(name), d)
		})
	}
	c.Offset += int64(len(text))
	return c, nil
}
