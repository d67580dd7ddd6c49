package member_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/store/consensus/membertest"
	"github.com/tidemark/tidemark/internal/testkit"
)

// lateWriter passes each write on after a delay, in order.
type lateWriter struct {
	to    io.Writer
	delay *atomic.Int64
	last  chan struct{}
}

func (w *lateWriter) Write(p []byte) (int, error) {
	p, before, done := bytes.Clone(p), w.last, make(chan struct{})
	w.last = done
	time.AfterFunc(time.Duration(w.delay.Load()), func() {
		defer close(done)
		if before != nil {
			<-before
		}
		_, _ = w.to.Write(p) // The other direction notices a closed connection.
	})
	return len(p), nil
}

// delayedRoute returns another URL for a server, at which its replies come late.
func delayedRoute(t *testing.T, url string, delay *atomic.Int64) string {
	listener := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { listener.Close() })
	relay := func(near net.Conn) {
		defer near.Close()
		if far, err := net.Dial("tcp", strings.TrimPrefix(url, "http://")); err == nil {
			go func() { _, _ = io.Copy(far, near); far.Close() }()
			_, _ = io.Copy(&lateWriter{to: near, delay: delay}, far)
		}
	}
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			go relay(near)
		}
	}()
	return "http://" + listener.Addr().String()
}

func TestALeaderWithASlowLinkToAnExternalEtcdIsReplaced(t *testing.T) {
	etcd := membertest.PlainEtcd(t, 1)
	delays, nodes := make([]atomic.Int64, 3), map[string]cluster.NodeOptions{}
	for i := range delays {
		nodes[fmt.Sprint("store:", i)] = cluster.NodeOptions{Flags: []string{"--etcd=" + delayedRoute(t, etcd[0].URL, &delays[i])}}
	}
	s := newScene(t, clustertest.Options{Nodes: nodes})
	slow, others := s.leader()
	s.keepBusy(others)
	// It can still renew its claim in time.
	delays[slices.Index(s.members, slow)].Store(int64(200 * time.Millisecond))
	clustertest.Eventually(t, 20*time.Second, func() error {
		if leader, _ := s.leader(); leader == slow {
			return errors.New("it keeps the lead")
		}
		return nil
	})
}
