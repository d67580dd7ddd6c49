package sidecar

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"sync"
	"syscall"
	"time"

	"go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/durable"
	"github.com/tidemark/tidemark/placement"
)

const catalogFile = "sidecar.db"

// A bucket's name is its format's. Its keys are big-endian ids, and its values lines in JSON.
// Format 2 adds "growing", and has only the lines that need it, so a build
// that knows only format 1 never takes a growing segment for a sealed one.
var (
	catalogBucket = []byte("tidemark-sidecar/1")
	growingBucket = []byte("tidemark-sidecar/2")
	buckets       = [][]byte{catalogBucket, growingBucket}
)

// strayBucket has one value: the ids that the engine was last seen to have unasked, as a JSON list.
var strayBucket, strayKey = []byte("tidemark-sidecar/strays/1"), []byte("ids")

func createBuckets(tx *bbolt.Tx) error {
	_, err := tx.CreateBucketIfNotExists(catalogBucket)
	if err == nil {
		_, err = tx.CreateBucketIfNotExists(growingBucket)
	}
	return err
}

// erase deletes an id's record, in whichever format it is.
func erase(tx *bbolt.Tx, id uint64) error {
	return cmp.Or(tx.Bucket(catalogBucket).Delete(key(id)), tx.Bucket(growingBucket).Delete(key(id)))
}

// A line describes a segment, to the engine and in the catalog.
type line struct {
	ID uint64 `json:"id,string"`
	client.Segment
}

func lineOf(r client.SegmentInfo) line { return line{r.ID, r.Segment()} }

func (l line) info() client.SegmentInfo {
	return client.SegmentInfo{
		ID: l.ID, Table: l.Table, Name: l.Name, Growing: l.Growing, Rows: l.Rows, Content: l.Content, URI: l.URI,
		Start:     *cmp.Or(l.Start, new(int64(placement.NoStart))),
		End:       *cmp.Or(l.End, new(int64(placement.NoEnd))),
		Partition: *cmp.Or(l.Partition, new(int32(-1))),
	}
}

// A catalog records on disk each segment that the engine has been told to load. The engine lists
// only ids, so this is the one record of what they stand for, and that they are this store's.
type catalog struct {
	db *bbolt.DB

	mu   sync.Mutex
	next *group // It takes edits until its transaction begins.
}

func openCatalog(dir string) (*catalog, error) {
	err := os.MkdirAll(dir, 0o750)
	if err != nil {
		return nil, err
	}
	path := filepath.Join(dir, catalogFile)
	db, err := openWhole(path)
	_, isSystems := errors.AsType[syscall.Errno](err)
	switch {
	case errors.Is(err, bolterrors.ErrTimeout):
		return nil, fmt.Errorf("%s is in use by another process", dir)
	case isSystems:
		return nil, fmt.Errorf("%s: %w", path, err)
	case err != nil:
		return nil, fmt.Errorf("%s is damaged (%w): delete it and start again; the engine keeps its data until each segment has been loaded afresh", path, err)
	}

	err = db.Update(func(tx *bbolt.Tx) error {
		if name, _ := tx.Cursor().First(); name != nil && tx.Bucket(catalogBucket) == nil {
			return fmt.Errorf("%s has format %q, and this build reads %q", path, name, buckets)
		}
		return createBuckets(tx)
	})
	err = cmp.Or(err, durable.SyncDir(dir))
	if err != nil {
		return nil, errors.Join(err, db.Close())
	}
	return &catalog{db: db}, nil
}

// openWhole opens a database and reads every record. bbolt trusts its file, which it maps: a bad
// page is a panic, and one past the end is a memory fault. Both become errors here, and not later.
func openWhole(path string) (db *bbolt.DB, err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("a page cannot be read: %v", cause)
		}
		if err != nil && db != nil {
			_ = db.Close() // Nothing was written.
		}
	}()
	db, err = bbolt.Open(path, 0o600, &bbolt.Options{Timeout: time.Second})
	if err != nil {
		return nil, err
	}
	var record []byte
	return db, db.View(func(tx *bbolt.Tx) error {
		return tx.ForEach(func(_ []byte, bucket *bbolt.Bucket) error {
			return bucket.ForEach(func(_, text []byte) error {
				record = append(record[:0], text...) // A long one has pages of its own.
				return nil
			})
		})
	})
}

