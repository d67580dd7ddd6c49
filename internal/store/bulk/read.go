package bulk

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/tidemark/tidemark/internal/importer/textfile"
	"github.com/tidemark/tidemark/internal/store/refusal"
)

// The limits on an import, after any gzip is undone.
const (
	// MaxLineBytes has room for any line of an export: the most replicas, with
	// the longest names, and every byte of those written as an escape.
	MaxLineBytes = 32 << 20
	MaxLines     = 50_000_000 // Blank ones included.
	MaxBytes     = 16 << 30
)

// shortLineBytes is what a reader holds until it meets a longer line.
const shortLineBytes = 64 << 10

// askingForRoom splits lines, and calls makeRoom before the reader's buffer first grows.
func askingForRoom(makeRoom func() error) bufio.SplitFunc {
	makeRoom = sync.OnceValue(makeRoom)
	return func(data []byte, atEOF bool) (advance int, line []byte, err error) {
		advance, line, err = bufio.ScanLines(data, atEOF)
		if advance == 0 && len(data) >= shortLineBytes {
			err = makeRoom()
		}
		return advance, line, err
	}
}

// eachLine calls use with every line of r that is not blank, and its number.
func eachLine(r io.Reader, use func(line []byte, number int) error) error {
	return eachLineBy(r, bufio.ScanLines, use)
}

func eachLineBy(r io.Reader, split bufio.SplitFunc, use func(line []byte, number int) error) error {
	text, err := textfile.Unpack(r)
	if err != nil {
		return refusal.New(refusal.Malformed, "reading gzip: %v", err)
	}
	scanner := bufio.NewScanner(text)
	scanner.Buffer(make([]byte, shortLineBytes), MaxLineBytes)
	scanner.Split(split)
	number, size := 0, int64(0)
	for scanner.Scan() {
		number, size = number+1, size+int64(len(scanner.Bytes()))
		if number > MaxLines || size > MaxBytes {
			return refusal.New(refusal.TooLarge, "the file is over the limit of %d lines or %d bytes", MaxLines, int64(MaxBytes))
		}
		// After a failed read the last line is a stump, and the failure is the cause.
		if line := bytes.TrimSpace(scanner.Bytes()); len(line) > 0 && scanner.Err() == nil {
			if err := use(line, number); err != nil {
				return err
			}
		}
	}
	switch err := scanner.Err(); {
	case errors.Is(err, bufio.ErrTooLong):
		return refusal.AtLine(fmt.Errorf("over the limit of %d bytes; the file must have one segment a line", MaxLineBytes), refusal.TooLarge, number+1)
	case err != nil:
		return refusal.AtLine(fmt.Errorf("the file is cut short or damaged: %w", err), refusal.Malformed, max(number, 1))
	}
	return nil
}
