package netx

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/internal/netx/httpx"
)

// Detached is a connection taken out of the runtime's hands, for an event loop
// that makes its own system calls. TLS and the gate still apply: the loop passes
// bytes through Decrypt and Encrypt, and moves none while Cut.
type Detached struct {
	// FD is a non-blocking socket. Its owner calls Close or Attach.
	FD int
	// Unread was received before the connection was detached, and comes first.
	Unread []byte

	secure *tls.Conn
	under  *underTLS
	gate   *Gate
	labels []string
}

// Detach takes over a connection from this package's listeners or Dial, after
// its TLS handshake and with no call on it under way. It closes conn if it fails.
func Detach(conn net.Conn) (*Detached, error) { return DetachIdle(conn, 0) }

// DetachIdle is Detach for one of thousands of connections that are mostly idle. The kernel
// probes it only after it has been so for probeAfter. Zero leaves Go's default, which is 15 s.
func DetachIdle(conn net.Conn, probeAfter time.Duration) (*Detached, error) {
	d := new(Detached)
	conn, d.Unread = httpx.Suspend(conn)
	for layer := conn; ; {
		switch c := layer.(type) {
		case *tls.Conn:
			d.secure, layer = c, c.NetConn()
		case *underTLS:
			d.under, layer = c, c.Conn
		case *gatedConn:
			d.gate, d.labels, layer = c.gate, c.labels, c.Conn
			if len(c.held) > 0 {
				layer = nil // Only a peer that spoke out of turn during a cut gets here.
			}
		case *net.TCPConn:
			defer c.Close()
			if (d.secure == nil) != (d.under == nil) {
				return nil, errors.New("cannot detach a TLS connection that was opened elsewhere")
			}
			if d.under != nil {
				d.under.detached = true
			}
			if probeAfter > 0 {
				_ = c.SetKeepAlivePeriod(probeAfter) // If this fails, it is only probed more often.
			}
			return d, d.dup(c)
		default:
			_ = conn.Close()
			return nil, fmt.Errorf("cannot detach a %T", layer)
		}
	}
}

// dup keeps the socket under a descriptor that the runtime's poller does not watch.
func (d *Detached) dup(conn *net.TCPConn) error {
	raw, err := conn.SyscallConn()
	if err != nil {
		return err
	}
	var dupErr error
	err = raw.Control(func(fd uintptr) { d.FD, dupErr = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) })
	return errors.Join(err, dupErr)
}

// Attach gives the connection back to the runtime. Reads return unread first.
func (d *Detached) Attach(unread []byte) (net.Conn, error) {
	file := os.NewFile(uintptr(d.FD), "socket")
	defer file.Close()
	conn, err := net.FileConn(file)
	if err != nil {
		return nil, err
	}
	conn = d.gate.Wrap(conn, d.labels...)
	if d.secure == nil {
		return httpx.Resume(conn, unread), nil
	}
	*d.under = underTLS{Conn: conn}
	return httpx.Resume(d.secure, unread), nil
}

// Close closes the socket.
func (d *Detached) Close() { _ = syscall.Close(d.FD) }

// Cut reports whether the gate has cut this connection.
func (d *Detached) Cut() bool { return d.gate.Cut(d.labels...) }

// TLSOf returns the state of a connection's handshake, or nil if it is plain.
func TLSOf(conn net.Conn) *tls.ConnectionState {
	if secure, ok := conn.(*tls.Conn); ok {
		return new(secure.ConnectionState())
	}
	return nil
}

// Decrypt passes deliver whatever the received bytes complete, using scratch.
func (d *Detached) Decrypt(received, scratch []byte, deliver func([]byte)) error {
	if d.secure == nil {
		if len(received) > 0 {
			deliver(received)
		}
		return nil
	}
	d.under.in = received
	for {
		n, err := d.secure.Read(scratch)
		if n > 0 {
			deliver(scratch[:n])
		}
		if errors.Is(err, syscall.EAGAIN) {
			return nil
		} else if err != nil {
			return err
		}
	}
}

// Secure reports whether output must go through Encrypt.
func (d *Detached) Secure() bool { return d.secure != nil }

// Owes reports whether Decrypt has left something to send, such as the answer to a
// key update. The next Encrypt returns it, and it must be sent before Attach.
func (d *Detached) Owes() bool { return d.under != nil && len(d.under.out) > 0 }

// Encrypt appends to dst the bytes to send for plain on a Secure connection. If
// they are the final ones, it adds TLS's closing notice, once.
func (d *Detached) Encrypt(dst, plain []byte, final bool) (_ []byte, err error) {
	d.under.out = append(dst, d.under.out...)
	if len(plain) > 0 {
		_, err = d.secure.Write(plain)
	}
	if final && err == nil {
		err = d.secure.CloseWrite()
	}
	dst, d.under.out = d.under.out, nil
	return dst, err
}

// underTLS lies between TLS and the socket. Once detached it is only memory,
// and reports a lack of input with an error that crypto/tls lets a caller retry.
type underTLS struct {
	net.Conn
	detached bool
	in, out  []byte
}

func (c *underTLS) Read(p []byte) (int, error) {
	if !c.detached {
		return c.Conn.Read(p)
	}
	if len(c.in) == 0 {
		return 0, syscall.EAGAIN
	}
	n := copy(p, c.in)
	c.in = c.in[n:]
	return n, nil
}

func (c *underTLS) Write(p []byte) (int, error) {
	if !c.detached {
		return c.Conn.Write(p)
	}
	c.out = append(c.out, p...)
	return len(p), nil
}

// detachableListener is what a TLS listener accepts from.
type detachableListener struct{ net.Listener }

func (l detachableListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &underTLS{Conn: conn}, nil
}
