package command

import (
	"bytes"
	"encoding/json"
	"io"
	"strings"
	"testing"
	"testing/iotest"
)

// wholeLines counts the writes after which its text would pass for a whole export.
type wholeLines struct {
	text  []byte
	times int
}

func (w *wholeLines) Write(p []byte) (int, error) {
	w.text = append(w.text, p...)
	if last := w.text[bytes.LastIndexByte(w.text, '\n')+1:]; len(last) == 0 || json.Valid(last) {
		w.times++
	}
	return len(p), nil
}

func TestAnExportThatBreaksOffCannotPassForWhole(t *testing.T) {
	for padding := range 40 {
		line := `{"table":"t","segment":"s` + strings.Repeat("x", padding) + `"}` + "\n"
		text := strings.Repeat(line, 1000)
		for _, end := range []int{len(line), len(text) - 1, len(text)} {
			var out wholeLines
			err := copyExport(&out, io.MultiReader(strings.NewReader(text[:end]), iotest.ErrReader(io.ErrUnexpectedEOF)))
			if err == nil || out.times > 0 {
				t.Fatalf("cut at %d: got %v, and the output was only whole lines %d times", end, err, out.times)
			}
		}
		var out wholeLines
		if err := copyExport(&out, strings.NewReader(text)); err != nil || out.times != 1 || string(out.text) != text {
			t.Fatalf("not cut: got %v and %d of %d bytes, which were only whole lines %d times", err, len(out.text), len(text), out.times)
		}
	}
}
