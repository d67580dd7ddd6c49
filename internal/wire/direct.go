//go:build linux

package wire

import (
	"os"
	"sync"
	"syscall"
	"unsafe"

	"github.com/tidemark/tidemark/internal/link"
)

var (
	directMu  sync.Mutex
	directIn  [64 << 10]byte
	directOut []byte
)

// direct is a rival to the loop, for plain connections with small replies only:
// the runtime's poller watches each socket, and its goroutine makes raw calls.
func (s *Server) direct(socket *link.Detached) {
	file := os.NewFile(uintptr(socket.FD), "socket")
	defer file.Close()
	raw, _ := file.SyscallConn()
	var frames Splitter
	serve := func(tag uint32, body []byte) error {
		err := s.request.Decode(body)
		s.reply = Reply{Missing: s.reply.Missing[:0]}
		s.answer(s.request.Version, s.request.IDs, &s.reply)
		directOut = AppendReply(directOut, tag, &s.reply)
		return err
	}
	_ = raw.Read(func(fd uintptr) bool {
		directMu.Lock()
		defer directMu.Unlock()
		for {
			n, _, errno := syscall.RawSyscall6(syscall.SYS_RECVFROM, fd, uintptr(unsafe.Pointer(&directIn)), uintptr(len(directIn)), 0, 0, 0)
			if errno != 0 || n == 0 {
				return errno != syscall.EAGAIN
			}
			directOut = directOut[:0]
			if frames.Feed(directIn[:n], serve) != nil {
				return true
			}
			_, _, _ = syscall.RawSyscall6(syscall.SYS_SENDTO, fd, uintptr(unsafe.Pointer(unsafe.SliceData(directOut))), uintptr(len(directOut)), syscall.MSG_NOSIGNAL, 0, 0)
			if int(n) < len(directIn) {
				return false
			}
		}
	})
}
