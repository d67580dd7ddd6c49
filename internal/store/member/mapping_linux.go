package member

import (
	"reflect"
	"time"

	"go.etcd.io/bbolt"
	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/internal/sleep"
)

// shedEvery is short because a trim maps over a gigabyte a second.
const shedEvery = 40 * time.Millisecond

// shedMapping keeps etcd's database out of the member's resident size. etcd maps
// the whole file, and a page stays mapped once it has been read, though nearly
// all are read only to be deleted. Unmapped pages stay in the kernel's cache,
// which is the first to go when memory is short, so the next read costs no I/O.
func (e *engine) shedMapping() {
	for sleep.For(e.ctx, shedEvery) {
		// The backend is replaced when the leader sends a whole database. Its own
		// ways to a transaction end the process if it has just been closed.
		db := (*bbolt.DB)(reflect.ValueOf(e.Backend()).Elem().FieldByName("db").UnsafePointer())
		// A transaction holds the mapping in place. It is shared and read-only, so
		// dropping its pages loses nothing, and a failure costs only memory.
		_ = db.View(func(tx *bbolt.Tx) error {
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, db.Info().Data, uintptr(tx.Size()), unix.MADV_DONTNEED)
			return nil
		})
	}
}