func (c *catalog) close() error { return c.db.Close() }

func key(id uint64) []byte { return binary.BigEndian.AppendUint64(nil, id) }

// each skips a record that cannot be read, which costs at most a reload.
func (c *catalog) each(visit func(client.SegmentInfo)) error {
	read := func(_, text []byte) error {
		var l line
		if json.Unmarshal(text, &l) == nil {
			visit(l.info())
		}
		return nil
	}
	// An earlier build may have loaded a growing id afresh, as sealed. That record is the later.
	return c.db.View(func(tx *bbolt.Tx) error {
		return cmp.Or(tx.Bucket(growingBucket).ForEach(read), tx.Bucket(catalogBucket).ForEach(read))
	})
}

func (c *catalog) lookup(id uint64) (client.SegmentInfo, bool) {
	var l line
	err := c.db.View(func(tx *bbolt.Tx) error {
		text := tx.Bucket(catalogBucket).Get(key(id))
		if text == nil {
			text = tx.Bucket(growingBucket).Get(key(id))
		}
		return json.Unmarshal(text, &l)
	})
	return l.info(), err == nil
}

// has reports whether r's record is as put would write it.
func (c *catalog) has(r client.SegmentInfo) bool {
	known, ok := c.lookup(r.ID)
	return ok && known == lineOf(r).info()
}

// A group is edits that share a transaction, and so its syncs and its error.
type group struct {
	edits  []func(*bbolt.Tx) error
	commit func() error
}

// update commits an edit with all the others that wait. bbolt's Batch closes a group after a fixed
// delay, so on a slow disk its groups are small, and queue up for a sync each.
func (c *catalog) update(edit func(*bbolt.Tx) error) error {
	c.mu.Lock()
	if c.next == nil {
		g := new(group)
		g.commit = sync.OnceValue(func() error { return c.commit(g) })
		c.next = g
	}
	g := c.next
	g.edits = append(g.edits, edit)
	c.mu.Unlock()
	return g.commit()
}

func (c *catalog) commit(g *group) error {
	tx, err := c.db.Begin(true) // It waits for the group before.
	c.mu.Lock()
	c.next = nil
	c.mu.Unlock()
	if err != nil {
		return err
	}
	for _, edit := range g.edits {
		if err := edit(tx); err != nil {
			return errors.Join(err, tx.Rollback())
		}
	}
	return tx.Commit()
}

func (c *catalog) put(replicas []client.SegmentInfo) error {
	// After an engine has lost its disk, every record is there. Its reloads need wait for no sync.
	if !slices.ContainsFunc(replicas, func(r client.SegmentInfo) bool { return !c.has(r) }) {
		return nil
	}
	return c.update(func(tx *bbolt.Tx) error {
		for _, r := range replicas {
			text, err := json.Marshal(lineOf(r))
			if err != nil {
				return err
			}
			bucket := catalogBucket
			if r.Growing {
				bucket = growingBucket
			}
			err = cmp.Or(erase(tx, r.ID), tx.Bucket(bucket).Put(key(r.ID), text))
			if err != nil {
				return err
			}
		}
		return nil
	})
}

func (c *catalog) remove(ids []uint64) error {
	return c.update(func(tx *bbolt.Tx) error {
		for _, id := range ids {
			err := erase(tx, id)
			if err != nil {
				return err
			}
		}
		return nil
	})
}

func (c *catalog) clear() error {
	return c.db.Update(func(tx *bbolt.Tx) error {
		return cmp.Or(tx.DeleteBucket(catalogBucket), tx.DeleteBucket(growingBucket), createBuckets(tx))
	})
}

func (c *catalog) strays() (idSet, error) {
	var ids []uint64
	err := c.db.View(func(tx *bbolt.Tx) error {
		if bucket := tx.Bucket(strayBucket); bucket != nil && json.Unmarshal(bucket.Get(strayKey), &ids) != nil {
			ids = nil // Every stray then counts as new, which errs towards distrust.
		}
		return nil
	})
	return setOf(ids), err
}

func (c *catalog) setStrays(ids []uint64) error {
	text, err := json.Marshal(ids)
	if err != nil {
		return err
	}
	return c.update(func(tx *bbolt.Tx) error {
		bucket, err := tx.CreateBucketIfNotExists(strayBucket)
		if err != nil {
			return err
		}
		return bucket.Put(strayKey, text)
	})
}
