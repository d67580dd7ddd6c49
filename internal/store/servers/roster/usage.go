package roster

import (
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/protocol/holdings"
)

// usage is what a beat says of its server's load and disk.
type usage struct {
	holdings.Usage
	disk client.ServerDisk
}

// disk returns what the server's last beat said, however old: a disk that was low has not been shown to have room.
func (l *link) disk() client.ServerDisk {
	if u := l.usage.Load(); u != nil {
		return u.disk
	}
	return client.ServerDisk{}
}

// load returns what the server's last beat said of its load, or nil if it has said nothing lately.
func (l *link) load() *client.ServerLoad {
	u := l.usage.Load()
	if u == nil || u.Workers == 0 || time.Since(*l.heardAt.Load()) > 3*holdings.BeatEvery {
		return nil
	}
	return &client.ServerLoad{
		WaitMS: float64(u.Wait) / float64(time.Millisecond), Pace: float64(u.Pace) / 1000, Busy: float64(u.Busy) / 1000,
		Workers: int(u.Workers), Requests: int(u.Requests),
	}
}
