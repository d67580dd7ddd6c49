// Package checkpointfile is the checkpoint that a member keeps on its own disk.
//
// The file is one zstd frame, whose checksum covers all of it. Inside are a line
// of JSON with the format and the position, and then the encoded snapshot.
package checkpointfile

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/internal/durable"
	"github.com/tidemark/tidemark/internal/netx/httpx"
	"github.com/tidemark/tidemark/internal/protocol/logentry"
	"github.com/tidemark/tidemark/placement"
)

const (
	format = 1
	window = 256 << 10
	// bytesPerSecond paces a save, so that it leaves most of a small disk's
	// bandwidth to the log, whose syncs every change waits for.
	bytesPerSecond = 48 << 20
)

// Where a member serves its file to the others, under their common prefix.
const (
	ContentPath  = "/checkpoint"
	PositionPath = "/checkpoint/position"
)

// File is the path of a checkpoint file, which need not exist. It may have any
// number of readers beside one writer.
type File string

// Checkpoint is a placement at a position of the log.
type Checkpoint struct {
	At       logentry.Position
	Snapshot *placement.Snapshot
	Size     int64 // Encoded, before compression.
}

// Accept says why a checkpoint at a position is of no use, or returns nil.
type Accept func(logentry.Position) error

type header struct {
	Format int               `json:"format"`
	At     logentry.Position `json:"at"`
}

// Save replaces the file with content, the encoded snapshot at a position. Once
// it has returned nil the file survives a power loss.
func (f File) Save(ctx context.Context, at logentry.Position, content io.WriterTo) error {
	return durable.Replace(string(f), 0o600, func(w io.Writer) error {
		z, err := zstd.NewWriter(&paced{ctx: ctx, to: w, due: time.Now()},
			zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(window))
		if err != nil {
			return err
		}
		if err := json.NewEncoder(z).Encode(header{format, at}); err != nil {
			return err
		}
		if _, err := content.WriteTo(z); err != nil {
			return err
		}
		return z.Close()
	})
}

type paced struct {
	ctx context.Context
	to  io.Writer
	due time.Time // Of the next write.
}

func (p *paced) Write(data []byte) (int, error) {
	backoff.Sleep(p.ctx, time.Until(p.due))
	if err := p.ctx.Err(); err != nil {
		return 0, err
	}
	p.due = p.due.Add(time.Duration(len(data)) * time.Second / bytesPerSecond)
	return p.to.Write(data)
}

// Position returns a position that the file has reached, whatever power does next.
// It asks the disk each time, since the file is set aside with etcd's data.
func (f File) Position() (at logentry.Position, err error) {
	file, err := os.Open(string(f))
	if err != nil {
		return at, err
	}
	defer file.Close()
	err = open(file, func(h header, _ io.Reader) error {
		at = h.At
		// The log is trimmed on this answer, and a save may have just renamed the file.
		return durable.SyncDir(filepath.Dir(string(f)))
	})
	return at, err
}

// Read returns the file's checkpoint, if its position is accepted.
func (f File) Read(accept Accept) (Checkpoint, error) {
	file, err := os.Open(string(f))
	if err != nil {
		return Checkpoint{}, err
	}
	defer file.Close()
	c, err := decode(file, accept)
	if err != nil {
		return c, fmt.Errorf("%s: %w", f, err)
	}
	return c, nil
}

// Adopt reads another member's file, and makes it this one if it is whole and accepted.
func (f File) Adopt(from io.Reader, accept Accept) (c Checkpoint, err error) {
	err = durable.Replace(string(f), 0o600, func(w io.Writer) error {
		c, err = decode(io.TeeReader(from, w), accept)
		return err
	})
	return c, err
}

func decode(from io.Reader, accept Accept) (c Checkpoint, err error) {
	err = open(from, func(h header, content io.Reader) error {
		if err := accept(h.At); err != nil {
			return err
		}
		c, err = Decode(h.At, content)
		return err
	})
	return c, err
}

// Decode reads an encoded snapshot to its end, where any checksum is checked.
func Decode(at logentry.Position, content io.Reader) (Checkpoint, error) {
	var size byteCount
	content = io.TeeReader(content, &size)
	snapshot, err := placement.ReadOn(runtime.GOMAXPROCS(0), content, nil)
	if err == nil {
		_, err = io.Copy(io.Discard, content)
	}
	if err != nil {
		return Checkpoint{}, fmt.Errorf("the checkpoint at version %d: %w", at.Version, err)
	}
	return Checkpoint{at, snapshot.WithVersion(at.Version), int64(size)}, nil
}

type byteCount int64

func (c *byteCount) Write(p []byte) (int, error) {
	*c += byteCount(len(p))
	return len(p), nil
}

// open calls use with a file's header and the content that follows it.
func open(file io.Reader, use func(header, io.Reader) error) error {
	z, err := zstd.NewReader(file, zstd.WithDecoderConcurrency(4), zstd.WithDecoderMaxWindow(window))
	if err != nil {
		return err
	}
	defer z.Close()
	content := bufio.NewReader(z)
	line, err := content.ReadSlice('\n')
	var h header
	if err == nil {
		err = json.Unmarshal(line, &h)
	}
	if err != nil {
		return fmt.Errorf("the checkpoint's header is damaged: %w", err)
	}
	if h.Format != format {
		return fmt.Errorf("the checkpoint has format %d, but this build reads %d", h.Format, format)
	}
	return use(h, content)
}

// ServePosition answers with the file's position, or the zero one if there is no file.
func (f File) ServePosition(w http.ResponseWriter, _ *http.Request) {
	at, err := f.Position()
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		httpx.Error(w, http.StatusInternalServerError, err)
		return
	}
	httpx.JSON(w, http.StatusOK, at)
}

// ServeContent sends the file. A save meanwhile does not disturb it.
func (f File) ServeContent(w http.ResponseWriter, _ *http.Request) {
	file, err := os.Open(string(f))
	if err != nil {
		httpx.Error(w, http.StatusNotFound, err)
		return
	}
	defer file.Close()
	_, _ = io.Copy(w, file) // The receiver checks that it is whole.
}
