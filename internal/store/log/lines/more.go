package lines

import (
	"bytes"

	"github.com/go-faster/jx"
)

// In a plain read of the placement, each line of a table but its last has a space before its closing brace.
// So a saved read shows that it was cut within a table, at whatever byte. A field or a closing line
// would say so more plainly, but every reader of placement lines would have to know it.
const moreFollow = " }"

// MarkMoreFollow marks the line that w has just been given.
func MarkMoreFollow(w *jx.Writer) { w.Buf = append(w.Buf[:len(w.Buf)-len("}")], moreFollow...) }

// MarkMoreExported is [MarkMoreFollow] for an export. Those are piped through tools such as jq, which keep fields and drop spaces.
func MarkMoreExported(w *jx.Writer) { w.Buf = append(w.Buf[:len(w.Buf)-len("}")], `,"more":true}`...) }

// SaysMoreFollow reports whether a line has the mark. One that is spaced throughout does not.
func SaysMoreFollow(line []byte) bool {
	return bytes.HasSuffix(line, []byte(moreFollow)) && bytes.HasPrefix(line, []byte(`{"table":"`))
}
