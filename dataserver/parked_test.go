package dataserver_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"testing"

	"github.com/tidemark/tidemark/dataserver"
	"github.com/tidemark/tidemark/internal/netx"
	"github.com/tidemark/tidemark/internal/protocol/datawire"
	"github.com/tidemark/tidemark/internal/testkit"
)

func patterned(size int) []byte { return bytes.Repeat([]byte("0123456789a"), size/11+1)[:size] }

// writeAsMuchAsAsked ignores errors, as a careless engine does.
func writeAsMuchAsAsked(_ context.Context, result *dataserver.Result, r *dataserver.Request) error {
	for part := range slices.Chunk(patterned(testkit.Must(strconv.Atoi(string(r.Payload)))), 100_000) {
		_ = write(result, part)
	}
	return nil
}

func (c *router) askFor(tag uint32, size int, delivery datawire.Delivery) {
	r := request(strconv.Itoa(size), 1)
	r.Delivery = delivery
	c.send(tag, r)
}

func (r *rig) fetch(key uint64, offset, size int) (int, []byte) {
	fetcher := r.network.HTTPClient(netx.Servers)
	defer fetcher.CloseIdleConnections()
	url := fmt.Sprintf("%s/data/?result=%d&offset=%d&size=%d", r.network.URL(r.server.Address()), key, offset, size)
	response := testkit.Must(fetcher.Do(testkit.Must(http.NewRequestWithContext(r.Context(), http.MethodGet, url, nil)))) //nolint:bodyclose // On the next line.
	defer response.Body.Close()
	return response.StatusCode, testkit.Must(io.ReadAll(response.Body))
}

func TestAParkedResultHoldsNoWorkerAndLastsUntilItIsDropped(t *testing.T) {
	plainAndTLS(t, func(t *testing.T, cfg dataserver.Config) {
		cfg.Workers = 1
		r := start(t, cfg, writeAsMuchAsAsked)
		c := r.connect()
		for delivery, size := range map[datawire.Delivery]int{datawire.Fetched: 1 << 20, datawire.Piece: datawire.MaxPiece, datawire.LeastPiece: dataserver.MaxResult + 5} {
			c.askFor(1, size, delivery)
			parked := c.expect(1, datawire.Result)
			if parked.Key == 0 || parked.Total != size || len(parked.Body) > 0 || parked.Segments != 1 {
				t.Fatalf("delivery %d: got key %d for %d bytes, with %d sent", delivery, parked.Key, parked.Total, len(parked.Body))
			}
			c.askFor(2, 10, delivery)
			c.expect(2, datawire.Result)
			for _, offset := range []int{0, size - 1<<20} {
				if _, got := r.fetch(parked.Key, offset, 1<<20); !bytes.Equal(got, patterned(size)[offset:][:1<<20]) {
					t.Fatalf("delivery %d: the %d bytes from %d differ", delivery, len(got), offset)
				}
			}
			if status, _ := r.fetch(parked.Key, 1, size); status != http.StatusBadRequest {
				t.Fatalf("a read past the end got status %d", status)
			}
			c.cancel(1)
			c.askFor(2, 10, delivery)
			c.expect(2, datawire.Result)
			if status, _ := r.fetch(parked.Key, 0, 1); status != http.StatusGone {
				t.Fatalf("a dropped result got status %d", status)
			}
		}
	})
}

func TestAPieceThatCanBeCutIsRejectedPastItsLimit(t *testing.T) {
	c := start(t, dataserver.Config{}, writeAsMuchAsAsked).connect()
	c.askFor(1, datawire.MaxPiece+1, datawire.Piece)
	if f := c.expect(1, datawire.Rejected); f.Total == 0 {
		t.Fatalf("the rejection is not for its size: %s", f.Body)
	}
}
