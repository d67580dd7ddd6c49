package dataserver

import (
	"cmp"
	"fmt"
	"sync/atomic"

	"github.com/dustin/go-humanize"
	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/client"
)

// keepFreeLabel is the label that sets [client.ServerDisk.KeepFree], as in keep_free=50GB.
const keepFreeLabel = "keep_free"

// By default a server keeps a tenth of its disk free, up to mostKeptFree. A share alone would
// idle much of a large disk, and call low a disk that other programs use and that has ample room.
const mostKeptFree = 2 << 30

// storesNothing marks a Storage whose replicas take no room, such as the stub's. Only a label can make its server low.
type storesNothing interface{ StoresNothing() }

// disk measures the room in a server's folder.
type disk struct {
	dir      string
	keepFree uint64 // 0 for the default
	mostKept uint64 // bounds the default
	reading  atomic.Bool
	last     atomic.Pointer[client.ServerDisk]
}

func newDisk(dir string, labels map[string]string, storage client.Storage) (*disk, error) {
	d := &disk{dir: dir, mostKept: mostKeptFree}
	if _, ok := storage.(storesNothing); ok {
		d.mostKept = 0
	}
	if label, given := labels[keepFreeLabel]; given {
		var err error
		if d.keepFree, err = humanize.ParseBytes(label); err != nil || d.keepFree == 0 {
			return nil, fmt.Errorf("the label %s is %q, and must be a size above zero, such as 50GB", keepFreeLabel, label)
		}
	}
	d.last.Store(new(client.ServerDisk))
	d.read()
	return d, nil
}

// report gives the last reading and starts the next, so that a disk which hangs stops no heartbeat.
func (d *disk) report() client.ServerDisk {
	if d.reading.CompareAndSwap(false, true) {
		go func() {
			defer d.reading.Store(false)
			d.read()
		}()
	}
	return *d.last.Load()
}

// read takes a disk that can no longer be measured to have no room.
func (d *disk) read() {
	next := *d.last.Load()
	next.Free = 0
	var stat unix.Statfs_t
	if unix.Statfs(d.dir, &stat) == nil {
		next.Size, next.Free = stat.Blocks*uint64(stat.Bsize), stat.Bavail*uint64(stat.Bsize)
		next.KeepFree = cmp.Or(d.keepFree, min(next.Size/10, d.mostKept))
	}
	d.last.Store(&next)
}
