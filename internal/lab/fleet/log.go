package fleet

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/internal/lab/check"
	"github.com/tidemark/tidemark/internal/lab/fleet/scene"
	"github.com/tidemark/tidemark/internal/netx/httpx"
)

const logFile = "log.jsonl.zst"

// logCopy is the writer's copy of the log since the base. The other machines get it
// from there, so the store is read once. It goes on from one run to the next.
type logCopy struct {
	store *client.Store
	path  string

	mu     sync.Mutex
	after  uint64
	packer *zstd.Encoder
}

func (p *play) openLog() (c *logCopy, err error) {
	c = &logCopy{store: p.reader(0), path: p.scratch(logFile)}
	if c.after, err = readNumber(c.headFile()); errors.Is(err, fs.ErrNotExist) {
		c.after = p.Base
	} else if err != nil {
		return nil, err
	}
	c.packer, err = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1))
	return c, err
}

func (c *logCopy) headFile() string { return c.path + ".head" }

// catchUp copies up to the store's head, and returns the size of the file.
func (c *logCopy) catchUp(ctx context.Context) (int64, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	// A member that is cut off in the middle of a reply would hold it for ever.
	ctx, cancel := context.WithTimeout(ctx, 30*time.Second)
	defer cancel()
	stream, err := c.store.Log(ctx, c.after)
	if err != nil {
		return 0, err
	}
	defer stream.Close()
	lines, err := io.ReadAll(stream)
	if err != nil {
		return 0, err
	}
	file, err := appendTo(c.path)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	if _, err := file.Write(c.packer.EncodeAll(lines, nil)); err != nil {
		return 0, err
	}
	c.after = stream.Version
	if err := writeNumber(c.headFile(), c.after); err != nil {
		return 0, err
	}
	return file.Seek(0, io.SeekEnd)
}

// tail keeps up until ctx ends, since the store trims its log.
func (c *logCopy) tail(ctx context.Context) error {
	for backoff.Sleep(ctx, pollEvery) {
		_, _ = c.catchUp(ctx) // A failure that lasts shows when the copy is asked for.
	}
	return nil
}

// serve reports whether it sent the whole log.
func (c *logCopy) serve(w http.ResponseWriter, r *http.Request) bool {
	size, err := c.catchUp(r.Context())
	var file *os.File
	if err == nil {
		file, err = os.Open(c.path)
	}
	if err != nil {
		httpx.Error(w, http.StatusServiceUnavailable, err)
		return false
	}
	defer file.Close()
	w.Header().Set("Content-Length", fmt.Sprint(size))
	_, err = io.CopyN(w, file, size)
	return err == nil
}

// fetch reads something that the writer serves, and tries again if that fails.
func (p *play) fetch(ctx context.Context, path string, read func(io.Reader) error) error {
	ctx, cancel := context.WithTimeout(ctx, writerPatience)
	defer cancel()
	return p.until(ctx, "fetch "+path, func() error { return p.get(ctx, p.writerURL(scene.Main)+path, writerPatience, read) })
}

// fetchLog returns a checker that knows every version so far.
func (p *play) fetchLog(ctx context.Context) (check.Apart, error) {
	p.cfg.Progress("checking")
	apart := check.Apart{Tables: p.fleet.ByTable(), Base: p.Base, Settings: tableSettings, Log: p.path(logFile)}
	return apart, p.fetch(ctx, logPath, func(r io.Reader) error {
		packed, err := io.ReadAll(r)
		return errors.Join(err, os.WriteFile(apart.Log, packed, 0o644))
	})
}
