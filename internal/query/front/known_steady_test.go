package front_test

import (
	"io"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/query/front"
	"github.com/tidemark/tidemark/internal/testkit"
)

// The socket is real and the seconds are not. Whether the bug shows depends on the kernel's buffers.
func TestAClientThatReadsAStreamSteadilyIsNotCutOff(t *testing.T) {
	const bytesASecond, seconds = 5 << 10, 100
	sweeps := make(chan func(time.Time) bool, 1)
	r := newRig(t, false, func(w *front.Worker, x *front.Exchange, _ []byte) {
		x.BeginStream()
		x.Stream(func() {}, make([]byte, 32<<20))
		x.EndStream(nil)
		sweeps <- func(now time.Time) bool {
			overdue := make(chan bool)
			return w.Loop.Post(func() { overdue <- x.OverdueAt(now) }) && <-overdue
		}
	})
	c := r.dial()
	defer c.Close()
	c.send(post("{}"))
	isOverdueAt, began, cutOff := <-sweeps, time.Now(), false
	for second := time.Duration(0); second < seconds && !cutOff; second++ {
		_, err := io.CopyN(io.Discard, c, bytesASecond)
		r.must(err)
		time.Sleep(2 * time.Millisecond) // The loop may now write more.
		cutOff = isOverdueAt(began.Add(second * time.Second))
	}
	testkit.IntermittentBug(t, "an export's client that takes 5 KB each second is cut off for taking nothing", cutOff)
}
