package logqueue

import (
	"log/slog"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
)

// fifo refuses lines while it has no reader.
type fifo struct {
	read  bool
	lines []string
}

func (f *fifo) Write(line []byte) (int, error) {
	if !f.read {
		return 0, syscall.EPIPE
	}
	f.lines = append(f.lines, string(line))
	return len(line), nil
}

func TestALogWhoseReaderReturnsSaysWhatItDropped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := new(fifo)
		logger := Wrap(slog.New(slog.NewTextHandler(f, nil)))
		for range 3 {
			logger.Info("lost")
		}
		synctest.Wait()
		f.read = true
		logger.Info("kept")
		synctest.Wait()
		if len(f.lines) != 2 || !strings.HasSuffix(f.lines[1], "lines=3\n") {
			t.Errorf("the log has %q", f.lines)
		}
	})
}
