package consensus

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"go.etcd.io/bbolt"

	"github.com/tidemark/tidemark/internal/testkit"
)

const testPageSize = 4096

// sampleDatabase is a sound file, with the offsets of a branch page and of its first leaf.
type sampleDatabase struct {
	file         []byte
	branch, leaf int
}

func newSampleDatabase(t *testing.T) (d sampleDatabase) {
	path, name := filepath.Join(t.TempDir(), "db"), []byte("any")
	db := testkit.Must(bbolt.Open(path, 0o600, &bbolt.Options{PageSize: testPageSize, NoFreelistSync: true})) // As etcd's.
	testkit.Check(db.Update(func(tx *bbolt.Tx) error {
		b := testkit.Must(tx.CreateBucket(name))
		for i := range 300 {
			testkit.Check(b.Put(fmt.Append(nil, i), make([]byte, 100)))
		}
		return nil
	}))
	testkit.Check(db.View(func(tx *bbolt.Tx) error {
		d.file = testkit.Must(os.ReadFile(path))[:tx.Size()]
		d.branch = int(tx.Bucket(name).Root()) * testPageSize
		return nil
	}))
	testkit.Check(db.Close())
	d.leaf = int(binary.NativeEndian.Uint64(d.file[d.branch+pageHeaderSize+8:])) * testPageSize
	testkit.Check(checkDatabase(d.damaged(t, func([]byte) {})))
	return d
}

func (d sampleDatabase) damaged(t *testing.T, damage func(file []byte)) (path string) {
	path, file := filepath.Join(t.TempDir(), "db"), bytes.Clone(d.file)
	damage(file)
	testkit.Check(os.WriteFile(path, file, 0o600))
	return path
}

// A bit that shifts a key, or lowers the count of them, may leave a sound tree.
func TestAFlippedBitInABranchPageDoesNotCrashTheCheckOfADatabase(t *testing.T) {
	d := newSampleDatabase(t)
	for bit := range 8 * (pageHeaderSize + elementSize) {
		err := checkDatabase(d.damaged(t, func(file []byte) { file[d.branch+bit/8] ^= 1 << (bit % 8) }))
		shiftsAKey := bit/64 == pageHeaderSize/8 && 1<<(bit%32) < testPageSize
		inTheCount := bit/16 == 5
		if !errors.Is(err, ErrDamaged) && (err != nil || !shiftsAKey && !inTheCount) {
			t.Errorf("bit %d gave %v", bit, err)
		}
	}
}

// Just past the file is still within its mapping, so a read there always faults.
func TestANumberThatLeadsAstrayDoesNotCrashTheCheckOfADatabase(t *testing.T) {
	d := newSampleDatabase(t)
	branch, leaf := d.branch+pageHeaderSize, d.leaf+pageHeaderSize
	for name, c := range map[string]struct{ at, number int }{
		"a branch's key is past the file": {branch, len(d.file) - branch},
		"a branch is its own child":       {branch + 8, d.branch / testPageSize},
		"a leaf's key is past the file":   {leaf + 4, len(d.file) - leaf},
		"a value runs past the file":      {leaf + 12, len(d.file) - leaf},
	} {
		path := d.damaged(t, func(file []byte) { binary.NativeEndian.PutUint32(file[c.at:], uint32(c.number)) })
		if err := checkDatabase(path); !errors.Is(err, ErrDamaged) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

// bbolt's walk would read on after that finding, in a transaction that has ended. Whether that is fatal is a race, so the finding must not be its.
func TestKeysOutOfOrderDoNotCrashTheCheckOfADatabase(t *testing.T) {
	d := newSampleDatabase(t)
	first := d.leaf + pageHeaderSize
	path := d.damaged(t, func(file []byte) { file[first+int(binary.NativeEndian.Uint32(file[first+4:]))]-- })
	if err := checkDatabase(path); !errors.Is(err, ErrDamaged) || !strings.Contains(err.Error(), "key 0 is out of order") {
		t.Errorf("got %v", err)
	}
}
