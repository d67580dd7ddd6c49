package main

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/stub/canned"
	"github.com/tidemark/tidemark/internal/testkit"
)

// hugeSegments are in table huge, with one replica each, on hugeServers.
const hugeSegments, hugeServers = 2_200_000, 101

// streamShapes are about answers that are too long to hold, and what they cost their neighbours.
func streamShapes(small shape) []shape {
	gigabyte, slow := stream("stream-1GB", 12, 17_000, 0), stream("stream-slow", 6, 10_000, 20*time.Millisecond)
	beside := func(name string, other shape) shape {
		s := small
		s.name, s.beside, s.least, s.servers = name, &other, 5*time.Second, max(s.servers, other.servers)
		return s
	}
	return []shape{
		gigabyte, stream("stream-long-results", 1, 200_000, 0), slow,
		beside("6x10-beside-stream", gigabyte), beside("6x10-beside-slow", slow), beside("6x10-beside-60MB", unmerged(6, 50_000)),
		{name: "four-routes", servers: hugeServers, ask: fourRoutes},
	}
}

// stream has a stub give so many lines for each piece, which is then one segment. Its client rests after each result.
func stream(name string, servers, lines int, rest time.Duration) shape {
	want := sync.OnceValue(func() map[uint64]bool {
		hashes := map[uint64]bool{}
		for i := range servers {
			hashes[xxh3.Hash(canned.Rows{Server: serverName(i), Logs: lines, Seed: *seed}.Result())] = true
		}
		return hashes
	})
	q := client.Query{Table: fmt.Sprint("t", servers), Payload: fmt.Appendf(nil, `{"logs":%d,"seed":%d}`, lines, *seed)}
	return shape{name: name, servers: servers, ask: func(c *http.Client, url string, firstByte func()) error {
		answer, err := (&client.Router{URL: url, HTTP: c}).Stream(context.Background(), q, func(result io.Reader) error {
			firstByte()
			hash := xxh3.New()
			if testkit.Must(io.Copy(hash, result)); !want()[hash.Sum64()] {
				panic("a result is no server's")
			}
			time.Sleep(rest)
			return nil
		})
		if err == nil && answer.Segments != servers*segmentsEach {
			panic(fmt.Sprintf("a stream ended with %+v", answer))
		}
		return err
	}}
}

// fourRoutes reads none until all have begun, as clients on a real network would overlap.
func fourRoutes(_ *http.Client, url string, firstByte func()) error {
	var replies [4]*http.Response
	var asking sync.WaitGroup
	var refused atomic.Int64
	for i := range replies {
		asking.Go(func() {
			body := strings.NewReader(fmt.Sprintf(`{"table":"huge","client":"%d"}`, i))
			replies[i] = testkit.Must(http.Post(url+"/v1/route", "application/json", body)) //nolint:bodyclose // Below.
		})
	}
	asking.Wait()
	firstByte()
	for _, reply := range replies {
		asking.Go(func() {
			defer reply.Body.Close()
			var body bytes.Buffer
			if testkit.Must(body.ReadFrom(reply.Body)); reply.StatusCode == http.StatusOK {
				testkit.Check(hugeRoute.answer(body.Bytes()))
			} else {
				refused.Add(1)
			}
		})
	}
	if asking.Wait(); refused.Load() > 0 {
		return fmt.Errorf("%d of the four were refused", refused.Load())
	}
	return nil
}

var hugeRoute = checkRoute(hugeSegments)

// askOwnWay is ask for a shape that has a way of its own. Any error counts as a refusal, with status 0.
func (f *fleet) askOwnWay(c *http.Client, s shape, due, end time.Time, t *tally) {
	var took waits
	err := s.ask(c, f.router.URL, sync.OnceFunc(func() { took.firstByte = time.Since(due) }))
	took.lastByte = time.Since(due)
	t.mu.Lock()
	defer t.mu.Unlock()
	if err != nil {
		t.refusals[0]++
		t.refusal = err.Error()
		return
	}
	t.answers = append(t.answers, took)
	if due.Add(took.lastByte).Before(end) {
		t.inTime++
	}
}
