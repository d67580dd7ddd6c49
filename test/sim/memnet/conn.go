package memnet

import (
	"bytes"
	"context"
	"net"
	"time"
)

// window is how many writes may be under way before the writer waits.
const window = 256

// connect returns the two ends of a new connection:
//
//	a ◀─pipe─▶ carry, each way ◀─pipe─▶ b
func connect(a, b *Host) (atA, atB net.Conn) {
	atA, wireA := net.Pipe()
	atB, wireB := net.Pipe()
	go carry(a, b, wireA, wireB)
	go carry(b, a, wireB, wireA)
	return atA, atB
}

type packet struct {
	data []byte // Nil for the end of the stream.
	due  time.Time
}

// carry delivers in order what one host writes, and then that it has closed its end.
func carry(from, to *Host, in, out net.Conn) {
	packets := make(chan packet, window)
	go func() {
		defer close(packets)
		defer context.AfterFunc(from.life, func() { _ = in.Close() })()
		for buf := make([]byte, 8<<10); ; {
			n, err := in.Read(buf)
			if err != nil || from.life.Err() != nil {
				packets <- packet{nil, from.net.arrival(from.name, to.name)}
				return
			}
			packets <- packet{bytes.Clone(buf[:n]), from.net.arrival(from.name, to.name)}
		}
	}()
	defer out.Close()
	for p := range packets {
		time.Sleep(time.Until(p.due))
		switch arrives := from.net.awaitPath(from.name, to.name, to.life.Done()); {
		case !arrives, p.data == nil, time.Now().After(p.due) && from.life.Err() != nil: // The dead send nothing again.
			_ = out.Close()
		default:
			_, _ = out.Write(p.data) // What is sent to a closed end is lost.
		}
	}
}
