package ports

import (
	"io"
	"syscall"
)

// hold keeps the port bound. Linux then gives it to no outgoing connection, yet lets
// a node listen on it, and refuses connections while none does.
func hold(port int) (io.Closer, error) {
	syscall.ForkLock.RLock() // So that no child inherits the socket.
	defer syscall.ForkLock.RUnlock()
	return bind(port)
}
