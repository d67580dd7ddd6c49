package sidecar

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/tidemark/tidemark/dataserver"
	"github.com/tidemark/tidemark/internal/jsonscan"
)

// envelope is a reply without its result.
type envelope struct{ text []byte }

func (e *envelope) Write(p []byte) (int, error) {
	if len(e.text)+len(p) > maxReply-dataserver.MaxResult {
		return 0, errReplyTooLarge
	}
	e.text = append(e.text, p...)
	return len(p), nil
}

// passResult copies the value of a reply's "result" to sink as it arrives, so that it may be of any size.
// It returns the reply with null in that place, which is then judged as any other reply is.
func passResult(reply io.Reader, sink io.Writer) ([]byte, error) {
	in := bufio.NewReaderSize(reply, 64<<10)
	var rest envelope
	var opened, isResult bool
	for {
		next, err := in.Peek(1)
		switch {
		case errors.Is(err, io.EOF):
			return rest.text, nil
		case err != nil:
		case strings.IndexByte(" \t\r\n,:}", next[0]) >= 0 || next[0] == '{' && !opened:
			opened = opened || next[0] == '{'
			_, err = io.CopyN(&rest, in, 1)
		case isResult:
			isResult = false
			rest.text = append(rest.text, "null"...)
			err = copyValue(sink, in)
		default:
			start := len(rest.text)
			isKey := !bytes.HasSuffix(bytes.TrimSpace(rest.text), []byte(":"))
			err = copyValue(&rest, in)
			var key string
			isResult = isKey && json.Unmarshal(rest.text[start:], &key) == nil && key == "result"
		}
		if err != nil {
			return nil, fmt.Errorf("cannot read the reply that starts %.100q: %w", rest.text, err)
		}
	}
}

// copyValue copies the JSON value that in is at.
func copyValue(to io.Writer, in *bufio.Reader) error {
	for scanner := new(jsonscan.Scanner); !scanner.Done(); {
		if _, err := in.Peek(1); err != nil {
			return err
		}
		arrived, _ := in.Peek(in.Buffered()) // Neither this nor Discard reads anything.
		n, err := scanner.Scan(arrived)
		if err != nil {
			return err
		}
		if _, err := to.Write(arrived[:n]); err != nil {
			return err
		}
		_, _ = in.Discard(n)
	}
	return nil
}
