package sidecar

import (
	"errors"
	"net"
	"syscall"
)

// lockName binds an abstract socket. That needs no folder to write in, ends with the
// process, and is shared by exactly the processes that mean the same by a loopback address.
func lockName(name string) (release func() error, taken bool, err error) {
	socket, err := net.ListenUnixgram("unixgram", &net.UnixAddr{Name: "@" + name})
	if err != nil {
		return nil, errors.Is(err, syscall.EADDRINUSE), err
	}
	return socket.Close, false, nil
}
