package dataserver_test

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/tidemark/tidemark/dataserver"
	"github.com/tidemark/tidemark/internal/netx"
	"github.com/tidemark/tidemark/internal/protocol/datawire"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestTheEngineGetsTheRequestAndTheReplyAccountsForEveryID(t *testing.T) {
	plainAndTLS(t, func(t *testing.T, cfg dataserver.Config) {
		seen := make(chan dataserver.Request, 1)
		c := start(t, cfg, func(_ context.Context, result *dataserver.Result, r *dataserver.Request) error {
			own := *r
			own.IDs, own.Payload, own.Deadline = slices.Clone(r.IDs), bytes.Clone(r.Payload), time.Time{}
			seen <- own
			result.Lack(3, 3)
			return write(result, []byte("[1]"))
		}).connect()
		r := request(`{"a":1}`, 9, 3, 1<<60, 2)
		r.Version, r.Start, r.End, r.RequestID, r.TraceParent = 7, -5, 5, []byte("id"), []byte("00-a")
		c.send(1, r)

		reply, want := c.expect(1, datawire.Result), datawire.SumsOf("s9", 9)
		want.Add(datawire.SumsOf("s2", 2))
		if reply.Sums != want || !slices.Equal(reply.Missing, []uint64{3, 1 << 60}) || string(reply.Body) != "[1]" {
			t.Errorf("got %+v, want the sums of 9 and 2, with the other two missing", reply)
		}
		asked := dataserver.Request{Table: "t", Version: 7, IDs: []uint64{9, 3, 2}, Start: -5, End: 5, Payload: r.Payload, RequestID: "id", TraceParent: "00-a"}
		if diff := cmp.Diff(asked, <-seen); diff != "" {
			t.Error(diff)
		}
	})
}

func TestNoMoreRequestsRunThanThereAreWorkers(t *testing.T) {
	g := newGate()
	c := start(t, dataserver.Config{Workers: 2, MaxWait: time.Hour}, g.query).connect()
	for tag := range uint32(5) {
		r := request(string('a'+byte(tag)), 1)
		r.Expect, r.Patience = time.Second, time.Microsecond
		c.send(tag, r)
	}
	// Only a request that has no worker is said to be queued.
	for tag := uint32(2); tag < 5; tag++ {
		if f := c.expect(tag, datawire.Queued); f.Workers != 2 || f.Requests != int(tag)+1 || f.Queued == 0 {
			t.Errorf("request %d is queued with %+v", tag, f.Report)
		}
	}
	receive(t, g.entered)
	receive(t, g.entered)
	for _, want := range []string{"c", "d", "e"} {
		if len(g.entered) > 0 {
			t.Fatal("a third request is running")
		}
		g.release <- struct{}{}
		if f, got := c.next(), receive(t, g.entered); f.Kind != datawire.Result || got != want {
			t.Fatalf("after a frame of kind %d, request %s began, want %s", f.Kind, got, want)
		}
	}
}

func TestARequestIsRefusedAtOnceIfEarlierOnesHaveWaitedTooLongAndNeverOnAnEstimate(t *testing.T) {
	const maxWait, waiting = 20 * time.Millisecond, 20
	g := newGate()
	c := start(t, dataserver.Config{Workers: 1, MaxWait: maxWait}, g.query).connect()
	long := request("long", 1)
	long.Expect = time.Hour
	// They go in one write, since the rest would rightly be refused after a pause of maxWait.
	var burst []byte
	for tag := range uint32(waiting) {
		burst = long.Append(burst, tag)
	}
	testkit.Must(c.conn.Write(burst))
	for tag := range uint32(4) {
		time.Sleep(maxWait)
		g.release <- struct{}{}
		c.expect(tag, datawire.Result)
	}
	c.send(waiting, request("short", 1))
	c.expect(waiting, datawire.Full)
}

func TestTheDeadlineEndsARequestThatRunsAndOneThatWaits(t *testing.T) {
	g := newGate()
	c := start(t, dataserver.Config{Workers: 1, MaxWait: time.Hour}, g.query).connect()
	brief := request("brief", 1)
	brief.Timeout = 200 * time.Millisecond
	c.send(1, brief)
	c.expect(1, datawire.Cancelled)
	for len(g.entered) > 0 {
		<-g.entered
	}

	c.send(2, request("blocker", 1))
	c.send(3, brief)
	c.expect(3, datawire.Cancelled)
	if got := receive(t, g.entered); got != "blocker" || len(g.entered) > 0 {
		t.Error("a request that passed its deadline in the queue was run")
	}
}

