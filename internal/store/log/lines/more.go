package lines

import (
	"bufio"
	"bytes"
	"io"

	"github.com/go-faster/jx"
)

// In a read of the placement, each line of a table but its last says that more follow. So a saved
// read shows that it was cut within a table, at whatever byte.
//
// The mark is a null "to", which tools such as jq keep. That field is an op's, so no writer's placement
// line has it, and earlier builds pass over it where they would refuse a new one.
// Those builds write and read only the space.
const (
	nullTo      = `,"to":null`
	spacedBrace = " }"
)

// MarkMoreFollow marks the line that w has just been given.
func MarkMoreFollow(w *jx.Writer) {
	w.Buf = append(w.Buf[:len(w.Buf)-len("}")], nullTo+spacedBrace...)
}

// SaysMoreFollow reports whether a line has the mark's space. One that is spaced throughout does not.
func SaysMoreFollow(line []byte) bool {
	return bytes.HasSuffix(line, []byte(spacedBrace)) && bytes.HasPrefix(line, []byte(`{"table":"`))
}

// Remarked returns a read of the placement, with the whole mark on each line that has only its space.
func Remarked(read io.Reader) io.Reader { return &remarker{lines: bufio.NewReaderSize(read, 64<<10)} }

type remarker struct {
	lines *bufio.Reader
	line  jx.Writer // What is left of the one in hand.
	err   error     // It comes after that.
}

func (r *remarker) Read(p []byte) (int, error) {
	n := 0
	for n < len(p) {
		if len(r.line.Buf) == 0 && r.err != nil {
			return n, r.err
		}
		if len(r.line.Buf) == 0 {
			r.next()
		}
		copied := copy(p[n:], r.line.Buf)
		r.line.Buf = r.line.Buf[copied:]
		n += copied
	}
	return n, nil
}

func (r *remarker) next() {
	r.line.Buf, r.err = r.lines.ReadBytes('\n')
	text, ended := bytes.CutSuffix(r.line.Buf, []byte("\n"))
	if !SaysMoreFollow(text) || bytes.HasSuffix(text, []byte(nullTo+spacedBrace)) {
		return
	}
	r.line.Buf = text
	MarkMoreFollow(&r.line)
	if ended {
		r.line.Buf = append(r.line.Buf, '\n')
	}
}
