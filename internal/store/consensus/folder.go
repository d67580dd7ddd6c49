package consensus

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/gofrs/flock"
	"go.etcd.io/etcd/client/pkg/v3/types"

	"github.com/tidemark/tidemark/internal/durable"
	"github.com/tidemark/tidemark/internal/protocol/feedwire"
	"github.com/tidemark/tidemark/internal/protocol/logentry"
)

// What a member keeps in its folder.
const (
	recordFile = "member.json"
	lockFile   = "member.lock"
	seedFile   = "seed"           // A restored placement, until it is in the log.
	etcdDir    = "etcd"           // Its data folder.
	asideDir   = "etcd.set-aside" // The last data that this member had to give up.
	salvageDir = "etcd.salvage"   // A scratch copy, during a recovery.
	// checkpointFile is in etcdDir, so that it is set aside with the log that it belongs to.
	checkpointFile = "checkpoint"

	folderFormat = 1
	// resizedFormat adds Seats. A build that ignored them would miscount the members.
	resizedFormat = 2
	// enteringFormat is folderFormat while the files may still be those of the epoch before. See enter.go.
	enteringFormat = 3
)

type record struct {
	Format   int    `json:"format"`
	Name     string `json:"name"`
	Identity string `json:"identity"`
	// Epoch is that of the data in etcdDir. Each epoch is its own etcd cluster.
	Epoch uint64 `json:"epoch"`
	// Founder lets a member without data help start a new store. Any other
	// folder without data is a disk that was lost.
	Founder bool              `json:"founder,omitempty"`
	Seed    *seedRecord       `json:"seed,omitempty"`
	Peers   map[string]string `json:"peers,omitempty"` // As last known; for the offline commands.
	Seats   *seats            `json:"seats,omitempty"` // Once they have changed in this epoch.
	// Voters has the peer URL of each voter that the member has known. See former.go.
	Voters map[types.ID]string `json:"voters,omitempty"`

	// Until the epoch has its placement:
	Founding founding `json:"founding,omitzero"`
	Aside    epochLog `json:"aside,omitzero"` // The log in asideDir.
	// HeldBackBy has each member's objection to the seed, as of when it was last heard.
	HeldBackBy map[string]string `json:"outlived_by,omitempty"`
}

type seedRecord struct {
	FirstID uint64 `json:"first_id"`
	// Founders, if any, are the members that start the epoch. See founders.go.
	Founders []string `json:"founders,omitempty"`
	// Uncompared are the founders that were silent during a recovery, and whose logs were not given up.
	Uncompared []string `json:"uncompared,omitempty"`
	// Discard is the last version of a log in an external etcd that the operator has given up.
	Discard uint64 `json:"discard,omitempty"`
	SeedSource
}

// SeedSource is where a restored placement came from.
type SeedSource struct {
	// From is where it stood in the epoch that it was taken from. A backup has no hash.
	From logentry.Position `json:"from,omitzero"`
	// RolledForward is set if a router gave it.
	RolledForward bool `json:"rolled_forward,omitempty"`
	SeedDetail
}

// SeedDetail is what a router said of the placement that it gave. It is too large for a member's report.
type SeedDetail struct {
	// Inexact has the router's digest of origins, for each table whose contents and URIs do not add up to that.
	Inexact map[string]uint64 `json:"inexact,omitempty"`
	// Trail has the steps that routers knew of in those tables, for a repeat of the command.
	Trail []feedwire.Step `json:"trail,omitempty"`
	// Passed has the digests of the last placements that led to it, by version.
	Passed map[uint64]uint64 `json:"passed,omitempty"`
}

// folder is a member's folder, locked against every other process.
type folder struct {
	dir  string
	lock *flock.Flock
	mu   sync.Mutex
	rec  record
	// inspected is set for a dry run, which writes nothing here.
	inspected bool
}

// openFolder takes an empty name or identity to mean whatever the folder says.
func openFolder(dir, name, identity string) (*folder, error) {
	f, err := readFolder(dir, name, identity, false)
	if err != nil {
		return nil, err
	}
	if err := f.finishEntering(); err != nil {
		return nil, errors.Join(explainAccess(dir, err), f.leave())
	}
	return f, nil
}

// readFolder locks a folder and reads its record.
func readFolder(dir, name, identity string, inspected bool) (_ *folder, err error) {
	if dir == "" {
		return nil, errors.New("a member needs a folder: give --dir")
	}
	defer func() { err = explainAccess(dir, err) }()
	f := &folder{dir: dir, inspected: inspected, rec: record{Format: folderFormat, Name: name, Identity: identity}}
	if err := f.takeLock(); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			err = errors.Join(err, f.handBack(lockFile), f.close()) // The rest may be no member's.
		}
	}()
	if err := f.load(); err != nil {
		return nil, err
	}
	switch r := f.rec; {
	case r.Name == "" || r.Identity == "":
		return nil, fmt.Errorf("%s %w, so it needs a name and an identity", dir, ErrUnused)
	case r.Format != folderFormat && r.Format != resizedFormat && r.Format != enteringFormat:
		return nil, fmt.Errorf("%s has format %d, but this build reads %d to %d", f.path(recordFile), r.Format, folderFormat, enteringFormat)
	case name != "" && r.Name != name || identity != "" && r.Identity != identity:
		return nil, fmt.Errorf("%s belongs to member %q of store %q, not to member %q of store %q", dir, r.Name, r.Identity, name, identity)
	}
	return f, errors.Join(checkName("member name", f.rec.Name), checkName("identity", f.rec.Identity))
}