func TestCancellingFreesTheWorkerAndThePlaceInTheQueue(t *testing.T) {
	g := newGate()
	c := start(t, dataserver.Config{Workers: 1, MaxWait: time.Hour}, g.query).connect()
	for tag, payload := range []string{"runs", "waits", "last"} {
		c.send(uint32(tag), request(payload, 1))
	}
	receive(t, g.entered)
	c.cancel(1)
	c.expect(1, datawire.Cancelled)
	c.cancel(0)
	c.expect(0, datawire.Cancelled)
	if err, next := receive(t, g.ended), receive(t, g.entered); !errors.Is(err, context.Canceled) || next != "last" {
		t.Errorf("the first ended with %v, and then %q ran", err, next)
	}
	c.cancel(0) // It may cross the reply, so it is no error.
	g.release <- struct{}{}
	c.expect(2, datawire.Result)
}

func TestARouterThatGoesCancelsItsRequests(t *testing.T) {
	g := newGate()
	c := start(t, dataserver.Config{}, g.query).connect()
	c.send(1, request("", 1))
	receive(t, g.entered)
	testkit.Check(c.conn.Close())
	if err := receive(t, g.ended); !errors.Is(err, context.Canceled) {
		t.Errorf("the request ended with %v", err)
	}
}

func TestASlowRequestIsNotASilentServer(t *testing.T) {
	c := start(t, dataserver.Config{}, newGate().query).connect()
	c.send(1, request("", 1))
	for range 3 {
		if f := testkit.Must(c.read()); f.Kind != datawire.Beat || f.Requests != 1 {
			t.Fatalf("got %+v, want a beat", f)
		}
	}
}

func TestARequestThatHasJustComeGetsNoBeat(t *testing.T) {
	r := start(t, dataserver.Config{Workers: 10}, newGate().query)
	for range 5 {
		c := r.connect()
		time.Sleep(60 * time.Millisecond) // An idle server's next look is then overdue.
		sent := time.Now()
		c.send(1, request("", 1))
		f := testkit.Must(c.read())
		if waited := time.Since(sent); f.Kind != datawire.Beat || waited < 10*time.Millisecond {
			t.Fatalf("got kind %d after %v, want a beat after 10 ms or more", f.Kind, waited)
		}
		c.cancel(1)
		c.expect(1, datawire.Cancelled)
	}
}

func TestEachWayToFailBlamesTheRightPartyAndFreesTheWorker(t *testing.T) {
	c := start(t, dataserver.Config{Workers: 1}, func(_ context.Context, result *dataserver.Result, r *dataserver.Request) error {
		switch string(r.Payload) {
		case "panic":
			panic("out of luck")
		case "reject":
			return errors.Join(errors.New("wrapped"), dataserver.Reject("no such column"))
		case "wordy":
			return errors.New(strings.Repeat("€", 5000))
		case "huge":
			return write(result, make([]byte, dataserver.MaxResult+1))
		}
		return nil
	}).connect()
	for tag, want := range []struct {
		payload string
		kind    datawire.Kind
		text    string
	}{
		{"panic", datawire.Failed, "the engine panicked: out of luck"},
		{"reject", datawire.Rejected, "no such column"},
		{"wordy", datawire.Failed, strings.Repeat("€", 4096/3)},
		{"huge", datawire.Rejected, "a server's result is over the limit of 67108864 bytes"},
		{"fine", datawire.Result, ""},
	} {
		c.send(uint32(tag), request(want.payload, 1))
		if got := string(c.expect(uint32(tag), want.kind).Body); got != want.text {
			t.Errorf("%s: got %.100q", want.payload, got)
		}
	}
}

// startWithLongResult answers the payload "long" with more than the sockets' buffers hold.
func startWithLongResult(t *testing.T, cfg dataserver.Config) (*router, []byte) {
	long := make([]byte, 40<<20+1)
	testkit.Must(rand.NewChaCha8([32]byte{}).Read(long))
	return start(t, cfg, func(_ context.Context, result *dataserver.Result, r *dataserver.Request) error {
		if string(r.Payload) == "long" {
			return write(result, long)
		}
		return nil
	}).connect(), long
}

