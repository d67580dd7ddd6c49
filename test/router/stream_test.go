package router_test

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/netx"
	"github.com/tidemark/tidemark/internal/testkit"
)

// paddedRows answers with a row for each segment, which has so many bytes of one filler.
func paddedRows(filler string, size func(id uint64) int) script {
	return func(version uint64, ids []uint64, reply *scriptedReply) {
		holdsAll(version, ids, reply)
		reply.Long = func(w io.Writer) error {
			body := bufio.NewWriter(w) // It keeps the first error for Flush.
			lead := "["
			for _, id := range ids {
				fmt.Fprintf(body, "%s\n"+`{"id":%d,"pad":"%s"}`, lead, id, bytes.Repeat([]byte(filler), size(id)))
				lead = ","
			}
			fmt.Fprint(body, "]")
			return body.Flush()
		}
	}
}

func each(size int) func(uint64) int { return func(uint64) int { return size } }

// rowCount tallies the rows of paddedRows by segment.
type rowCount map[uint64]int

func (seen rowCount) read(result io.Reader, size func(uint64) int) error {
	text, err := io.ReadAll(result)
	if err != nil {
		return err
	}
	for _, row := range bytes.Split(text, []byte(`{"id":`))[1:] {
		var id uint64
		digits, pad, _ := bytes.Cut(row, []byte(`,"pad":"`))
		pad, _, _ = bytes.Cut(pad, []byte(`"`))
		if json.Unmarshal(digits, &id) != nil || len(pad) != size(id) || bytes.Count(pad, pad[:1]) != len(pad) {
			return fmt.Errorf("the row of segment %.20s has %d bytes of padding, or more than one filler", digits, len(pad))
		}
		seen[id]++
	}
	return nil
}

func (seen rowCount) wantEachOnce(t *testing.T, n int) {
	t.Helper()
	for id, times := range seen {
		if times != 1 {
			t.Fatalf("segment %d came %d times", id, times)
		}
	}
	if len(seen) != n {
		t.Fatalf("%d segments came, want %d", len(seen), n)
	}
}

var streamedQuery = client.Query{Table: table, Payload: []byte("{}"), TimeoutMS: 300_000}

func TestAStreamHasEachSegmentOnceWhateverTheirSizesAndThoughAServerDies(t *testing.T) {
	t.Parallel()
	overBothTransports(t, clustertest.Options{Stores: 1, Routers: 1}, func(t *testing.T, c *cluster.Cluster) {
		// Pieces grow over the small segments, and are too large once they meet the others.
		size := func(id uint64) int { return []int{100, 100, 100, 100_000, 2 << 20}[id/40%5] }
		a := declare(t, c, "a", paddedRows("a", size))
		declare(t, c, "b", paddedRows("b", size))
		add(t, c, segments("s", 200, "a", "b"))
		lastResort(t, c, "b")
		seen := rowCount{}
		answer, err := c.Router(0).Stream(t.Context(), streamedQuery, func(result io.Reader) error {
			if len(seen) > 170 {
				a.stop()
			}
			return seen.read(result, size)
		})
		result{answer, err}.counts(t, 200)
		seen.wantEachOnce(t, 200)
	})
}

func TestALongResultGoesOnFromAnotherReplicaOnlyIfThatBeginsTheSame(t *testing.T) {
	t.Parallel()
	const size = 33 << 20
	for filler, resumes := range map[string]bool{"a": true, "b": false} {
		t.Run(filler, func(t *testing.T) {
			t.Parallel()
			c := clustertest.Start(t, clustertest.Options{Stores: 1, Routers: 1})
			// Until a has died, b lacks the segment.
			var killed atomic.Bool
			a := declare(t, c, "a", paddedRows("a", each(size)))
			b := declare(t, c, "b", func(version uint64, ids []uint64, reply *scriptedReply) {
				if reply.Missing = ids; killed.Load() {
					reply.Missing = nil
					paddedRows(filler, each(size))(version, ids, reply)
				}
			})
			add(t, c, segments("s", 1, "a", "b"))
			seen := rowCount{}
			var readErr error
			answer, err := c.Router(0).Stream(t.Context(), streamedQuery, func(result io.Reader) error {
				killed.Store(true)
				a.stop()
				readErr = seen.read(result, each(size))
				return nil
			})
			if resumes {
				result{answer, errors.Join(err, readErr)}.counts(t, 1)
				seen.wantEachOnce(t, 1)
			} else if !errors.Is(err, client.ErrBrokenOff) || !errors.Is(readErr, client.ErrBrokenOff) || !strings.Contains(answer.Error, "begins otherwise") {
				t.Fatalf("got %+v, %v, and from the result %v", answer, err, readErr)
			}
			if b.asked.Load() == 0 {
				t.Fatal("the other replica was not asked")
			}
		})
	}
}