// takeLock makes the folder and its lock file, unless it is only inspected.
func (f *folder) takeLock() error {
	flags := os.O_RDONLY
	if !f.inspected {
		if err := os.MkdirAll(f.dir, 0o700); err != nil {
			return err
		}
		flags |= os.O_CREATE
	}
	f.lock = flock.New(f.path(lockFile), flock.SetFlag(flags))
	locked, err := f.lock.TryLock()
	switch {
	case f.inspected && errors.Is(err, fs.ErrNotExist): // A member that runs has made the file.
		return nil
	case err == nil && !locked:
		return fmt.Errorf("%s is in use by a running member: stop it first", f.dir)
	}
	return err
}

// load reads the record, unless the folder is unused.
func (f *folder) load() error {
	data, err := os.ReadFile(f.path(recordFile))
	switch {
	case err == nil:
		err = json.Unmarshal(data, &f.rec)
	case !errors.Is(err, fs.ErrNotExist):
		return err // That says nothing about the data, which may be the last copy.
	case !f.has(etcdDir):
		return nil
	}
	if err != nil {
		return fmt.Errorf("%s is damaged (%w). If the other members have a quorum, rename %s and start this member again: they will refill it. "+
			"If not, keep the folder, which may hold the last copy", f.path(recordFile), err, f.dir)
	}
	return nil
}

// tidy removes large files that each crash can leave, and etcd never looks at again.
func (f *folder) tidy() error {
	data := os.DirFS(f.path(etcdDir))
	// Glob fails only for a bad pattern. A folder that it cannot read is reported on starting.
	halfReceived, _ := fs.Glob(data, "member/snap/tmp*")
	halfRewritten, _ := fs.Glob(data, "member/snap/db.tmp*")
	halfSaved, _ := fs.Glob(data, "."+checkpointFile+"*")
	// Each is a copy of the raft log from before its torn tail was cut off. The last is kept.
	torn, _ := fs.Glob(data, "member/wal/*.broken")
	err := os.RemoveAll(f.path(salvageDir))
	for _, name := range slices.Concat(halfReceived, halfRewritten, halfSaved, torn[:max(len(torn)-1, 0)]) {
		err = errors.Join(err, os.Remove(filepath.Join(f.path(etcdDir), name)))
	}
	return err
}

func (f *folder) close() error { return f.lock.Close() }

// leave is how a command closes the folder.
func (f *folder) leave() error { return errors.Join(f.handBack("."), f.close()) }

func (f *folder) path(name string) string { return filepath.Join(f.dir, name) }

func (f *folder) checkpointPath() string { return filepath.Join(f.dir, etcdDir, checkpointFile) }

// has takes an error for a yes, so that using the file reports it.
func (f *folder) has(name string) bool {
	_, err := os.Stat(f.path(name))
	return !errors.Is(err, fs.ErrNotExist)
}

func (f *folder) read() record {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.rec
}

func (f *folder) update(change func(*record)) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	next := f.rec
	change(&next)
	err := f.write(recordFile, func(w io.Writer) error { return json.NewEncoder(w).Encode(next) })
	if err == nil {
		f.rec = next
	}
	return err
}

func (f *folder) write(name string, fill func(io.Writer) error) error {
	return durable.Replace(f.path(name), 0o600, fill)
}

// setAside moves etcd's data out of the way. Any set aside before is kept too,
// since it may be all that is left from before a mistaken restore.
func (f *folder) setAside() error {
	if !f.has(etcdDir) {
		return nil
	}
	if f.has(asideDir) {
		older := asideDir + "." + time.Now().UTC().Format("20060102T150405.000000")
		if err := os.Rename(f.path(asideDir), f.path(older)); err != nil {
			return err
		}
	}
	if err := os.Rename(f.path(etcdDir), f.path(asideDir)); err != nil {
		return err
	}
	return durable.SyncDir(f.dir)
}

// lastLog returns the latest raft log in the folder, and the name of its own folder. That is the
// one set aside, for as long as the epoch that it was given up for has none.
func (f *folder) lastLog() (name string, _ epochLog, _ error) {
	end, err := peekRaftLog(f.path(etcdDir))
	if err != nil {
		return etcdDir, epochLog{}, err
	}
	r := f.read()
	if end.blank() && !r.Aside.Log.blank() {
		return asideDir, r.Aside, nil
	}
	return etcdDir, epochLog{r.Epoch, end}, nil
}

// founded uses up the right to start a store.
func (f *folder) founded() error {
	if r := f.read(); r.Founder || r.Seed != nil || r.Founding != (founding{}) || r.Aside != (epochLog{}) || r.HeldBackBy != nil {
		if err := f.update(func(r *record) {
			r.Founder, r.Seed, r.Founding, r.Aside, r.HeldBackBy = false, nil, founding{}, epochLog{}, nil
		}); err != nil {
			return err
		}
	}
	return os.RemoveAll(f.path(seedFile))
}

// ErrUnused is the refusal of a folder that no member has used, where nothing says whose it is to be.
var ErrUnused = errors.New("holds no member's data")

// ErrInitialised is Init's refusal of a folder that a member has used.
var ErrInitialised = errors.New("the folder already belongs to a member")

// Init marks an unused folder as that of a founding member of a new store.
func Init(dir, name, identity string) error {
	f, err := openFolder(dir, name, identity)
	if err != nil {
		return err
	}
	if r := f.read(); f.has(etcdDir) || r.Epoch > 0 {
		err = fmt.Errorf("%s: %w", dir, ErrInitialised)
	} else {
		err = f.update(func(r *record) { r.Founder = true })
	}
	return errors.Join(err, f.leave())
}
