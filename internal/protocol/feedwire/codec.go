package feedwire

import (
	"encoding/binary"

	"github.com/tidemark/tidemark/internal/protocol/logentry"
	"github.com/tidemark/tidemark/internal/protocol/varint"
)

// codec writes or reads a message's fields, so that each layout is stated once.
// A field that is wholly absent reads as zero, and bytes after the last known
// field are ignored: that is how two builds share one protocol version.
type codec struct {
	reading bool
	in      varint.Cursor // when reading
	buf     []byte        // when writing
}

// optional reports whether to go on to a message's last fields, which are written only if they are set.
func (c *codec) optional(set bool) bool { return c.reading || set }

func (c *codec) number(v *uint64) {
	switch {
	case !c.reading:
		c.buf = binary.AppendUvarint(c.buf, *v)
	case c.in.Len() > 0:
		*v = c.in.Uint()
	}
}

func (c *codec) flag(v *bool) {
	var n uint64
	if *v {
		n = 1
	}
	c.number(&n)
	if c.reading {
		*v = n != 0
	}
}

// length carries the size of something whose every element takes a byte or more.
func (c *codec) length(size int) int {
	n := uint64(size)
	c.number(&n)
	if c.reading && n > uint64(c.in.Len()) {
		c.in.Fail(varint.ErrMalformed)
		return 0
	}
	return int(n)
}

// bytes, when reading, refers to the frame.
func (c *codec) bytes(v *[]byte) {
	n := c.length(len(*v))
	if c.reading {
		*v = c.in.Take(n)
	} else {
		c.buf = append(c.buf, *v...)
	}
}

func (c *codec) text(v *string) {
	b := []byte(*v)
	c.bytes(&b)
	if c.reading {
		*v = string(b)
	}
}

func (c *codec) texts(v *[]string) { list(c, v, (*codec).text) }

func list[T any](c *codec, v *[]T, item func(*codec, *T)) {
	n := c.length(len(*v))
	if c.reading && n > 0 {
		*v = make([]T, n)
	}
	for i := range *v {
		item(c, &(*v)[i])
	}
}

func (c *codec) hash(h *logentry.Hash) {
	switch {
	case !c.reading:
		c.buf = append(c.buf, h[:]...)
	case c.in.Len() > 0:
		copy(h[:], c.in.Take(len(h)))
	}
}

func (c *codec) position(p *logentry.Position) {
	c.number(&p.Version)
	c.hash(&p.Hash)
}

func (c *codec) mark(m *logentry.Mark) {
	c.number(&m.Version)
	c.number(&m.Stint)
}

// entries carries the position before the first, then each one's hash and delta.
// The store's own account of a change is most of an entry, and of no use to a follower.
func (c *codec) entries(list *[]logentry.Entry) {
	var at logentry.Position
	if len(*list) > 0 {
		at = logentry.Position{Version: (*list)[0].Version - 1, Hash: (*list)[0].Prev}
	}
	c.position(&at)
	n := c.length(len(*list))
	if !c.reading {
		for _, e := range *list {
			c.hash(&e.Hash)
			c.bytes(&e.Delta)
		}
		return
	}
	if n > c.in.Len()/len(at.Hash) {
		c.in.Fail(varint.ErrMalformed)
		return
	}
	*list = make([]logentry.Entry, n)
	for i := range *list {
		e := &(*list)[i]
		e.Version, e.Prev = at.Version+1, at.Hash
		c.hash(&e.Hash)
		c.bytes(&e.Delta)
		at = e.Position()
	}
}
