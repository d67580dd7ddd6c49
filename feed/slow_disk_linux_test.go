package feed_test

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/testkit"
)

// lookout is a log that notes whether some line has had its text.
type lookout struct {
	text string
	seen atomic.Bool
}

func (l *lookout) Write(line []byte) (int, error) {
	l.seen.CompareAndSwap(false, bytes.Contains(line, []byte(l.text)))
	return len(line), nil
}

// delayRead makes the next read of a file take so long, by putting a pipe in its place.
func delayRead(file string, delay time.Duration) (done <-chan struct{}) {
	data, ended := testkit.Must(os.ReadFile(file)), make(chan struct{})
	testkit.Check(os.Rename(file, file+".kept"))
	testkit.Check(syscall.Mkfifo(file, 0o600))
	go func() {
		defer close(ended)
		pipe := testkit.Must(os.OpenFile(file, os.O_WRONLY, 0)) // This waits for the reader.
		testkit.Check(os.Rename(file+".kept", file))
		time.Sleep(delay)
		testkit.Must(pipe.Write(data))
		testkit.Check(pipe.Close())
	}()
	return ended
}

func TestAFollowerWhoseDiskIsSlowAtItsStartKeepsItsFloor(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	for slow, missing := range map[string]string{"floor": "checkpoint", "checkpoint": "floor"} {
		t.Run(slow, func(t *testing.T) {
			t.Parallel()
			f, log := newForked(t, true), &lookout{text: "the start waits"}
			f.stop()
			f.rewind()
			testkit.Check(os.Remove(filepath.Join(f.cfg.Dir, missing)))
			read := delayRead(filepath.Join(f.cfg.Dir, slow), 15*time.Second)
			f.cfg.Logger = slog.New(slog.NewTextHandler(log, nil))
			f.restart()
			<-read
			f.staysBehind()
			if !log.seen.Load() {
				t.Error("it did not say why it waited")
			}
		})
	}
}
