package feed_test

import (
	"io"
	"net/http"
	"sync/atomic"

	"github.com/tidemark/tidemark/internal/protocol/feedwire"
)

// tap is a follower's way to the members, on which their messages are edited.
type tap struct {
	edit func(feedwire.Message)
	cut  atomic.Bool
}

func (t *tap) RoundTrip(req *http.Request) (*http.Response, error) {
	if t.cut.Load() {
		return nil, errCut
	}
	resp, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(req)
	if err == nil && resp.StatusCode == http.StatusSwitchingProtocols {
		resp.Body = &tapped{ReadWriteCloser: resp.Body.(io.ReadWriteCloser), tap: t}
	}
	return resp, err
}

// tapped is a session.
type tapped struct {
	io.ReadWriteCloser
	tap  *tap
	rest []byte // of the last frame
}

func (c *tapped) Read(p []byte) (int, error) {
	if len(c.rest) == 0 {
		msg, err := feedwire.Read(c.ReadWriteCloser, feedwire.MaxFromMember, nil)
		if err != nil {
			return 0, err
		}
		if c.tap.cut.Load() {
			return 0, errCut
		}
		c.tap.edit(msg)
		c.rest = feedwire.Encode(msg)
	}
	n := copy(p, c.rest)
	c.rest = c.rest[n:]
	return n, nil
}
