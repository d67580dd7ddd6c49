// Package pace makes bulk work give way to queries on a machine with few cores.
//
// The scheduler lets a busy goroutine run for 10 ms before it looks at the
// network, and runtime.Gosched does not make it look. Only a processor with
// nothing to run does. Sleeping gets there, but the shortest sleep idles the
// core for a millisecond. So Yield waits for the network itself: for a byte on a
// pipe, which the poll delivers together with every socket that is ready.
package pace

import (
	"io"
	"os"
	"runtime"
	"sync/atomic"
	"time"
)

const (
	slice = 500 * time.Microsecond // of work between polls
	// spareCores is the number of cores from which bulk work can have one to itself.
	spareCores = 4
)

var (
	start   = time.Now()
	resumed atomic.Int64 // when bulk work last did, since start
	pipes   = make(chan pipe, 8)
)

type pipe struct{ r, w *os.File }

// Yield lets everything run that is waiting on the network, if a slice of time has
// passed since it last did. Otherwise it costs one reading of the clock. Any
// goroutine may call it.
func Yield() {
	if time.Since(start)-time.Duration(resumed.Load()) < slice {
		return
	}
	if runtime.GOMAXPROCS(0) < spareCores {
		poll()
		runtime.Gosched() // behind whatever else the poll woke
	}
	resumed.Store(int64(time.Since(start)))
}

func poll() {
	var p pipe
	select {
	case p = <-pipes:
	default:
		var err error
		if p.r, p.w, err = os.Pipe(); err != nil {
			time.Sleep(slice)
			return
		}
	}
	go p.w.Write([]byte{0}) //nolint:errcheck // the pipe is open and empty
	_, _ = p.r.Read(make([]byte, 1))
	select {
	case pipes <- p:
	default:
		p.r.Close()
		p.w.Close()
	}
}

// Writer paces whoever writes to w.
func Writer(w io.Writer) io.Writer { return writer{w} }

type writer struct{ w io.Writer }

func (w writer) Write(p []byte) (int, error) {
	Yield()
	return w.w.Write(p)
}
