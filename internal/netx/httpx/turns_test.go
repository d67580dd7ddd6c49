package httpx

import (
	"context"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// pipes is a listener whose connections take a handshake's time to open.
type pipes struct {
	net.Listener
	accepted chan net.Conn
	dials    atomic.Int64
}

func (p *pipes) Accept() (net.Conn, error) {
	if conn, open := <-p.accepted; open {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (*pipes) Close() error { return nil }

func (p *pipes) dial(context.Context, string, string) (net.Conn, error) {
	p.dials.Add(1)
	time.Sleep(10 * time.Millisecond)
	near, far := net.Pipe()
	p.accepted <- far
	return near, nil
}

// burst sends requests all at once to a server that takes so long over each.
func burst(t *testing.T, requests int, each time.Duration) (dials int64, took time.Duration) {
	p := &pipes{accepted: make(chan net.Conn)}
	defer close(p.accepted)
	go http.Serve(p, http.HandlerFunc(func(http.ResponseWriter, *http.Request) { time.Sleep(each) })) //nolint:errcheck // ends when closed
	client := DialInTurn(&http.Client{Transport: &http.Transport{DialTLSContext: p.dial}})
	defer client.CloseIdleConnections()
	began := time.Now()
	var sending sync.WaitGroup
	for range requests {
		sending.Go(func() {
			resp, err := client.Get("https://member/")
			if err != nil {
				t.Error(err)
				return
			}
			resp.Body.Close()
		})
	}
	sending.Wait()
	took = time.Since(began)
	time.Sleep(time.Second)
	return p.dials.Load(), took
}

func TestABurstOfShortRequestsSharesAFewConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if dials, _ := burst(t, 1000, time.Millisecond); dials > 150 {
			t.Errorf("1,000 requests opened %d connections", dials)
		}
	})
}

func TestLongRequestsDoNotKeepOthersFromAConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if _, took := burst(t, 1000, time.Minute); took > time.Minute+time.Second {
			t.Errorf("requests of a minute each took %v together", took)
		}
	})
}
