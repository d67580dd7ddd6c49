//go:build linux && !portable

package loop

import (
	"errors"
	"os"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// poller waits on epoll in one of two ways, neither of which is an ordinary
// blocking call, since that wakes the runtime's monitor thread each time.
//
// With one processor it parks in the runtime's own poller, so that other
// goroutines run meanwhile. With more, that would wake an idle thread for every
// event, even while the loop is busy. So it keeps its processor for holdMillis,
// like a goroutine that computes, and only then blocks in the ordinary way.
type poller struct {
	fd      int
	found   []unix.EpollEvent
	events  []event
	precise bool
	// nudges is set if every wait is parked, so that a nudge can end it.
	nudges bool
	nudged atomic.Bool

	// These are set only if it parks.
	file   *os.File
	parker syscall.RawConn
	alarm  *alarm
	wake   time.Time
	try    func(uintptr) bool
	n      int
	err    error
}

func newPoller(waiting Waiting) (*poller, error) {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	p := &poller{fd: fd, found: make([]unix.EpollEvent, 64), precise: waiting == Precise}
	if waiting == Parked || runtime.GOMAXPROCS(0) == 1 {
		err = unix.SetNonblock(fd, true)
		p.file = os.NewFile(uintptr(fd), "epoll")
		if err == nil {
			p.parker, err = p.file.SyscallConn()
		}
		if err == nil {
			p.alarm, err = newAlarm(fd)
		}
		if err != nil {
			p.close()
			return nil, err
		}
		p.nudges = !p.precise
		p.try = p.tryPoll
	}
	return p, nil
}

func (p *poller) close() {
	if p.alarm != nil {
		p.alarm.close()
	}
	if p.file != nil {
		_ = p.file.Close()
	} else {
		_ = unix.Close(p.fd)
	}
}

func (p *poller) watch(fd int, was, want interest) error {
	op, e := unix.EPOLL_CTL_MOD, unix.EpollEvent{Fd: int32(fd)}
	if was == 0 {
		op = unix.EPOLL_CTL_ADD
	} else if want == 0 {
		op = unix.EPOLL_CTL_DEL
	}
	if want&readable != 0 {
		e.Events |= unix.EPOLLIN
	}
	if want&writable != 0 {
		e.Events |= unix.EPOLLOUT
	}
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(p.fd, op, fd, &e))
}

// wait returns the descriptors that are ready, waiting for one until wake at
// most. The zero wake is never.
func (p *poller) wait(now, wake time.Time) ([]event, error) {
	var n int
	var err error
	switch ms := millisUntil(now, wake); {
	case ms == 0:
		n, err = p.poll(0)
	case p.precise && ms > 0 && ms <= holdMillis:
		n, err = p.pollFor(wake.Sub(now))
	case p.file != nil:
		n, err = p.park(wake)
	case ms > 0 && ms <= holdMillis:
		n, err = p.poll(ms)
	default:
		n, err = p.poll(holdMillis)
		if n == 0 && err == nil { // The loop has gone quiet, so it gives up its processor.
			n, err = unix.EpollWait(p.fd, p.found, max(ms-holdMillis, -1))
		}
	}
	if err != nil && !errors.Is(err, unix.EINTR) {
		return nil, os.NewSyscallError("epoll_wait", err)
	}
	p.events = p.events[:0]
	for _, found := range p.found[:max(n, 0)] {
		if found.Fd == alarmEvent {
			p.alarm.rang()
			continue
		}
		e := event{fd: int(found.Fd)}
		if found.Events&^unix.EPOLLOUT != 0 {
			e.what |= readable
		}
		if found.Events&^unix.EPOLLIN != 0 {
			e.what |= writable
		}
		if found.Events&(unix.EPOLLERR|unix.EPOLLHUP) != 0 {
			e.what |= broken
		}
		p.events = append(p.events, e)
	}
	// A turn must take in everything that is ready, or its length would hide the backlog.
	if n == len(p.found) {
		p.found = make([]unix.EpollEvent, 2*n)
		return p.wait(now, now)
	}
	return p.events, nil
}

const holdMillis = 10

// nudge ends the wait of a poller that always parks, and reports whether this one does. Any goroutine
// may call it. A deadline in the past readies the loop inside the runtime, where a write to
// a socket would take four system calls to do so.
func (p *poller) nudge() bool {
	if !p.nudges {
		return false
	}
	p.nudged.Store(true)
	_ = p.file.SetReadDeadline(time.Unix(1, 0)) // It fails only once the loop has stopped.
	return true
}

// takeNudge reports whether there has been a nudge since it was last called.
func (p *poller) takeNudge() bool { return p.nudged.Load() && p.nudged.Swap(false) }

func (p *poller) park(wake time.Time) (int, error) {
	p.wake = wake
	// The loop may have cleared a nudge's deadline, but only after the flag was set.
	if p.nudged.Load() {
		return p.poll(0)
	}
	if err := p.parker.Read(p.try); !errors.Is(err, os.ErrDeadlineExceeded) {
		return p.n, errors.Join(err, p.err)
	}
	if err := p.file.SetReadDeadline(time.Time{}); err != nil {
		return 0, err
	}
	return p.poll(0)
}

// tryPoll reports whether the wait is over. If it is not, the loop is about to sleep.
func (p *poller) tryPoll(uintptr) bool {
	p.n, p.err = p.poll(0)
	if p.n == 0 && p.err == nil {
		p.err = p.alarm.set(p.wake)
	}
	return p.n > 0 || p.err != nil
}

func (p *poller) poll(ms int) (int, error) {
	n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.fd), uintptr(unsafe.Pointer(&p.found[0])), uintptr(len(p.found)), uintptr(ms), 0, 0)
	return result(n, errno)
}

// pollFor is poll with a finer timeout, which Linux has had since 5.11.
func (p *poller) pollFor(d time.Duration) (int, error) {
	timeout := unix.NsecToTimespec(d.Nanoseconds())
	n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT2, uintptr(p.fd), uintptr(unsafe.Pointer(&p.found[0])), uintptr(len(p.found)), uintptr(unsafe.Pointer(&timeout)), 0, 0)
	if errno == unix.ENOSYS || errno == unix.EPERM {
		p.precise = false
		return 0, nil
	}
	return result(n, errno)
}

// read and write cannot block, so they skip the runtime's bookkeeping for system
// calls, which wakes its monitor thread and can hand the processor to another.
// The socket calls also skip the kernel's file layer.
func read(fd int, b []byte) (int, error) {
	n, _, errno := unix.RawSyscall6(unix.SYS_RECVFROM, uintptr(fd), uintptr(unsafe.Pointer(unsafe.SliceData(b))), uintptr(len(b)), 0, 0, 0)
	return result(n, errno)
}

func write(fd int, b []byte) (int, error) {
	n, _, errno := unix.RawSyscall6(unix.SYS_SENDTO, uintptr(fd), uintptr(unsafe.Pointer(unsafe.SliceData(b))), uintptr(len(b)), unix.MSG_NOSIGNAL, 0, 0)
	return result(n, errno)
}

// delayAcks has the kernel wait before it acknowledges the next input. A failure only costs a packet.
func delayAcks(fd int) {
	var off int32
	_, _, _ = unix.RawSyscall6(unix.SYS_SETSOCKOPT, uintptr(fd), unix.IPPROTO_TCP, unix.TCP_QUICKACK, uintptr(unsafe.Pointer(&off)), unsafe.Sizeof(off), 0)
}

func result(n uintptr, errno syscall.Errno) (int, error) {
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}
