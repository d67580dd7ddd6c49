//go:build !linux || portable

package loop

import (
	"errors"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// poller uses poll, which every Unix has, and which costs a pass over all the
// descriptors for each wait. The portable tag selects it on Linux, for tests.
type poller struct {
	watched []unix.PollFd
	events  []event
}

func newPoller(Waiting) (*poller, error) { return new(poller), nil }

func (*poller) close() {}

func (*poller) nudge() bool { return false }

func (*poller) takeNudge() bool { return false }

func (p *poller) watch(fd int, _, want interest) error {
	p.watched = slices.DeleteFunc(p.watched, func(w unix.PollFd) bool { return int(w.Fd) == fd })
	w := unix.PollFd{Fd: int32(fd)}
	if want&readable != 0 {
		w.Events |= unix.POLLIN
	}
	if want&writable != 0 {
		w.Events |= unix.POLLOUT
	}
	if want != 0 {
		p.watched = append(p.watched, w)
	}
	return nil
}

func (p *poller) wait(now, wake time.Time) ([]event, error) {
	p.events = p.events[:0]
	if _, err := unix.Poll(p.watched, millisUntil(now, wake)); errors.Is(err, unix.EINTR) {
		return nil, nil
	} else if err != nil {
		return nil, os.NewSyscallError("poll", err)
	}
	for _, w := range p.watched {
		e := event{fd: int(w.Fd)}
		if w.Revents&^unix.POLLOUT != 0 {
			e.what |= readable
		}
		if w.Revents&^unix.POLLIN != 0 {
			e.what |= writable
		}
		if w.Revents&(unix.POLLERR|unix.POLLHUP) != 0 {
			e.what |= broken
		}
		if e.what != 0 {
			p.events = append(p.events, e)
		}
	}
	return p.events, nil
}

func read(fd int, b []byte) (int, error) {
	n, err := unix.Read(fd, b)
	return max(n, 0), err
}

func write(fd int, b []byte) (int, error) {
	n, err := unix.Write(fd, b)
	return max(n, 0), err
}

// delayAcks does nothing, since only Linux has the option.
func delayAcks(int) {}
