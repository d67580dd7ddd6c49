// Package backup takes backups of the store, and starts a new epoch from one
// or from a member's disk.
package backup

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/tidemark/tidemark/internal/durable"
	"github.com/tidemark/tidemark/internal/netx/httpx"
	"github.com/tidemark/tidemark/placement"
)

// Path is where a member serves [Handler].
const Path = "/v1/backup"

// A backup is this line, its Header as a line of JSON, a line with the CRC-32
// of that, then an encoded snapshot.
const magic = "tidemark backup 1\n"

const maxHeader = 1 << 20

// Header is what a backup holds beside the placement.
type Header struct {
	Identity string    `json:"identity"`
	Version  uint64    `json:"version"`
	NextID   uint64    `json:"next_id,string"` // Above every segment id issued by then.
	Taken    time.Time `json:"taken"`
	Routers  []string  `json:"routers,omitempty"` // URLs, for a restore to compare with.
	Members  []string  `json:"members,omitempty"` // URLs, for a restore to see that they have stopped.
}

// Backup is the whole store at one version, without its log.
type Backup struct {
	Header
	Snapshot *placement.Snapshot
}

// Write encodes b.
func (b Backup) Write(w io.Writer) error {
	header, err := json.Marshal(b.Header)
	if err != nil {
		return err
	}
	if _, err := fmt.Fprintf(w, "%s%s\n%s", magic, header, checksumLine(header)); err != nil {
		return err
	}
	_, err = b.Snapshot.WriteTo(w)
	return err
}

func checksumLine(data []byte) string { return fmt.Sprintf("%08x\n", crc32.ChecksumIEEE(data)) }

// Read decodes a backup, and checks the placement against its digest.
func Read(r io.Reader) (b Backup, err error) {
	in := bufio.NewReaderSize(r, maxHeader)
	if b.Header, err = readHeader(in); err != nil {
		return b, err
	}
	if b.Snapshot, err = placement.Read(in, nil); err != nil {
		return b, fmt.Errorf("the backup is damaged or cut short: %w", err)
	}
	if b.Snapshot.Version() != b.Version {
		return b, fmt.Errorf("the backup is labelled version %d but holds version %d", b.Version, b.Snapshot.Version())
	}
	return b, nil
}

func readHeader(in *bufio.Reader) (h Header, _ error) {
	if line, _ := in.ReadSlice('\n'); string(line) != magic {
		return h, fmt.Errorf("not a backup that this build reads: it starts with %.24q, not %q", line, magic)
	}
	line, err := in.ReadSlice('\n')
	if err == nil {
		want := checksumLine(line[:len(line)-1])
		err = json.Unmarshal(line, &h)
		if sum, _ := in.ReadSlice('\n'); string(sum) != want {
			err = errors.New("wrong checksum")
		}
	}
	if err != nil {
		return h, fmt.Errorf("the backup's header is damaged: %w", err)
	}
	return h, nil
}

// Source is what a member supplies for a backup.
type Source struct {
	Identity string
	// Head returns a snapshot with every change acknowledged before the call.
	Head    func(context.Context) (*placement.Snapshot, error)
	NextID  func(context.Context) (uint64, error)
	Routers func() []string
	Members func() []string
}

// Handler streams a backup, or replies 503 without a quorum.
func Handler(s Source) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		b := Backup{Header: Header{Identity: s.Identity, Routers: s.Routers(), Taken: time.Now().UTC()}}
		ctx, cancel := context.WithTimeout(r.Context(), 5*time.Second)
		defer cancel()
		var err error
		if b.Snapshot, err = s.Head(ctx); err == nil {
			b.Version, b.Members = b.Snapshot.Version(), s.Members()
			b.NextID, err = s.NextID(ctx)
		}
		if err != nil {
			httpx.Error(w, http.StatusServiceUnavailable, fmt.Errorf("a backup needs a quorum: %w", err))
			return
		}
		w.Header().Set("Content-Type", "application/octet-stream")
		if err := b.Write(w); err != nil {
			panic(http.ErrAbortHandler) // Or a backup that is cut short would end as a whole reply does.
		}
	})
}

// Take saves a backup from the member at base to path. The file appears, or
// replaces an earlier one of the same store, only once it has been decoded whole.
func Take(ctx context.Context, c *http.Client, base, path string) (Backup, error) {
	body, err := get(ctx, c, strings.TrimSuffix(base, "/")+Path, "")
	if err != nil {
		return Backup{}, err
	}
	defer body.Close()
	var b Backup
	err = durable.Replace(path, 0o600, func(w io.Writer) (err error) {
		if b, err = Read(io.TeeReader(body, w)); err != nil {
			return err
		}
		return checkNoOtherStoreAt(path, b.Identity)
	})
	return b, err
}

// checkNoOtherStoreAt fails if the file is a backup of another store. A member's address can pass to another store's member.
func checkNoOtherStoreAt(path, identity string) error {
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	if h, err := readHeader(bufio.NewReaderSize(file, maxHeader)); err == nil && h.Identity != identity {
		return fmt.Errorf("%s is a backup of store %q, but the member is of store %q: check --stores, or give another file", path, h.Identity, identity)
	}
	return nil
}
