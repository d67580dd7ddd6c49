package client

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
)

// ErrBrokenOff reports a streamed answer that ended before it was complete. Its results so far are only some of them.
var ErrBrokenOff = errors.New("the streamed answer broke off")

// Stream runs q with no limit on the size of its results, and calls each for one after another as
// they arrive. A result is one JSON value, and can be read only during the call. An error from each ends the query.
//
// The results cover every segment once only if Stream returns no error. The Answer is the verdict, and has no
// Results. A refusal before the first result is as for [Router.Query]. After it the error wraps [ErrBrokenOff].
func (r *Router) Stream(ctx context.Context, q Query, each func(result io.Reader) error) (Answer, error) {
	return r.StreamVersion(ctx, RouteQuery{Query: q}, each)
}

// StreamVersion is to Stream as [Router.QueryVersion] is to Query.
//
// Internal use only.
func (r *Router) StreamVersion(ctx context.Context, q RouteQuery, each func(result io.Reader) error) (Answer, error) {
	body, err := q.body(false)
	if err != nil {
		return Answer{}, err
	}
	body = append(body[:len(body)-1], `,"stream":true}`...)
	resp, err := send(ctx, r.client(), http.MethodPost, r.URL, "/v1/query", body)
	if err != nil {
		return refusalIn(err), err
	}
	defer resp.Body.Close()
	return readStream(resp.Body, each)
}

// readStream relies on the router's layout, which has each result on a line of its own.
func readStream(body io.Reader, each func(io.Reader) error) (Answer, error) {
	in := bufio.NewReaderSize(body, 256<<10)
	if first, err := in.ReadSlice('\n'); string(first) != "{\"results\":[\n" {
		return Answer{}, errors.Join(fmt.Errorf("%w: it starts %.40q", ErrBrokenOff, first), err)
	}
	for {
		switch lead, err := in.ReadByte(); {
		case err != nil:
			return Answer{}, brokenOff(err)
		case lead == ']' || lead == '!':
			return readVerdict(in, lead == ']')
		case lead != ',':
			_ = in.UnreadByte() // It has just been read.
		}
		result := &lineReader{in: in}
		if err := each(result); err != nil && !errors.Is(result.err, ErrBrokenOff) {
			return Answer{}, err
		}
		if _, err := io.Copy(io.Discard, result); err != nil && !result.cut {
			return Answer{}, err
		}
	}
}

func brokenOff(cause error) error {
	if errors.Is(cause, io.EOF) { // A caller could take that for a good end.
		cause = io.ErrUnexpectedEOF
	}
	return fmt.Errorf("%w: %w", ErrBrokenOff, cause)
}

func readVerdict(in *bufio.Reader, closed bool) (a Answer, _ error) {
	text, err := io.ReadAll(io.LimitReader(in, maxErrorBody))
	if closed && err == nil && len(text) > 0 {
		text[0] = '{' // in place of the comma after the results
	}
	switch unread := json.Unmarshal(text, &a); {
	case unread != nil:
		return Answer{}, brokenOff(errors.Join(err, unread))
	case !closed || a.Status != Complete:
		return a, fmt.Errorf("%w: %s", ErrBrokenOff, a.Error)
	}
	return a, nil
}

// cutMark ends the line of a result that the router could not finish.
const cutMark = 0x18

// lineReader reads one result.
type lineReader struct {
	in  *bufio.Reader
	cut bool
	err error
}

func (l *lineReader) Read(p []byte) (int, error) {
	if l.err != nil {
		return 0, l.err
	}
	if _, err := l.in.Peek(1); err != nil {
		l.err = brokenOff(err)
		return 0, l.err
	}
	arrived, _ := l.in.Peek(min(l.in.Buffered(), len(p))) // Neither this nor Discard reads anything.
	line, after, ends := bytes.Cut(arrived, []byte("\n"))
	l.cut = l.cut || bytes.HasSuffix(line, []byte{cutMark})
	n := copy(p, line)
	_, _ = l.in.Discard(len(arrived) - len(after))
	switch {
	case ends && l.cut:
		l.err = ErrBrokenOff
	case ends:
		l.err = io.EOF
	}
	return n, l.err
}