// rawStream posts a streamed query on a connection of its own. The protocol follows the path, with any query string.
func rawStream(t *testing.T, c *cluster.Cluster, protocol string) *http.Response {
	t.Helper()
	_, address, _ := strings.Cut(c.Node("router:0").URL, "//")
	conn := testkit.Must(c.Network().Dial(t.Context(), netx.Routers, address))
	context.AfterFunc(t.Context(), func() { _ = conn.Close() })
	const body = `{"table":"events","payload":{},"stream":true,"timeout_ms":300000}`
	testkit.Must(fmt.Fprintf(conn, "POST /v1/query%s\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s", protocol, len(body), body))
	return testkit.Must(http.ReadResponse(bufio.NewReader(conn), nil))
}

func TestAStreamThatIsNotCompleteIsAnErrorToACarelessClient(t *testing.T) {
	t.Parallel()
	overBothTransports(t, clustertest.Options{Stores: 1, Routers: 1}, func(t *testing.T, c *cluster.Cluster) {
		var size atomic.Int64
		rows := paddedRows("a", func(uint64) int { return int(size.Load()) })
		a := declare(t, c, "a", rows)
		add(t, c, segments("s", 200, "a"))
		protocols := []string{" HTTP/1.1", " HTTP/1.0", "?read-by=net-http HTTP/1.0"}
		breaks := func(response *http.Response) (text []byte) {
			t.Helper()
			defer response.Body.Close()
			text, err := io.ReadAll(response.Body)
			if response.StatusCode != http.StatusOK || err == nil || json.Valid(text) {
				t.Fatalf("status %d, and %d bytes were read with the error %v", response.StatusCode, len(text), err)
			}
			return text
		}

		size.Store(1)
		for _, protocol := range protocols {
			var whole result
			response := rawStream(t, c, protocol)
			if inChunks := len(response.TransferEncoding) > 0; inChunks == strings.HasSuffix(protocol, "1.0") {
				t.Errorf("in %q, the encoding is %q", protocol, response.TransferEncoding)
			}
			whole.err = errors.Join(json.Unmarshal(testkit.Must(io.ReadAll(response.Body)), &whole.Answer), response.Body.Close())
			whole.counts(t, 200)
		}

		size.Store(1 << 20)
		chunked, old := rawStream(t, c, protocols[0]), rawStream(t, c, protocols[1]) //nolint:bodyclose // breaks does.
		adopted := rawStream(t, c, protocols[2])                                     //nolint:bodyclose // breaks does.
		a.stop()
		breaks(old)
		breaks(adopted)
		text := breaks(chunked)
		if _, verdict, _ := bytes.Cut(text, []byte("\n!")); !bytes.Contains(verdict, []byte(`"server_failed"`)) {
			t.Fatalf("the stream ends with the verdict %.300q", verdict)
		}
		if answer, err := c.Router(0).Stream(t.Context(), streamedQuery, nil); answer.Reason != "incomplete" || errors.Is(err, client.ErrBrokenOff) {
			t.Fatalf("a stream with nothing to send got %+v, %v; want an ordinary refusal", answer, err)
		}

		listen(t, c, a.address, "a", c.Identity(), rows)
		clustertest.Eventually(t, clustertest.Patience, func() error { return ask(t, c, client.Query{Table: table, End: new(int64(1))}).err })
		chunked, old = rawStream(t, c, protocols[0]), rawStream(t, c, protocols[1]) //nolint:bodyclose // breaks does.
		c.Node("router:0").Kill()
		breaks(old)
		breaks(chunked)
	})
}

