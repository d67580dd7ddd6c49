package sidecar

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime/debug"
	"sync"
	"syscall"
	"time"

	"go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/durable"
	"github.com/tidemark/tidemark/placement"
)

const (
	catalogFile = "sidecar.db"
	// An unload is written down before it is sent, so a full disk would stay full without reserveFile.
	reserveFile, reserveSize = "sidecar.reserve", 1 << 20
)

// A bucket's name is its format's. Its keys are big-endian ids, and its values lines in JSON, each with a checksum.
// Format 2 adds "growing", and has only the lines that need it, so a build
// that knows only format 1 never takes a growing segment for a sealed one.
var (
	catalogBucket = []byte("tidemark-sidecar/1")
	growingBucket = []byte("tidemark-sidecar/2")
	buckets       = [][]byte{catalogBucket, growingBucket}
)

// strayBucket has one value: the ids that the engine was last seen to have unasked, as a JSON list.
var strayBucket, strayKey = []byte("tidemark-sidecar/strays/1"), []byte("ids")

// spareBucket has a line for each segment of which a spare copy has been ordered, under the segment's own id.
var spareBucket = []byte("tidemark-sidecar/spares/1")

type spareLine struct {
	line
	Loaded bool `json:"loaded,omitempty"` // See [spare.loaded].
}

// markBucket has a [mark] for each id that is not simply loaded.
var markBucket = []byte("tidemark-sidecar/marks/1")

// aliasBucket has an entry for each id that has [aliases]. It outlasts the id's record.
var aliasBucket = []byte("tidemark-sidecar/aliases/1")

type aliasLine struct {
	ID    uint64 `json:"id,string"`
	Alias uint64 `json:"alias,string"`
	// Held says that the id had a record, and no mark, when this was written.
	Held bool `json:"held,omitempty"`
}

// A mark says why the engine may lack an id.
type mark string

const (
	unmarked  mark = ""
	ordered   mark = "ordered"   // No load of it has been seen to succeed.
	absent    mark = "absent"    // It was loaded, and a listing has lacked it since.
	reordered mark = "reordered" // It was loaded once, but the last load of it has not been seen to succeed.
	unloading mark = "unloading" // An unload was sent, and the engine may be at work on it.
)

// awaitsLoad reports whether a load that did not succeed may be why the engine lists the id.
func (m mark) awaitsLoad() bool { return m == ordered || m == reordered }

type markLine struct {
	ID   uint64 `json:"id,string"`
	Mark mark   `json:"mark"`
}

func createBuckets(tx *bbolt.Tx) error {
	for _, name := range [][]byte{catalogBucket, growingBucket, markBucket, spareBucket, aliasBucket} {
		if _, err := tx.CreateBucketIfNotExists(name); err != nil {
			return err
		}
	}
	return nil
}

// erase deletes an id's mark, and its record in whichever format it is.
func erase(tx *bbolt.Tx, id uint64) error {
	return cmp.Or(tx.Bucket(catalogBucket).Delete(key(id)), tx.Bucket(growingBucket).Delete(key(id)), tx.Bucket(markBucket).Delete(key(id)))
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
	// reserve is only for a start and for unloads. The file keeps whatever room it takes.
	reserve durable.Reserve

	mu   sync.Mutex
	next *group // It takes edits until its transaction begins.
}

func openCatalog(dir string) (*catalog, error) {
	err := os.MkdirAll(dir, 0o750)
	if err != nil {
		return nil, err
	}
	path := filepath.Join(dir, catalogFile)
	db, unsealed, err := openWhole(path)
	_, isSystems := errors.AsType[syscall.Errno](err)
	switch {
	case errors.Is(err, bolterrors.ErrTimeout):
		return nil, fmt.Errorf("%s is in use by another process", dir)
	case isSystems:
		return nil, fmt.Errorf("%s: %w", path, err)
	case err != nil:
		return nil, fmt.Errorf("%s is damaged (%w): delete it and start again; the engine keeps its data until each segment has been loaded afresh", path, err)
	}

	prepare := func(tx *bbolt.Tx) error {
		if name, _ := tx.Cursor().First(); name != nil && tx.Bucket(catalogBucket) == nil {
			return fmt.Errorf("%s has format %q, and this build reads %q", path, name, buckets)
		}
		err := createBuckets(tx)
		for _, r := range unsealed {
			err = cmp.Or(err, putRecord(tx, r))
		}
		return err
	}
	reserve := durable.Reserve{Path: filepath.Join(dir, reserveFile), Size: reserveSize}
	err = reserve.Spend(func() error { return db.Update(prepare) })
	err = cmp.Or(err, durable.SyncDir(dir))
	if err != nil {
		return nil, errors.Join(err, db.Close())
	}
	return &catalog{db: db, reserve: reserve}, nil
}

