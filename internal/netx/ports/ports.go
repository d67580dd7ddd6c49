// Package ports hands out loopback ports that stay free while their user is down, for local clusters and tests.
package ports

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"strconv"
	"syscall"
	"time"
)

// Ports come from below 32768, where Linux and macOS start the ranges that
// they hand to outgoing connections. A port from ":0" lies in those ranges, so
// any connection on the machine could take it while its node is down.
const (
	lowestPort = 12000
	portBlock  = 16
	portBlocks = (32768 - lowestPort) / portBlock
)

// Pool hands out loopback ports in blocks. Listening on a block's first port
// is the claim on the rest. The kernel is therefore the lock: it holds across
// users and folders, and a crashed owner leaves nothing to clean up.
type Pool struct {
	claims map[int]net.Listener // by the block's first port
	spare  []int
	// reserved holds the ports that were handed out, for a machine that is set to
	// give outgoing connections lower ports too.
	reserved []io.Closer
}

// Loopback returns the port's host:port.
func Loopback(port int) string { return net.JoinHostPort("127.0.0.1", strconv.Itoa(port)) }

// Take returns a port that no other Pool will use before Release.
func (p *Pool) Take() (int, error) {
	for range 4 * portBlocks {
		if len(p.spare) > 0 {
			port := p.spare[0]
			p.spare = p.spare[1:]
			if p.reserve(port) == nil {
				return port, nil
			}
			continue
		}
		first := lowestPort + portBlock*rand.IntN(portBlocks)
		if p.claims[first] != nil || p.claim(first) != nil {
			continue
		}
		for port := first + 1; port < first+portBlock; port++ {
			p.spare = append(p.spare, port)
		}
	}
	return 0, errors.New("no free loopback port below 32768")
}

// Retake claims a port that an earlier run of the same cluster used. It waits
// a little, because the nodes of a run that was killed take a moment to die.
func (p *Pool) Retake(port int) error {
	first := port - (port-lowestPort)%portBlock
	for deadline := time.Now().Add(3 * time.Second); ; time.Sleep(20 * time.Millisecond) {
		err := errors.Join(p.claim(first), p.reserve(port))
		if err == nil {
			return nil
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("port %d, which this cluster used before, is taken: %w", port, err)
		}
	}
}

func (p *Pool) claim(first int) error {
	if p.claims[first] != nil {
		return nil
	}
	l, err := net.Listen("tcp", Loopback(first))
	if err != nil {
		return err
	}
	if p.claims == nil {
		p.claims = map[int]net.Listener{}
	}
	p.claims[first] = l
	return nil
}

func (p *Pool) reserve(port int) error {
	socket, err := hold(port)
	if err == nil {
		p.reserved = append(p.reserved, socket)
	}
	return err
}

// Release gives up every port that was taken.
func (p *Pool) Release() {
	for _, socket := range p.reserved {
		_ = socket.Close()
	}
	for _, l := range p.claims {
		_ = l.Close()
	}
	*p = Pool{}
}

// bind returns a socket that is bound to the port and does not listen. It fails if another does listen.
func bind(port int) (io.Closer, error) {
	fd, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
	if err != nil {
		return nil, err
	}
	syscall.CloseOnExec(fd)
	socket := os.NewFile(uintptr(fd), Loopback(port))
	err = cmp.Or(
		syscall.SetsockoptInt(fd, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1),
		syscall.Bind(fd, &syscall.SockaddrInet4{Port: port, Addr: [4]byte{127, 0, 0, 1}}))
	if err != nil {
		_ = socket.Close()
		return nil, err
	}
	return socket, nil
}