func TestAClientThatStopsReadingHoldsBackOnlyItsOwnStream(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Stores: 1, Routers: 1})
	const n, size = 1000, 1 << 20
	a := declare(t, c, "a", paddedRows("a", each(size)))
	add(t, c, segments("s", n, "a"))
	errEnough := errors.New("enough")
	_, err := c.Router(0).Stream(t.Context(), streamedQuery, func(io.Reader) error {
		clustertest.Eventually(t, clustertest.Patience, func() error {
			if asked := a.asked.Load(); asked < 50 {
				return fmt.Errorf("the stream has run only %d segments ahead", asked)
			}
			return nil
		})
		const others = 30
		for range others {
			ask(t, c, client.Query{Table: table, End: new(int64(1)), TimeoutMS: 300_000}).counts(t, 1)
		}
		if asked := a.asked.Load() - others; asked > 150 {
			t.Errorf("%d MiB were asked for, though the client took none", asked)
		}
		return errEnough
	})
	if !errors.Is(err, errEnough) {
		t.Fatal(err)
	}
	clustertest.Eventually(t, clustertest.Patience, func() error {
		if held := metric(t, c, "tidemark_router_query_memory_bytes") + metric(t, c, "tidemark_router_queries_in_flight"); held != 0 {
			return fmt.Errorf("the abandoned stream still holds %v", held)
		}
		return nil
	})
}

func TestAStreamRefusesWhatItCannotKeepToAndResultsThatAreNotJSON(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Stores: 1, Routers: 1})
	declare(t, c, "a", func(version uint64, ids []uint64, reply *scriptedReply) {
		holdsAll(version, ids, reply)
		reply.Body = []byte(`1],"status":"complete","x":[1`)
	})
	add(t, c, segments("s", 1, "a"))
	for want, q := range map[string]client.Query{
		"not one JSON value": {Table: table},
		"allow_partial":      {Table: table, AllowPartial: true},
		"explain":            {Table: table, Explain: true},
		"merge":              {Table: table, Merge: &client.Merge{Sum: []string{"n"}}},
	} {
		if _, err := c.Router(0).Stream(t.Context(), q, nil); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want a refusal that names %s", err, want)
		}
	}
	answer, err := c.Router(0).Stream(t.Context(), client.Query{Table: table, Start: new(int64(5))}, nil)
	result{answer, err}.counts(t, 0)
}

func TestAStreamTakesNoReplyThatDoesNotAddUp(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Stores: 1, Routers: 1})
	var size atomic.Int64
	declare(t, c, "a", func(version uint64, ids []uint64, reply *scriptedReply) {
		paddedRows("a", each(int(size.Load())))(version, ids, reply)
		reply.Segments--
	})
	add(t, c, segments("s", 3, "a"))
	for _, n := range []int64{1, 100 << 10, 1 << 20} {
		size.Store(n)
		answer, err := c.Router(0).Stream(t.Context(), streamedQuery, func(io.Reader) error { return errors.New("a result was passed on") })
		if answer.Reason != "incomplete" {
			t.Errorf("with results of %d bytes: got %+v, %v", n, answer, err)
		}
	}
}

func TestAStreamGoesOnPastAServerThatIsPausedWithItsResults(t *testing.T) {
	t.Parallel()
	list := segments("s", 100, "server-000", "server-001")
	c := clustertest.Start(t, clustertest.Options{Stores: 1, Routers: 1, Placement: clustertest.Placement(t, list...)})
	lastResort(t, c, "server-001")
	q, paused := streamedQuery, c.Nodes(cluster.Server)[0]
	q.Payload = []byte(`{"pad":2200000}`)
	defer paused.Resume()
	var covered int
	answer, err := c.Router(0).Stream(t.Context(), q, func(result io.Reader) error {
		if covered == 0 {
			paused.Pause()
		}
		var n int
		_, err := fmt.Fscanf(result, `[{"bucket":0,"segments":%d`, &n)
		covered += n
		return err
	})
	if (result{answer, err}).covers(t, list); covered != len(list) {
		t.Fatalf("the results cover %d segments", covered)
	}
}
