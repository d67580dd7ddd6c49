package client

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/internal/jsonscan"
)

// mostPresized bounds the memory that is taken on the word of a Content-Length.
const mostPresized = 1 << 30

// decodeAnswer reads a router's reply to a call of send. Results are checked as they arrive, and
// stay where they were read. encoding/json would pass over them twice, and copy them.
func decodeAnswer(resp *http.Response, err error) (Answer, error) {
	if err != nil {
		return Answer{}, err
	}
	defer resp.Body.Close()
	in := answerReader{from: resp.Body, text: make([]byte, 0, min(max(resp.ContentLength, 0), mostPresized)+1)}
	var a Answer
	rest := []byte("{")
	in.list('{', '}', func() {
		key := in.value()
		in.expect(':')
		switch {
		case string(key) == `"result"`:
			a.Result = in.value()
		case string(key) == `"results"` && in.peek() == '[':
			a.Results = []json.RawMessage{}
			in.list('[', ']', func() { a.Results = append(a.Results, in.value()) })
		default:
			rest = append(append(rest, key...), ':')
			rest = append(append(rest, in.value()...), ',')
		}
	})
	if in.err != nil {
		return Answer{}, in.err
	}
	// To its end, so that the connection is reused.
	if in.peek(); !in.ended {
		return Answer{}, errors.Join(errors.New("the reply does not end after its answer"), in.err)
	}
	err = json.Unmarshal(append(bytes.TrimSuffix(rest, []byte(",")), '}'), &a)
	return a, err
}

// answerReader reads JSON, and keeps all of it. After an error its methods do nothing.
type answerReader struct {
	from  io.Reader
	text  []byte
	at    int
	err   error
	ended bool // in good order
}

// more reports whether there is a byte to read, once it has waited for one.
func (r *answerReader) more() bool {
	for r.at == len(r.text) && r.err == nil {
		if len(r.text) == cap(r.text) {
			r.text = slices.Grow(r.text, max(len(r.text), 4<<10))
		}
		// Little enough is read to be checked while it is still in the cache.
		n, err := r.from.Read(r.text[r.at:min(cap(r.text), r.at+256<<10)])
		r.text = r.text[:r.at+n]
		switch {
		case !errors.Is(err, io.EOF):
			r.err = err
		case n == 0:
			r.ended, r.err = true, io.ErrUnexpectedEOF
		}
	}
	return r.err == nil
}

// peek passes over white space, and returns the next byte or 0.
func (r *answerReader) peek() byte {
	for ; r.more(); r.at++ {
		if c := r.text[r.at]; strings.IndexByte(" \t\r\n", c) < 0 {
			return c
		}
	}
	return 0
}

func (r *answerReader) expect(c byte) {
	if r.peek() == c {
		r.at++
	} else if r.err == nil {
		r.err = errNotAnswer
	}
}

var errNotAnswer = errors.New("the reply is not a JSON object")

func (r *answerReader) value() []byte {
	r.peek()
	start := r.at
	for scanner := new(jsonscan.Scanner); !scanner.Done() && r.more(); {
		n, err := scanner.Scan(r.text[r.at:])
		if err != nil {
			r.err = errNotAnswer
		}
		r.at += n
	}
	return r.text[start:r.at:r.at]
}

func (r *answerReader) list(opener, closer byte, member func()) {
	r.expect(opener)
	for first := true; r.peek() != closer && r.err == nil; first = false {
		if !first {
			r.expect(',')
		}
		member()
	}
	r.expect(closer)
}
