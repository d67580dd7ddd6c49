package consensus

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"os"

	"go.etcd.io/bbolt"
)

// To find a database's free pages, bbolt walks the others in a goroutine of its own. Any fault that it meets there can
// end the process, even one that it reports. Its interface does not give the pages, so this file walks them first.
// The layout is that of bbolt's format 2, which bbolt checks on opening.

type pageHeader struct {
	ID           uint64
	Flags, Count uint16
	Overflow     uint32 // So many more pages belong to this one.
}

const (
	branchPage, leafPage        = 1, 2
	bucketElement               = 1
	pageHeaderSize, elementSize = 16, 16
	bucketHeaderSize            = 16 // It begins with the bucket's root, which is zero if the bucket lies within the value.
)

// pageWalk visits each page of a database at most once.
type pageWalk struct {
	file            io.ReaderAt
	pageSize, pages uint64
	seen            map[uint64]bool
}

// checkPages fails unless the pages are a tree within the file, with their keys in order.
func checkPages(tx *bbolt.Tx) error {
	file, err := os.Open(tx.DB().Path())
	if err != nil {
		return err
	}
	defer file.Close()
	size := uint64(tx.DB().Info().PageSize)
	w := pageWalk{file: file, pageSize: size, pages: uint64(tx.Size()) / size, seen: map[uint64]bool{}}
	return w.check(uint64(tx.Cursor().Bucket().Root()), nil, nil)
}

// check takes a page whose keys must be at least from, and less than below unless that is nil.
func (w *pageWalk) check(id uint64, from, below []byte) error {
	h, elements, err := w.read(id)
	if err != nil {
		return fmt.Errorf("page %d: %w", id, err)
	}
	for i, e := range elements {
		next := below
		if i+1 < len(elements) {
			next = elements[i+1].key
		}
		switch {
		case bytes.Compare(e.key, from) < 0 || next != nil && bytes.Compare(e.key, next) >= 0:
			err = fmt.Errorf("page %d: key %d is out of order", id, i)
		case h.Flags == branchPage:
			err = w.check(e.child, e.key, next)
		case e.child != 0:
			err = w.check(e.child, nil, nil)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (w *pageWalk) read(id uint64) (h pageHeader, elements []element, _ error) {
	at := int64(min(id, w.pages) * w.pageSize)
	if err := binary.Read(io.NewSectionReader(w.file, at, pageHeaderSize), binary.NativeEndian, &h); err != nil {
		return h, nil, err
	}
	span, inTree := 1+uint64(h.Overflow), h.Flags == leafPage || h.Flags == branchPage && h.Count > 0
	if !inTree || h.ID != id || id >= w.pages || span > w.pages-id {
		return h, nil, fmt.Errorf("its header is %+v", h)
	}
	for part := id; part < id+span; part++ {
		if w.seen[part] {
			return h, nil, fmt.Errorf("page %d is in two places", part)
		}
		w.seen[part] = true
	}
	page := make([]byte, span*w.pageSize)
	if _, err := w.file.ReadAt(page, at); err != nil {
		return h, nil, err
	}
	for i := range int(h.Count) {
		e, fits := readElement(page[pageHeaderSize+elementSize*i:], h.Flags)
		if !fits {
			return h, nil, fmt.Errorf("element %d does not fit in it", i)
		}
		elements = append(elements, e)
	}
	return h, elements, nil
}

// element is a key, and the page below it. In a leaf, that is a bucket's root or zero.
type element struct {
	key   []byte
	child uint64
}

// readElement takes a page from the element on, since that is where its key's place counts from.
//
//	in a branch: place (4), key's size (4), child (8)
//	in a leaf:   flags (4), place (4), key's size (4), value's size (4)
func readElement(rest []byte, kind uint16) (e element, fits bool) {
	if len(rest) < elementSize {
		return e, false
	}
	field := func(n int) uint64 { return uint64(binary.NativeEndian.Uint32(rest[4*n:])) }
	place, keySize, valueSize := field(1), field(2), field(3)
	if kind == branchPage {
		place, keySize, valueSize = field(0), field(1), 0
		e.child = binary.NativeEndian.Uint64(rest[8:])
	}
	isBucket := kind == leafPage && field(0)&bucketElement != 0
	if place+keySize+valueSize > uint64(len(rest)) || isBucket && valueSize < bucketHeaderSize {
		return e, false
	}
	e.key = rest[place:][:keySize]
	if isBucket {
		e.child = binary.NativeEndian.Uint64(rest[place+keySize:])
	}
	return e, true
}