// openWhole opens a database and reads every record. bbolt trusts its file, which it maps: a bad
// page is a panic, and one past the end is a memory fault. Both become errors here, and not later.
// It returns the records that an earlier release wrote, which need a checksum.
func openWhole(path string) (db *bbolt.DB, unsealed []client.SegmentInfo, err error) {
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
		return nil, nil, err
	}
	var record []byte
	err = db.View(func(tx *bbolt.Tx) error {
		return tx.ForEach(func(name []byte, bucket *bbolt.Bucket) error {
			return bucket.ForEach(func(id, text []byte) (err error) {
				switch string(name) {
				case string(catalogBucket), string(growingBucket):
					var l line
					sealed, err := readEntry(id, text, &l, &l.ID)
					if !sealed {
						unsealed = append(unsealed, l.info())
					}
					return err
				case string(spareBucket):
					var l line
					_, err = readEntry(id, text, &l, &l.ID)
				case string(markBucket):
					var m markLine
					_, err = readEntry(id, text, &m, &m.ID)
				case string(aliasBucket):
					var a aliasLine
					_, err = readEntry(id, text, &a, &a.ID)
				default:
					record = append(record[:0], text...) // A long one has pages of its own.
				}
				return err
			})
		})
	})
	return db, unsealed, err
}

// readEntry reads text into v, and checks that its id is the one that it is filed under.
func readEntry(filed, text []byte, v any, id *uint64) (sealed bool, err error) {
	sealed, err = durable.Unseal(text, v)
	if err == nil && !bytes.Equal(filed, key(*id)) {
		err = errors.New("it has another id")
	}
	if err != nil {
		return sealed, fmt.Errorf("the record under %x: %w", filed, err)
	}
	return sealed, nil
}

func (c *catalog) close() error { return c.db.Close() }

func key(id uint64) []byte { return binary.BigEndian.AppendUint64(nil, id) }

func (c *catalog) each(visit func(client.SegmentInfo)) error {
	read := func(_, text []byte) error {
		var l line
		err := json.Unmarshal(text, &l)
		if err == nil {
			visit(l.info())
		}
		return err
	}
	// An earlier build may have loaded a growing id afresh, as sealed. That record is the later.
	return c.db.View(func(tx *bbolt.Tx) error {
		return cmp.Or(tx.Bucket(growingBucket).ForEach(read), tx.Bucket(catalogBucket).ForEach(read))
	})
}

// marks returns the ids that have one.
func (c *catalog) marks() (map[uint64]mark, error) {
	marks := map[uint64]mark{}
	return marks, c.db.View(func(tx *bbolt.Tx) error {
		return tx.Bucket(markBucket).ForEach(func(_, text []byte) error {
			var m markLine
			err := json.Unmarshal(text, &m)
			marks[m.ID] = m.Mark
			return err
		})
	})
}

func (c *catalog) eachAlias(visit func(aliasLine)) error {
	return c.db.View(func(tx *bbolt.Tx) error {
		return tx.Bucket(aliasBucket).ForEach(func(_, text []byte) error {
			var a aliasLine
			err := json.Unmarshal(text, &a)
			visit(a)
			return err
		})
	})
}

// spared returns the segments that may have a spare copy.
func (c *catalog) spared() (map[uint64]spare, error) {
	spared := map[uint64]spare{}
	return spared, c.db.View(func(tx *bbolt.Tx) error {
		return tx.Bucket(spareBucket).ForEach(func(_, text []byte) error {
			var l spareLine
			err := json.Unmarshal(text, &l)
			spared[l.ID] = spare{info: l.info(), loaded: l.Loaded}
			return err
		})
	})
}

// writeSpared records those of ids that describe finds as having a spare copy, and the others as having none.
func (c *catalog) writeSpared(ids []uint64, describe func(id uint64) (spare, bool)) error {
	if len(ids) == 0 {
		return nil
	}
	return c.update(func(tx *bbolt.Tx) (err error) {
		for _, id := range ids {
			if c, ok := describe(id); ok {
				err = cmp.Or(err, putEntry(tx.Bucket(spareBucket), id, spareLine{lineOf(c.info), c.loaded}))
			} else {
				err = cmp.Or(err, tx.Bucket(spareBucket).Delete(key(id)))
			}
		}
		return err
	})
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

// write gives each id the record, the mark and the alias that describe returns, if any.
func (c *catalog) write(ids []uint64, describe func(id uint64) (*client.SegmentInfo, mark, uint64)) error {
	if len(ids) == 0 {
		return nil
	}
	return c.update(func(tx *bbolt.Tx) error {
		for _, id := range ids {
			r, m, alias := describe(id)
			err := cmp.Or(erase(tx, id), tx.Bucket(aliasBucket).Delete(key(id)))
			if err == nil && r != nil {
				err = putRecord(tx, *r)
			}
			if err == nil && m != unmarked {
				err = putEntry(tx.Bucket(markBucket), id, markLine{id, m})
			}
			if err == nil && alias != 0 {
				err = putEntry(tx.Bucket(aliasBucket), id, aliasLine{id, alias, r != nil && m == unmarked})
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

func putRecord(tx *bbolt.Tx, r client.SegmentInfo) error {
	bucket := catalogBucket
	if r.Growing {
		bucket = growingBucket
	}
	return putEntry(tx.Bucket(bucket), r.ID, lineOf(r))
}

func putEntry(bucket *bbolt.Bucket, id uint64, v any) error {
	text, err := durable.Seal(v)
	if err != nil {
		return err
	}
	return bucket.Put(key(id), text)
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
