package datawire

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/tidemark/tidemark/internal/pace"
)

// Delivery says how a router wants a result of over MaxInline bytes.
type Delivery uint8

// The ways of delivery. A server that knows only Inline uses that.
const (
	// Inline sends it in Parts, ahead of whatever the connection carries next.
	Inline Delivery = iota
	// Fetched parks it in the server's memory, for a router that fetches it at once.
	Fetched
	// Piece parks it on the server's disk, until a stream's client is ready for it.
	Piece
	// LeastPiece is Piece for a request that cannot be cut any smaller.
	LeastPiece
)

// Limit is the most bytes in a result that is delivered in this way.
func (d Delivery) Limit() int {
	return [...]int{Inline: MaxResult, Fetched: MaxResult, Piece: MaxPiece, LeastPiece: MaxLeastPiece}[d]
}

// Streamed reports whether the request is a piece of a streamed answer.
func (d Delivery) Streamed() bool { return d >= Piece }

// Parked is a result that waits on its server. It is read on connections of its own, so TCP
// paces it and no short reply waits behind it. See journal/streamed-answers.md.
type Parked struct {
	path      *path
	transport *http.Transport
	tag       uint32
	key       uint64
}

// readAtOnce is how much of a parked result is read between two turns of a loop that shares the core.
const readAtOnce = 256 << 10

func (c *path) parked(tag uint32, key uint64) *Parked {
	if c.fetches == nil {
		dial := c.pool.dialer.dial
		c.fetches = &http.Transport{
			DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
				ctx, cancel := context.WithTimeout(ctx, DialTimeout)
				defer cancel()
				return dial(ctx, c.peer.Address)
			},
			MaxIdleConnsPerHost: 4, IdleConnTimeout: 30 * time.Second, DisableCompression: true,
		}
	}
	return &Parked{c, c.fetches, tag, key}
}

// IsBeside reports whether two results came on one connection. A server keeps them only while that lasts.
func (p *Parked) IsBeside(other *Parked) bool { return p.path == other.path }

// Drop has the server let the result go. Call it on the loop, whether or not the result was read.
func (p *Parked) Drop() { p.path.withdraw(p.tag) }

// Read fills into with the result's bytes from offset on. Any goroutine may call it. It gives up
// once nothing has come for SilenceLimit. Its errors wrap ErrBroke.
func (p *Parked) Read(ctx context.Context, offset int, into []byte) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	silence := time.AfterFunc(SilenceLimit, func() { cancel(ErrSilent) })
	defer silence.Stop()
	if err := p.read(ctx, offset, into, silence); err != nil {
		return fmt.Errorf("%w while a long result was read: %w", ErrBroke, cmp.Or(context.Cause(ctx), err))
	}
	return nil
}

func (p *Parked) read(ctx context.Context, offset int, into []byte, silence *time.Timer) error {
	// The dial knows the address, and adds TLS.
	target := fmt.Sprintf("http://localhost%s?result=%d&offset=%d&size=%d", Path, p.key, offset, len(into))
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, target, nil)
	if err != nil {
		return err
	}
	response, err := p.transport.RoundTrip(request)
	if err != nil {
		return err
	}
	defer func() { _ = response.Body.Close() }()
	if response.StatusCode != http.StatusOK || response.Header.Get(KeyHeader) != strconv.FormatUint(p.key, 10) {
		return fmt.Errorf("the server no longer has it (status %d)", response.StatusCode)
	}
	for len(into) > 0 {
		n, err := response.Body.Read(into[:min(len(into), readAtOnce)])
		into = into[n:]
		if err != nil && len(into) > 0 {
			return err
		}
		silence.Reset(SilenceLimit)
		pace.Yield()
	}
	return nil
}

// KeyHeader repeats the key in the reply to a fetch. Addresses get reused, and a stranger's 200 must not pass for a result.
const KeyHeader = "Tidemark-Result"

// IsFetch reports whether a request to Path is for a parked result.
func IsFetch(r *http.Request) bool { return r.URL.Query().Has("result") }

// ServeFetch is the server's half of [Parked.Read]. find returns nil for a result that is not parked.
func ServeFetch(w http.ResponseWriter, query url.Values, find func(key uint64) *io.SectionReader) {
	key, _ := strconv.ParseUint(query.Get("result"), 10, 64) // No result has the key 0.
	offset, badOffset := strconv.ParseUint(query.Get("offset"), 10, 62)
	size, badSize := strconv.ParseUint(query.Get("size"), 10, 62)
	switch result := find(key); {
	case result == nil:
		http.Error(w, "no such result is parked here", http.StatusGone)
	case badOffset != nil || badSize != nil || int64(offset+size) > result.Size():
		http.Error(w, "offset and size must lie within the result", http.StatusBadRequest)
	default:
		w.Header().Set(KeyHeader, strconv.FormatUint(key, 10))
		w.Header().Set("Content-Type", "application/octet-stream")
		w.Header().Set("Content-Length", strconv.FormatUint(size, 10))
		// After an error the reply falls short of its length.
		_, _ = io.CopyBuffer(w, io.NewSectionReader(result, int64(offset), int64(size)), make([]byte, MaxPart))
	}
}
