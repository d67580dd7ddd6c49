package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/internal/protocol/feedwire"
)

// silenceLimit is how long a node may send nothing. There is no limit on a whole
// transfer, which can be hundreds of megabytes.
const silenceLimit = 10 * time.Second

// errOtherStore means that the node which was meant is no longer at its address.
var errOtherStore = errors.New("it belongs to store")

// refusedError is a reply other than 200.
type refusedError struct {
	status int
	text   string
	named  bool // The reply names its store, so it is no proxy's.
}

func (e *refusedError) Error() string { return e.text }

func refusedWith(err error, status int) bool {
	refused, ok := errors.AsType[*refusedError](err)
	return ok && refused.status == status
}

// get returns the body of a 200 reply.
func get(ctx context.Context, c *http.Client, url, identity string) (*watchedBody, error) {
	ctx, alive, stop := backoff.Watchdog(ctx, silenceLimit)
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		stop()
		return nil, err
	}
	req.Header.Set(feedwire.IdentityHeader, identity)
	feedwire.StateFormat(req.Header)
	resp, err := c.Do(req)
	if err != nil {
		stop()
		return nil, err
	}
	body := &watchedBody{resp.Body, resp.Header, alive, stop}
	own := resp.Header.Get(feedwire.IdentityHeader)
	if own != "" && identity != "" && own != identity {
		return nil, errors.Join(fmt.Errorf("%w %q", errOtherStore, own), body.Close())
	}
	if resp.StatusCode != http.StatusOK {
		refusal := struct{ Error string }{resp.Status}
		_ = json.NewDecoder(io.LimitReader(body, 1<<16)).Decode(&refusal) // The status will do otherwise.
		return nil, errors.Join(&refusedError{resp.StatusCode, req.URL.Host + ": " + refusal.Error, own != ""}, body.Close())
	}
	return body, nil
}

type watchedBody struct {
	body        io.ReadCloser
	header      http.Header
	alive, stop func()
}

func (w watchedBody) Read(p []byte) (int, error) {
	w.alive()
	return w.body.Read(p)
}

func (w watchedBody) Close() error {
	defer w.stop()
	return w.body.Close()
}
