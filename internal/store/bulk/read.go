package bulk

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"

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

// eachLine calls use with every line of r that is not blank, and its number.
func eachLine(r io.Reader, use func(line []byte, number int) error) error {
	text, err := textfile.Unpack(r)
	if err != nil {
		return refusal.New(refusal.Malformed, "reading gzip: %v", err)
	}
	scanner := bufio.NewScanner(text)
	scanner.Buffer(make([]byte, 64<<10), MaxLineBytes)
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
