// Package logqueue keeps a log whose reader has stalled from stalling those who write to it.
package logqueue

import (
	"context"
	"log/slog"
	"sync"
	"time"
)

const (
	// patience is how long a caller waits for its line. While the log works, a line is thus
	// written before the call returns, and neither an exit nor a crash loses it.
	patience = 100 * time.Millisecond
	// maxQueued bounds the lines kept for a stalled log. Later ones are counted and dropped.
	maxQueued = 4096
)

// Wrap returns a logger that writes to the given one from another goroutine, in order.
// Once a line is overdue, callers do not wait at all until the log has caught up.
func Wrap(logger *slog.Logger) *slog.Logger {
	if _, wrapped := logger.Handler().(handler); wrapped {
		return logger
	}
	return slog.New(handler{logger.Handler(), new(queue)})
}

type handler struct {
	slog.Handler
	queue *queue
}

func (h handler) WithAttrs(attrs []slog.Attr) slog.Handler {
	return handler{h.Handler.WithAttrs(attrs), h.queue}
}

func (h handler) WithGroup(name string) slog.Handler {
	return handler{h.Handler.WithGroup(name), h.queue}
}

func (h handler) Handle(ctx context.Context, record slog.Record) error {
	l := line{ctx: context.WithoutCancel(ctx), to: h.Handler, record: record.Clone(), written: make(chan struct{})}
	if !h.queue.add(l) {
		return nil
	}
	select {
	case <-l.written:
	case <-time.After(patience):
		h.queue.giveUp()
	}
	return nil
}

type line struct {
	ctx     context.Context
	to      slog.Handler
	record  slog.Record
	written chan struct{}
}

// queue has a goroutine exactly while it has lines, so it needs no closing.
type queue struct {
	mu      sync.Mutex
	lines   []line // The first is being written.
	stalled bool
	dropped int
}

// add reports whether the line is worth waiting for.
func (q *queue) add(l line) (wait bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.lines) >= maxQueued {
		q.dropped++
		return false
	}
	q.lines = append(q.lines, l)
	if len(q.lines) == 1 {
		go q.write(l)
	}
	return !q.stalled
}

func (q *queue) giveUp() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.stalled = len(q.lines) > 0
}

func (q *queue) write(l line) {
	for more := true; more; {
		err := l.to.Handle(l.ctx, l.record)
		close(l.written)
		l, more = q.next(err == nil)
	}
}

// next removes the line that has been tried, and returns the one after it.
func (q *queue) next(written bool) (l line, more bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	last := q.lines[0]
	q.lines = q.lines[1:]
	if !written { // The log has no reader, or no room. The count waits for a line that it takes.
		q.dropped++
	} else if q.dropped > 0 {
		record := slog.NewRecord(time.Now(), slog.LevelWarn, "dropped lines while the log was blocked", 0)
		record.Add("lines", q.dropped)
		q.lines = append(q.lines, line{ctx: context.Background(), to: last.to, record: record, written: make(chan struct{})})
		q.dropped = 0
	}
	if len(q.lines) == 0 {
		q.lines = nil
		q.stalled = false
		return line{}, false
	}
	return q.lines[0], true
}
