package httpx

import (
	"container/list"
	"crypto/tls"
	"errors"
	"log/slog"
	"math"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"
)

// This file keeps clients from using up the process's descriptors. A node that
// cannot open a file or dial a peer stops, however idle those clients are.
//
// Nothing is counted. The kernel always gives out the lowest free descriptor, so
// that number tells how many are in use, by files and event loops too.

// Reserve returns how many descriptors are kept from clients.
func Reserve() int { return min(descriptorLimit()/4, 4096) }

// TurnedAway returns how many connections this process has closed to keep its reserve.
func TurnedAway() uint64 { return turnedAway.Load() }

var (
	descriptorLimit = sync.OnceValue(func() int {
		var limit unix.Rlimit
		_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // It fails only for an unknown resource.
		return int(min(limit.Cur, math.MaxInt32))
	})
	// Descriptors belong to the process, so one listener may close another's.
	idle       = idleConns{places: map[net.Conn]*list.Element{}}
	turnedAway atomic.Uint64
	warnOfRoom = rate.Sometimes{Interval: time.Minute}
)

// admit reports whether a connection that has just been accepted may stay, with
// so many descriptors left free. Those idle for longest give way to it.
func admit(keepFree int) bool {
	for hasNoRoom(max(Reserve(), keepFree)) {
		warnOfRoom.Do(func() {
			slog.Warn("short of file descriptors: closing idle connections, then refusing new ones", "limit", descriptorLimit())
		})
		oldest := idle.takeOldest()
		if oldest == nil && !hasNoRoom(keepFree) {
			return true
		}
		turnedAway.Add(1)
		if oldest == nil {
			return false
		}
		drop(oldest)
	}
	return true
}

// AdmitLasting reports whether a connection may stay that will never give way to another, however idle
// it is. Those stop short of the reserve by half its size, so that probes and requests still fit.
func AdmitLasting() bool { return admit(Reserve() * 3 / 2) }

func hasNoRoom(keepFree int) bool {
	lowest, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return errors.Is(err, unix.EMFILE)
	}
	_ = unix.Close(lowest)
	return lowest >= descriptorLimit()-keepFree
}

// drop closes conn at once. TLS would first wait until it can say goodbye.
func drop(conn net.Conn) {
	conn = beneath(conn)
	if secure, ok := conn.(*tls.Conn); ok {
		conn = secure.NetConn()
	}
	_ = conn.Close()
}

// trackIdle is an [http.Server]'s ConnState. A connection is new until its first
// request's header is whole, so one that trickles it counts as idle too.
func trackIdle(conn net.Conn, state http.ConnState) {
	if state == http.StateNew || state == http.StateIdle {
		idle.add(conn)
	} else {
		idle.remove(conn)
	}
}

// idleConns holds the connections with no request under way, oldest first.
type idleConns struct {
	mu     sync.Mutex
	order  list.List
	places map[net.Conn]*list.Element
}

func (c *idleConns) add(conn net.Conn) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.places[conn] == nil {
		c.places[conn] = c.order.PushBack(conn)
	}
}

func (c *idleConns) remove(conn net.Conn) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if place := c.places[conn]; place != nil {
		c.order.Remove(place)
		delete(c.places, conn)
	}
}

func (c *idleConns) takeOldest() net.Conn {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.order.Len() == 0 {
		return nil
	}
	conn := c.order.Remove(c.order.Front()).(net.Conn)
	delete(c.places, conn)
	return conn
}
