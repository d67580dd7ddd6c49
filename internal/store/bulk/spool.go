package bulk

import (
	"bufio"
	"bytes"
	"cmp"
	"io"
	"os"

	"github.com/klauspost/compress/s2"
	"github.com/zeebo/xxh3"

	"github.com/tidemark/tidemark/internal/durable"
)

// spool keeps ops on disk until a whole file is known to be good.
//
// Changes to one table take turns at its name index, and most files list one
// table after another. So tables are dealt to strands, and the strands are read
// back by turns, which lets changes in flight together work on different tables.
type spool struct {
	dir     string
	strands [8]*strand
}

type strand struct {
	file       *os.File
	w          *s2.Writer
	r          *bufio.Scanner
	size, read int64
}

// add writes one op, made of parts.
func (s *spool) add(table string, parts ...[]byte) error {
	at := &s.strands[xxh3.HashString(table)%uint64(len(s.strands))]
	if *at == nil {
		file, err := durable.Scratch(s.dir)
		if err != nil {
			return err
		}
		*at = &strand{file: file, w: s2.NewWriter(file, s2.WriterConcurrency(1), s2.WriterBlockSize(256<<10))}
	}
	st := *at
	for _, part := range append(parts, []byte{'\n'}) {
		if _, err := st.w.Write(part); err != nil {
			return err
		}
		st.size += int64(len(part))
	}
	return nil
}

// replay gives b every op. Strands go at a pace that has them end together.
func (s *spool) replay(b *batcher) error {
	for st := s.furthestBehind(); st != nil; st = s.furthestBehind() {
		if st.r == nil {
			if err := st.rewind(); err != nil {
				return err
			}
		}
		for end := min(st.size, st.read+int64(b.maxBytes)*15/16); st.read < end; st.read += int64(len(st.r.Bytes())) + 1 {
			if !st.r.Scan() {
				return cmp.Or(st.r.Err(), io.ErrUnexpectedEOF)
			}
			if err := b.add(bytes.Clone(st.r.Bytes())); err != nil {
				return err
			}
		}
		if st.read < st.size { // Otherwise the next strand fills the change.
			b.flush()
		}
	}
	return nil
}

func (s *spool) furthestBehind() (behind *strand) {
	least := 1.0
	for _, st := range s.strands {
		if st != nil && float64(st.read)/float64(st.size) < least {
			behind, least = st, float64(st.read)/float64(st.size)
		}
	}
	return behind
}

func (st *strand) rewind() error {
	if err := st.w.Close(); err != nil {
		return err
	}
	st.r = bufio.NewScanner(s2.NewReader(st.file))
	st.r.Buffer(make([]byte, 64<<10), 2*MaxLineBytes)
	_, err := st.file.Seek(0, io.SeekStart)
	return err
}

func (s *spool) close() {
	for _, st := range s.strands {
		if st != nil {
			_ = st.file.Close()
		}
	}
}
