package trail

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/tidemark/tidemark/internal/protocol/feedwire"
)

// pieces is how many files share a full ring's bytes. The oldest is deleted whole.
const pieces = 8

// ring keeps the latest steps that fit its budget, in numbered files. It is not safe for concurrent use.
//
// Nothing is synced: a step that is missing or torn only leaves a restore knowing less. A file is not
// appended to after a restart or a torn write, so a torn frame hides no later one.
type ring struct {
	dir, prefix string // The prefix names the format.
	budget      int64

	current string // The file to append to, if any.
	size    int64  // Of that file.
}

// files returns the names of the ring's files, oldest first.
func (r *ring) files() (names []string, _ error) {
	entries, err := os.ReadDir(r.dir)
	for _, e := range entries {
		if strings.HasPrefix(e.Name(), r.prefix) {
			names = append(names, e.Name())
		}
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return names, err
}

func (r *ring) append(frames []byte) error {
	if len(frames) == 0 {
		return nil
	}
	if err := os.MkdirAll(r.dir, 0o750); err != nil {
		return err
	}
	if r.current == "" || r.size >= r.budget/pieces {
		if err := r.turn(); err != nil {
			return err
		}
	}
	file, err := os.OpenFile(filepath.Join(r.dir, r.current), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	n, err := file.Write(frames)
	r.size += int64(n)
	// A file that took nothing is not torn. To leave it would have a full disk fill the ring with empty files.
	if err = errors.Join(err, file.Close()); err != nil && n > 0 {
		r.current = ""
	}
	return err
}

// turn names the next file, and makes room for it.
func (r *ring) turn() error {
	names, err := r.files()
	if err != nil {
		return err
	}
	var last uint64
	room := r.budget - r.budget/pieces
	for _, name := range slices.Backward(names) {
		number, _ := strconv.ParseUint(strings.TrimPrefix(name, r.prefix), 10, 64) // A stray file is only counted.
		last = max(last, number)
		path := filepath.Join(r.dir, name)
		info, err := os.Stat(path)
		if err != nil {
			return err
		}
		if room -= max(info.Size(), 4096); room < 0 { // A small file takes a block too.
			if err := os.Remove(path); err != nil {
				return err
			}
		}
	}
	r.current, r.size = fmt.Sprintf("%s%012d", r.prefix, last+1), 0
	return nil
}

// copyWhole writes the frames of one file, as far as they are whole.
func copyWhole(w io.Writer, path string) error {
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil // The ring has turned since it was listed.
	} else if err != nil {
		return err
	}
	defer file.Close()
	for in := bufio.NewReader(file); ; {
		step, err := feedwire.ReadStep(in)
		if _, unreadable := errors.AsType[*fs.PathError](err); unreadable {
			return err
		} else if err != nil {
			return nil //nolint:nilerr // It is the file's end, or a torn frame.
		}
		if _, err := w.Write(feedwire.EncodeStep(step)); err != nil {
			return err
		}
	}
}
