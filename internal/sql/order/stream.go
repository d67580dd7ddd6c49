package order

// This file has the result of a streamed request: an array of texts in base64, each of
// whole chunks of rows. So a gateway can pass on one of any length, a text at a time.

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"io"
)

// ErrStreamed reports a result that is not such an array.
var ErrStreamed = errors.New("a server's result is not one of streamed rows")

// WriteStreamed writes the result. Each of export's writes must be of whole chunks.
func WriteStreamed(result io.Writer, export func(io.Writer) error) error {
	w := &textWriter{to: result, text: []byte("[")}
	if err := export(w); err != nil {
		return err
	}
	_, err := result.Write(append(w.text, `""]`...))
	return err
}

type textWriter struct {
	to   io.Writer
	text []byte
}

func (w *textWriter) Write(rows []byte) (int, error) {
	text := append(appendEncoded(append(w.text, '"'), rows), `",`...)
	w.text = text[:0]
	_, err := w.to.Write(text)
	return len(rows), err
}

// ReadStreamed gives each what each write was given, to keep. It first gives warn the warnings of any [Frame] around them.
func ReadStreamed(result io.Reader, warn func([]string) error, each func(rows []byte) error) error {
	in := bufio.NewReaderSize(result, 64<<10)
	if first, _ := in.Peek(1); string(first) != "{" { // The next read meets any error again.
		return readTexts(in, "", each)
	}
	var before []byte
	for !bytes.HasSuffix(before, []byte(beforeRows)) { // A string in the list would have its quotes escaped.
		piece, err := in.ReadBytes(':')
		if before = append(before, piece...); errors.Is(err, io.EOF) || len(before) > mostFrameBytes {
			return ErrStreamed
		} else if err != nil {
			return err
		}
	}
	var frame Result
	if json.Unmarshal(append(before, "null}"...), &frame) != nil {
		return ErrStreamed
	}
	if err := warn(frame.Warnings); err != nil {
		return err
	}
	return readTexts(in, "}", each)
}

// mostFrameBytes is far more than the few warnings of a result take.
const mostFrameBytes = 16 << 20

// readTexts also takes one text with no array, since a server of the last release answers every request so.
func readTexts(in *bufio.Reader, after string, each func(rows []byte) error) error {
	opening, between, end := `["`, `,"`, "]"+after
	if first, _ := in.Peek(1); string(first) == `"` { // The next read meets any error again.
		opening, between, end = `"`, "", after // No read of a second text gives "".
	}
	for want := opening; ; want = between {
		before, err := in.ReadSlice('"')
		switch {
		case errors.Is(err, io.EOF) && string(before) == end:
			return nil
		case errors.Is(err, io.EOF), errors.Is(err, bufio.ErrBufferFull), err == nil && string(before) != want:
			return ErrStreamed
		case err != nil:
			return err
		}
		text, err := in.ReadBytes('"')
		if err != nil {
			return err
		}
		rows, ok := decoded(text[:len(text)-1])
		if !ok {
			return ErrStreamed
		}
		if err := each(rows); err != nil {
			return err
		}
	}
}
