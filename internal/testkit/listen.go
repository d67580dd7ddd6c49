package testkit

import (
	"errors"
	"net"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/netx/ports"
)

// addressPool serves every test of this process, so that a block of ports is not spent on one address.
var addressPool struct {
	sync.Mutex
	ports.Pool
}

// Address returns a loopback host:port that nothing else takes while this process runs. A port
// from ":0" will not do for a later listener: once it is closed, any connection can be given it.
func Address(t testing.TB) string {
	t.Helper()
	addressPool.Lock()
	defer addressPool.Unlock()
	port, err := addressPool.Take()
	if err != nil {
		t.Fatal(err)
	}
	return ports.Loopback(port)
}

// Listen calls listen, and waits out a listener that this process has closed at that address. A child
// that another test is starting holds a copy of every socket until its exec, and so keeps it listening.
func Listen(listen func(address string) (net.Listener, error), address string) (net.Listener, error) {
	for deadline := time.Now().Add(30 * time.Second); ; time.Sleep(time.Millisecond) {
		listener, err := listen(address)
		if !errors.Is(err, syscall.EADDRINUSE) || time.Now().After(deadline) {
			return listener, err
		}
	}
}
