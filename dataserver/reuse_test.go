package dataserver_test

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/tidemark/tidemark/dataserver"
	"github.com/tidemark/tidemark/internal/protocol/datawire"
)

// The first query stands still between its defer and its return, as if preempted.
func TestAnEngineThatPoolsItsResultWithDeferGivesNoQueryAnothersRows(t *testing.T) {
	const first, second = `"one"`, `"two"`
	pool, pooled, resume := make(chan []byte, 1), make(chan struct{}), make(chan struct{})
	pool <- nil
	c := start(t, dataserver.Config{Workers: 2}, func(ctx context.Context, result *dataserver.Result, r *dataserver.Request) error {
		body := append((<-pool)[:0], r.Payload...)
		defer func() {
			pool <- body
			if string(r.Payload) == first {
				close(pooled)
				select {
				case <-resume:
				case <-ctx.Done():
				}
			}
		}()
		return write(result, body)
	}).connect()
	c.send(1, request(first, 1))
	receive(t, pooled)
	c.send(2, request(second, 1))
	if got := string(c.expect(2, datawire.Result).Body); got != second {
		t.Fatalf("the second query got %s", got)
	}
	receive(t, pool) // The race detector cannot see the order that the socket gives.
	close(resume)
	if got := string(c.expect(1, datawire.Result).Body); got != first {
		t.Fatalf("the first query got %s", got)
	}
}

func TestAnEngineMayReuseItsListOfMissingIDs(t *testing.T) {
	c := start(t, dataserver.Config{}, func(_ context.Context, result *dataserver.Result, _ *dataserver.Request) error {
		missing := []uint64{2}
		defer clear(missing)
		result.Lack(missing...)
		return nil
	}).connect()
	c.send(1, request("q", 1, 2))
	if got := c.expect(1, datawire.Result).Missing; !slices.Equal(got, []uint64{2}) {
		t.Errorf("it lacks %v", got)
	}
}

func TestALateWriteFailsAndReachesNoOtherQuery(t *testing.T) {
	earlier := make(chan *dataserver.Result, 1)
	c := start(t, dataserver.Config{}, func(_ context.Context, result *dataserver.Result, r *dataserver.Request) error {
		err := write(result, r.Payload)
		select {
		case old := <-earlier:
			old.Lack(1)
			if err := write(old, []byte("late")); !errors.Is(err, dataserver.ErrAnswered) {
				t.Errorf("a late write gave %v", err)
			}
		default:
			earlier <- result
		}
		return err
	}).connect()
	for tag, want := range []string{"1", "2"} {
		c.send(uint32(tag), request(want, 1))
		if got := c.expect(uint32(tag), datawire.Result); string(got.Body) != want || len(got.Missing) > 0 {
			t.Errorf("got %q, lacking %v", got.Body, got.Missing)
		}
	}
}

func TestAnEngineThatIgnoresAFailedWriteSendsNoResultWithAHole(t *testing.T) {
	c := start(t, dataserver.Config{}, func(_ context.Context, result *dataserver.Result, _ *dataserver.Request) error {
		for _, part := range [][]byte{[]byte("["), make([]byte, dataserver.MaxResult), []byte("]")} {
			_ = write(result, part)
		}
		return nil
	}).connect()
	c.send(1, request("q", 1))
	if got := c.expect(1, datawire.Rejected).Body; string(got) != dataserver.ErrTooLarge.Error() {
		t.Errorf("got %s", got)
	}
}