func TestALongResultComesInPartsAndHoldsNoOtherUp(t *testing.T) {
	plainAndTLS(t, func(t *testing.T, cfg dataserver.Config) {
		c, long := startWithLongResult(t, cfg)
		c.send(1, request("long", 1, 10))
		got := c.expect(1, datawire.Part).Body
		c.send(2, request("short", 1))
		// With nothing being read, the long result stalls, and the short one must not wait for it.
		time.Sleep(300 * time.Millisecond)
		f, overtaken := c.next(), false
		for ; f.tag != 1 || f.Kind == datawire.Part; f = c.next() {
			overtaken = overtaken || f.tag == 2
			got = append(got, f.Body...)
		}
		if !overtaken || f.Kind != datawire.Result || f.Total != len(long) || !bytes.Equal(append(got, f.Body...), long) || !slices.Equal(f.Missing, []uint64{10}) {
			t.Errorf("overtaken: %v; the last frame is of kind %d, after %d of %d bytes, lacking %v", overtaken, f.Kind, len(got), f.Total, f.Missing)
		}
	})
}

func TestALongResultCanBeCancelledPartWay(t *testing.T) {
	c, _ := startWithLongResult(t, dataserver.Config{})
	c.send(1, request("long", 1))
	f := c.expect(1, datawire.Part)
	c.cancel(1)
	time.Sleep(300 * time.Millisecond)
	for f.Kind == datawire.Part {
		f = c.next()
	}
	if f.Kind != datawire.Cancelled {
		t.Errorf("it ended with kind %d", f.Kind)
	}
}

func TestAStoppingServerAnswersWhatItHasInHand(t *testing.T) {
	plainAndTLS(t, func(t *testing.T, cfg dataserver.Config) {
		g := newGate()
		r := start(t, cfg, g.query)
		c, stopped := r.connect(), make(chan error, 1)
		c.send(1, request("kept", 1))
		receive(t, g.entered)
		go func() { stopped <- r.stop() }()
		select {
		case err := <-stopped:
			t.Fatalf("it stopped with a request in hand, and error %v", err)
		case <-time.After(400 * time.Millisecond):
		}
		g.release <- struct{}{}
		c.expect(1, datawire.Result)
		c.expectEnd()
		testkit.Check(receive(t, stopped))
	})
}

func TestAStoppingServerGivesUpAtItsDrainTimeout(t *testing.T) {
	g := newGate()
	r := start(t, dataserver.Config{DrainTimeout: 200 * time.Millisecond}, g.query)
	c := r.connect()
	c.send(1, request("stuck", 1))
	receive(t, g.entered)
	testkit.Check(r.stop())
	c.expectEnd()
	if err := receive(t, g.ended); !errors.Is(err, context.Canceled) {
		t.Errorf("the request ended with %v", err)
	}
}

func TestAFrameThatBreaksTheProtocolEndsOnlyItsConnection(t *testing.T) {
	g := newGate()
	r := start(t, dataserver.Config{Workers: 8}, g.query)
	sound, ask := r.connect(), request("", 1, 2).Append(nil, 1)
	short := slices.Clone(ask[:len(ask)-1])
	short[0]--
	for _, stream := range [][]byte{slices.Concat(ask, ask), short, {0, 0, 0, 0, 1, 0, 0, 0, 7}, []byte("GET / HTTP/1.1\r\n")} {
		c := r.connect()
		testkit.Must(c.conn.Write(stream))
		c.expectEnd()
	}
	sound.send(1, request("", 10))
	sound.expect(1, datawire.Result)
}

func TestOnlyANodeThatAsksForThisServerIsLetIn(t *testing.T) {
	certs := trialCerts(t)
	r := start(t, dataserver.Config{TLSDir: filepath.Join(certs, "node")}, newGate().query)
	for _, c := range []struct{ role, name, identity, status string }{
		{"node", "another", identity, "421"}, {"node", name, "another", "421"}, {"reader", name, identity, "403"},
	} {
		network := testkit.Must(netx.New(t.Context(), netx.Config{TLSDir: filepath.Join(certs, c.role)}))
		conn := testkit.Must(network.Dial(t.Context(), netx.Servers, r.server.Address()))
		if err := datawire.Upgrade(t.Context(), conn, c.name, c.identity); err == nil || !strings.Contains(err.Error(), "status "+c.status) {
			t.Errorf("%+v: got %v", c, err)
		}
		_ = conn.Close()
	}
}
