package feedserver

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"time"

	"github.com/tidemark/tidemark/internal/feed/bootclock"
	"github.com/tidemark/tidemark/internal/netx"
	"github.com/tidemark/tidemark/internal/netx/upgrade"
	"github.com/tidemark/tidemark/internal/protocol/feedwire"
	"github.com/tidemark/tidemark/internal/store/feedserver/hub"
)

const (
	helloTimeout = 5 * time.Second
	// pieceBytes is how much of a frame is written at a time, and how much the kernel may have yet to send.
	// A follower takes the log for contact, so it holds its queries while that comes from a member that cannot answer.
	pieceBytes = 32 << 10
)

func (s *Server) serveSession(w http.ResponseWriter, r *http.Request) {
	if !feedwire.CheckIdentity(w, r, s.cfg.Identity) || !s.checkFormat(w, r) || !upgrade.Asked(w, r, feedwire.Protocol) {
		return
	}
	w.Header().Set(feedwire.MemberHeader, s.cfg.Member)
	conn, err := upgrade.Accept(w, feedwire.Protocol)
	if err != nil {
		s.cfg.Logger.Warn("cannot open a feed session", "from", r.RemoteAddr, "error", err)
		return
	}
	defer conn.Close()
	if err := netx.LimitUnsent(conn, pieceBytes); err != nil {
		s.cfg.Logger.Warn("cannot limit a feed session's unsent bytes", "from", r.RemoteAddr, "error", err)
	}
	defer context.AfterFunc(s.stopped, func() { conn.Close() })()
	if err := s.converse(netx.InPackets(conn), bufio.NewReader(conn), feedwire.IsOnlooker(r.Header)); errors.Is(err, feedwire.ErrCorrupt) {
		s.cfg.Logger.Warn("closed a feed session", "from", r.RemoteAddr, "error", err)
	}
}

// converse reads a follower's messages until the connection ends.
func (s *Server) converse(conn net.Conn, in *bufio.Reader, onlooker bool) error {
	silent := time.AfterFunc(helloTimeout, func() { conn.Close() })
	first, err := feedwire.Read(in, feedwire.MaxFromFollower, nil)
	silent.Stop()
	if err != nil {
		return err
	}
	hello, ok := first.(*feedwire.Hello)
	if !ok {
		return fmt.Errorf("%w: the session opens with %T", feedwire.ErrCorrupt, first)
	}
	if onlooker {
		// It has shown no node's certificate. So no writer waits for it, no router is sent to it
		// for a checkpoint, and it does not take a router's place in the status.
		hello.NoQueries, hello.Transient, hello.URL = true, true, ""
		hello.Name += ".onlooker"
	}

	ctx, cancel := context.WithCancel(s.stopped)
	defer cancel()
	context.AfterFunc(ctx, func() { conn.Close() }) // closing TLS can block, so never under the lock
	wake := make(chan struct{}, 1)
	s.mu.Lock()
	session := s.hub.Join(bootclock.Now(), *hello, hub.Conn{Close: cancel, Wake: func() {
		select {
		case wake <- struct{}{}:
		default:
		}
	}})
	s.mu.Unlock()
	go func() {
		defer cancel()
		s.send(ctx, conn, session, hello.Tables, wake)
	}()

	for err == nil {
		var msg feedwire.Message
		msg, err = feedwire.Read(in, feedwire.MaxFromFollower, nil)
		s.mu.Lock()
		if err == nil {
			s.hub.Receive(bootclock.Now(), session, msg)
		} else {
			s.hub.Leave(session)
		}
		s.mu.Unlock()
	}
	return err
}

// send writes whatever the hub has for a session, one frame at a time.
func (s *Server) send(ctx context.Context, conn net.Conn, session *hub.Session, tables []string, wake <-chan struct{}) {
	for {
		msg := s.next(session)
		if msg == nil {
			select {
			case <-wake:
				continue
			case <-ctx.Done():
				return
			}
		}
		s.sieve.Sift(msg, tables)
		frame := feedwire.Encode(msg)
		time.Sleep(s.spacing.delay(time.Now(), len(frame)))
		for len(frame) > 0 {
			n, err := conn.Write(frame[:min(len(frame), pieceBytes)])
			s.metrics.sessionBytes.Add(float64(n))
			frame = frame[n:]
			if err != nil || len(frame) > 0 && !s.awaitHeard(ctx, session, wake) {
				return
			}
		}
	}
}

// awaitHeard waits while a follower is unheard, and reports false if its session ends first.
func (s *Server) awaitHeard(ctx context.Context, session *hub.Session, wake <-chan struct{}) bool {
	for {
		s.mu.Lock()
		unheard := s.hub.Unheard(session)
		s.mu.Unlock()
		if !unheard {
			return true
		}
		select {
		case <-wake:
		case <-ctx.Done():
			return false
		}
	}
}
