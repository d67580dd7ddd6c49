package loop

import "syscall"

// ResetOnClose can make any end of the connection an error at the far end, even the
// death of this process. Output that the kernel still has is then lost.
func (c *Conn) ResetOnClose(on bool) {
	if c.handler == nil { // The descriptor may be another connection's.
		return
	}
	c.resets = on
	var linger syscall.Linger
	if on {
		linger.Onoff = 1
	}
	_ = syscall.SetsockoptLinger(c.socket.FD, syscall.SOL_SOCKET, syscall.SO_LINGER, &linger) // If the socket has failed, the next write says so.
}
