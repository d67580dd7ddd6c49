package consensus

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"runtime/debug"
	"time"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
)

// This file reads the database of a stopped etcd.

// databasePath is where the database that goes with the log is.
func (l *raftLog) databasePath(dataDir string) string {
	// A database from the leader has a name of its own, until after the log has recorded it.
	path := filepath.Join(datadir.ToSnapDir(dataDir), fmt.Sprintf("%016x.snap.db", l.snapshot))
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return datadir.ToBackendFileName(dataDir)
	}
	return path
}

// rewindDatabase says that a database has applied nothing after index, and leaves its data as it is.
func rewindDatabase(path string, index uint64) error {
	db, err := bbolt.Open(path, 0o600, nil)
	if err != nil {
		return err
	}
	return errors.Join(db.Update(func(tx *bbolt.Tx) error {
		return tx.Bucket(schema.Meta.Name()).Put(schema.MetaConsistentIndexKeyName, binary.BigEndian.AppendUint64(nil, index))
	}), db.Close())
}

// viewDatabase calls read, unless there is no database yet.
func viewDatabase(path string, read func(*bbolt.Tx) error) (err error) {
	if info, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) || err == nil && info.Size() == 0 {
		return nil // etcd would begin a new one.
	}
	// bbolt panics over a damaged file, but its member must live to follow a restore.
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("the file is damaged: %v", cause)
		}
	}()
	db, err := bbolt.Open(path, 0, &bbolt.Options{ReadOnly: true, Timeout: time.Second})
	if err != nil {
		return err
	}
	defer db.Close()
	return db.View(read)
}

// checkDatabase returns [ErrDamaged] for a file whose pages do not fit together, over which etcd would end the process.
func checkDatabase(path string) error {
	return judge(viewDatabase(path, func(tx *bbolt.Tx) error {
		if err := checkPages(tx); err != nil {
			return err
		}
		// etcd's index has a goroutine of its own, in which a key that is no revision is fatal. So is a key or
		// a value outside the file, which a bucket that has no page of its own may still have.
		err := tx.ForEach(func(name []byte, b *bbolt.Bucket) error {
			return b.ForEach(func(key, value []byte) error {
				_ = crc32.ChecksumIEEE(value)
				if key = bytes.Clone(key); bytes.Equal(name, schema.Key.Name()) {
					mvcc.BytesToRev(key)
				}
				return nil
			})
		})
		for fault := range tx.Check() {
			err = fmt.Errorf("the database's pages do not fit together: %w", fault)
		}
		return err
	}))
}
