package placement

import "bytes"

// splicer writes dst as src with some stretches replaced, and lists what it copied.
type splicer struct {
	dst, src []byte
	to, from int // how far it has got in each
	copies   []copied
}

// copied is a stretch of dst that must equal a stretch of src.
type copied struct{ to, from, n int }

// replace copies src up to at and passes over skip bytes of it. It returns the
// rest of dst, whose first n bytes are for the caller to write.
func (s *splicer) replace(at, skip, n int) []byte {
	c := copied{s.to, s.from, copy(s.dst[s.to:], s.src[s.from:at])}
	s.copies, s.to, s.from = append(s.copies, c), c.to+c.n+n, at+skip
	return s.dst[c.to+c.n:]
}

func (s *splicer) finish() { s.replace(len(s.src)-padding, 0, 0) }

// faithful reports whether all that was copied still equals its source.
func (s *splicer) faithful() bool {
	for _, c := range s.copies {
		if !bytes.Equal(s.dst[c.to:][:c.n], s.src[c.from:][:c.n]) {
			return false
		}
	}
	return true
}

// spliceData copies the end of one column and the start of the next as one stretch.
func (s *splicer) spliceData(old *leaf, cuts []cut) {
	for col := range columns {
		width, from := old.offset.width(col), int(old.n)*int(old.offset[col])
		for i := 0; i < len(cuts) && width > 0; i++ {
			c := &cuts[i]
			out, in := c.rows()
			if dst := s.replace(from+c.at*width, out*width, in*width); in > 0 {
				le.PutUint64(dst, c.values[col]) // what follows overwrites the zeros
			}
		}
	}
	for i := range cuts {
		c := &cuts[i]
		copy(s.replace(c.nameFrom, c.nameTo-c.nameFrom, len(c.record)), c.record)
	}
	s.finish()
}

func (s *splicer) spliceReplicas(l *leaf, cuts []cut) {
	size := l.replicaBytes()
	for i := range cuts {
		c := &cuts[i]
		out, in := c.rows()
		if dst := s.replace(c.at*size, out*size, in*size); in > 0 {
			putSlots(dst, c.now.slots, l.slotWidth)
		}
	}
	s.finish()
}
