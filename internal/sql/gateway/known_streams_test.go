package gateway

import (
	"bytes"
	"context"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/order"
	"github.com/tidemark/tidemark/internal/sql/tenant"
	"github.com/tidemark/tidemark/internal/testkit"
)

// RouterURL returns where its metrics are served.
func (g *Gateway) RouterURL() string { return g.router.URL() }

// TakeEveryPlace stands for as many statements as may be under way.
func (g *Gateway) TakeEveryPlace() (give func()) {
	g.places.close()
	return func() { g.places.all.places.Release(int64(g.places.all.size)) }
}

// resultOf is a server's streamed result for a statement of one column.
func resultOf(t *testing.T, sql string) []byte {
	db := testkit.Must(duck.Open(duck.Config{Memory: 1 << 28}))
	defer db.Close()
	conn := testkit.Must(db.Connect())
	defer conn.Close()
	var result bytes.Buffer
	testkit.Check(order.WriteStreamed(&result, func(w io.Writer) error { return conn.Export(t.Context(), sql, w) }))
	return result.Bytes()
}

// beginExport returns a streamed answer at its first rows.
func beginExport(t *testing.T, result []byte) *Answer {
	ctx, cancel := context.WithCancel(t.Context())
	s := &stream{grant: tenant.Everything(), cancel: cancel, batches: make(chan batch, batchesAhead), explain: func(err error) error { return err }}
	go func() {
		defer close(s.batches)
		s.err = s.pass(ctx, bytes.NewReader(result), 1)
	}()
	a := &Answer{stream: s}
	if a.Next(t.Context()); !a.More() {
		t.Fatalf("the answer ended at once: %v", a.Refusal)
	}
	return a
}

func TestTheRowsThatWaitForAnExportsClientKeepToTheGatewaysRoom(t *testing.T) {
	const roomBytes = 6 << 20
	result := resultOf(t, "SELECT repeat('x', 1000) || range FROM range(5 * 2048)")
	synctest.Test(t, func(t *testing.T) {
		a := newRoom(roomBytes).hold("acme", *beginExport(t, result))
		defer a.Close()
		if a.Refusal != nil {
			t.Fatal(a.Refusal)
		}
		synctest.Wait()
		waiting := a.Rows.Bytes()
		for range len(a.stream.batches) {
			next := <-a.stream.batches
			waiting += next.rows.Bytes()
		}
		testkit.KnownBug(t, "an export of wide rows holds more than the room for all answers that wait", waiting > roomBytes)
	})
}

func TestADriverThatFetchesEveryFewSecondsGetsAllOfAnExport(t *testing.T) {
	const rows, fetchSize = 20_000, 100
	result := resultOf(t, "FROM range(20000)")
	synctest.Test(t, func(t *testing.T) {
		fetchEvery := func(pause time.Duration) (got int, _ *Refusal) {
			a := beginExport(t, result)
			for ; a.More(); a.Next(t.Context()) {
				for left := a.Rows.Len(); left > 0; left -= fetchSize {
					for range a.Rows.Take(min(left, fetchSize)) {
						got++
					}
					time.Sleep(pause)
				}
			}
			return got, a.Refusal
		}
		if got, refusal := fetchEvery(time.Second); got != rows || refusal != nil {
			t.Fatalf("a quicker driver got %d rows, and %v", got, refusal)
		}
		_, refusal := fetchEvery(3 * time.Second)
		testkit.KnownBug(t, "a driver that fetches 100 rows every 3 s is cut off", refusal != nil && strings.Contains(refusal.Message, "took none"))
	})
}
