package logqueue

import (
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// pipe takes lines once it is open.
type pipe struct {
	open  chan struct{}
	lines []string
}

func (p *pipe) Write(line []byte) (int, error) {
	<-p.open
	p.lines = append(p.lines, string(line))
	return len(line), nil
}

func TestABlockedLogCostsOneShortWaitAndSaysWhatItDropped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := &pipe{open: make(chan struct{})}
		logger, began := Wrap(slog.New(slog.NewTextHandler(p, nil))).With("node", "a"), time.Now()
		for i := range maxQueued + 7 {
			logger.Info("line", "n", i)
		}
		if waited := time.Since(began); waited != patience {
			t.Errorf("waited %v", waited)
		}
		close(p.open)
		synctest.Wait()
		if len(p.lines) != maxQueued+1 || !strings.HasSuffix(p.lines[1], "node=a n=1\n") || !strings.HasSuffix(p.lines[maxQueued], "lines=7\n") {
			t.Fatalf("%d lines, ending in %q", len(p.lines), p.lines[len(p.lines)-1])
		}
		logger.Info("working")
		if !strings.Contains(p.lines[len(p.lines)-1], "working") {
			t.Error("a line to a working log was not written before the call returned")
		}
	})
}
