//go:build !linux

package ports

import (
	"io"
	"syscall"
)

// hold only checks that the port is free, since a bound socket would keep the node out too.
func hold(port int) (io.Closer, error) {
	syscall.ForkLock.RLock() // A child that was forked meanwhile would keep the socket until its exec.
	defer syscall.ForkLock.RUnlock()
	socket, err := bind(port)
	if err != nil {
		return nil, err
	}
	return io.NopCloser(nil), socket.Close()
}
