package lake

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/sql/source"
)

// keepLog is how long a [Finder] remembers a table that it is not asked about.
const keepLog = 10 * time.Minute

// anywhere is what a [Finder] allows. A hash says where its files are, and `sync` has checked that.
var anywhere = []string{"/", inBucket}

// Finder finds the files that segments stand for. Its zero value is ready, and its methods may overlap.
type Finder struct {
	mu   sync.Mutex
	logs map[string]*keptLog
}

type keptLog struct {
	sync.Mutex
	Reader
	idle *time.Timer
}

func (f *Finder) logIn(folder string) *keptLog {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.logs == nil {
		f.logs = map[string]*keptLog{}
	}
	if f.logs[folder] == nil {
		f.logs[folder] = &keptLog{Reader: Reader{Allowed: anywhere, byHash: true}, idle: time.AfterFunc(keepLog, func() {
			f.mu.Lock()
			defer f.mu.Unlock()
			delete(f.logs, folder)
		})}
	}
	f.logs[folder].idle.Reset(keepLog)
	return f.logs[folder]
}

// Find returns the file that has a name and a hash at a commit. Any commit will do at which it has both.
// So it tries the one that it read last, and then the newest, which has most files and outlives the one that is named.
func (f *Finder) Find(ctx context.Context, commit, name, hash string) (*File, error) {
	named := Commit{URI: commit}
	kept := f.logIn(named.Folder())
	kept.Lock()
	defer kept.Unlock()
	if file := kept.find(name, hash); file != nil {
		return file, nil
	}
	folder, err := source.At(named.Folder())
	if err != nil {
		return nil, err
	}
	last, unlisted := newest(ctx, folder, named.pattern())
	if named.isDelta() {
		named.beside = last.beside
	} else {
		last.beside = nil // The hash shows whether it is of the same table.
	}
	commits := []Commit{last, named}
	if unlisted != nil {
		commits = commits[1:]
	}
	for _, c := range commits {
		err = kept.Read(ctx, c, func(string) {})
		if file := kept.find(name, hash); file != nil {
			return file, nil
		}
	}
	return nil, errors.Join(err, unlisted, fmt.Errorf("its table's log does not have %q as the segment's content names it", name))
}

func (k *keptLog) find(name, hash string) *File {
	if k.log == nil {
		return nil
	}
	if file, err := k.File(name); err == nil && file != nil && (file.Hash() == hash || file.FormerHash() == hash) {
		return file
	}
	// A swap puts @VERSION after a name that is taken. The hash shows whether this is its file.
	if at := strings.LastIndex(name, "@"); at >= 0 {
		return k.find(name[:at], hash)
	}
	return nil
}
