package loop

import (
	"errors"
	"syscall"
	"time"
)

// stride is how much lent output a connection copies, encrypts and writes in one
// turn. That takes about a quarter of a millisecond, which is all that others wait.
const stride = 256 << 10

// ackDelay is how long Linux keeps an acknowledgement back, for the next request to carry it. If none comes
// by then, it acknowledges each later reply at once, in a packet of its own, until it is told to wait again.
const ackDelay = 40 * time.Millisecond

// Output returns the output that awaits a write, with room for n more bytes.
// Append to it, and pass it to Send.
func (c *Conn) Output(n int) []byte {
	c.out = c.loop.spare.grow(c.out, n)
	return c.out
}

// Send has output, which began as Output, written: at the end of this turn, or
// if the connection asks, when it reaches the head of the queue.
func (c *Conn) Send(output []byte) {
	c.out = output
	c.touch()
}

// Lend adds pieces to the output without copying them. They are written a little
// in each turn, and must not change until WhenSent says that they have left.
func (c *Conn) Lend(pieces ...[]byte) {
	c.lend(c.out) // What was sent earlier goes first.
	c.out = nil
	for _, piece := range pieces {
		c.lend(piece)
	}
	c.touch()
}

func (c *Conn) lend(piece []byte) {
	if len(piece) > 0 {
		c.lent = append(c.lent, piece)
		c.lentBytes += len(piece)
	}
}

// WhenSent has f called once the socket has taken all the output, or the connection has ended.
func (c *Conn) WhenSent(f func()) {
	c.whenSent = append(c.whenSent, f)
	c.touch()
}

func (c *Conn) sent() {
	waiting := c.whenSent
	c.whenSent = nil
	for _, f := range waiting {
		f()
	}
}

// Backlog counts the bytes of output that the socket has not yet taken.
func (c *Conn) Backlog() int { return len(c.unsent) + c.lentBytes + len(c.out) }

// Written counts the bytes that the socket has taken.
func (c *Conn) Written() uint64 { return c.written }

// write offers the socket what it refused last time, and then the next output.
func (c *Conn) write() error {
	fresh, err := c.seal(c.nextOutput())
	if err != nil {
		return err
	}
	data := fresh
	if len(c.unsent) > 0 {
		data = append(c.unsent, fresh...)
	}
	if len(data) == 0 {
		c.loop.spare.put(fresh)
		return nil
	}
	n, err := write(c.socket.FD, data)
	if err != nil && !errors.Is(err, syscall.EAGAIN) {
		return err
	}
	c.written += uint64(n)
	if c.Asks && c.loop.now.Sub(c.readAt) >= ackDelay {
		delayAcks(c.socket.FD)
	}
	switch {
	case n == len(data):
		c.unsent = nil
	case len(c.unsent) > 0 || len(fresh) > keptBuffer:
		c.unsent = data[n:] // No one else keeps data.
	default:
		c.unsent = append(c.unsent, data[n:]...) // fresh goes back to the loop.
	}
	c.loop.spare.put(fresh)
	return nil
}

// nextOutput takes what is next to be written, in one of the loop's buffers.
func (c *Conn) nextOutput() []byte {
	if c.lentBytes == 0 {
		out := c.out
		c.out = nil
		return out
	}
	if len(c.unsent) > 0 {
		return nil // Copying more would only double the memory of a reply that is stuck.
	}
	size := min(c.lentBytes, stride)
	out := c.loop.spare.take(size)
	for len(out) < size {
		n := min(len(c.lent[0]), size-len(out))
		out = append(out, c.lent[0][:n]...)
		c.lent[0] = c.lent[0][n:]
		if len(c.lent[0]) == 0 {
			c.lent[0] = nil
			c.lent = c.lent[1:]
		}
	}
	c.lentBytes -= size
	return out
}

// seal encrypts output if the connection is secure. It takes plain over.
func (c *Conn) seal(plain []byte) ([]byte, error) {
	if !c.socket.Secure() {
		return plain, nil
	}
	// TLS ends with a notice, by which the far end tells a close from a cut.
	final := c.closing && c.lentBytes == 0 && len(c.out) == 0
	if len(plain) == 0 && !final && !c.socket.Owes() {
		return plain, nil
	}
	room := c.loop.spare.take(len(plain) + len(plain)/32 + 64) // for the records' headers too
	cipher, err := c.socket.Encrypt(room, plain, final)
	c.loop.spare.put(plain)
	return cipher, err
}
