package sidecar

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/bbolt"
	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/sidecar/enginetest"
)

func TestADamagedCatalogIsRefusedWithAdvice(t *testing.T) {
	const segments, page = 300, 4096
	dir := t.TempDir()
	c, err := openCatalog(dir)
	must(t, err)
	var replicas []client.SegmentInfo
	for id := range uint64(segments) {
		replicas = append(replicas, segment(id, "a"))
	}
	must(t, c.put(replicas))
	must(t, c.close())
	whole, err := os.ReadFile(filepath.Join(dir, catalogFile))
	must(t, err)

	refused := 0
	for at := page / 2; at < len(whole); at += page / 2 {
		zeroed := slices.Clone(whole)
		clear(zeroed[at/page*page:][:page])
		for _, damaged := range [][]byte{whole[:at], zeroed} {
			dir := t.TempDir()
			must(t, os.WriteFile(filepath.Join(dir, catalogFile), damaged, 0o600))
			c, err := openCatalog(dir)
			if err == nil {
				must(t, c.each(func(client.SegmentInfo) {}))
				must(t, c.close())
				continue
			}
			refused++
			if !strings.Contains(err.Error(), catalogFile+" is damaged") || !strings.Contains(err.Error(), "delete it") {
				t.Errorf("damaged at %d: %v", at, err)
			}
		}
	}
	if refused == 0 {
		t.Error("no damage was noticed")
	}
}

func (c *catalog) put(replicas []client.SegmentInfo) error {
	return c.write(idsOf(replicas), func(id uint64) (*client.SegmentInfo, mark, uint64) {
		return &replicas[slices.IndexFunc(replicas, func(r client.SegmentInfo) bool { return r.ID == id })], unmarked, 0
	})
}

func (c *catalog) remove(ids []uint64) error {
	return c.write(ids, func(uint64) (*client.SegmentInfo, mark, uint64) { return nil, unmarked, 0 })
}

func (c *catalog) has(r client.SegmentInfo) (found bool) {
	return c.each(func(known client.SegmentInfo) { found = found || known == r }) == nil && found
}

func TestAReloadIsOnDiskBeforeItIsSentAndItsRecordAfterwards(t *testing.T) {
	e := enginetest.Start(t, "s1")
	r := start(t, e, t.TempDir())
	must(t, r.load(t.Context(), 1, "a"))
	e.Wipe()
	r.check(t)
	wantMark := func(want mark) {
		if marks, err := r.catalog.marks(); err != nil || marks[1] != want {
			t.Errorf("its mark is %q, want %q: %v", marks[1], want, err)
		}
	}
	e.BeforeReply(func(path string) {
		if path == "/load" {
			wantMark(reordered)
		}
	})
	replicas := []client.SegmentInfo{segment(1, "a")}
	replicas[0].URI = "s3://mended"
	must(t, r.Load(t.Context(), replicas))
	must(t, r.Record(replicas))
	if wantMark(unmarked); !r.catalog.has(replicas[0]) {
		t.Error("a changed record was not written")
	}
}

func TestRecordsThatWaitForOneSyncShareTheNext(t *testing.T) {
	c, err := openCatalog(t.TempDir())
	must(t, err)
	defer c.close()
	slow, err := c.db.Begin(true)
	must(t, err)
	first := slow.ID()
	var putting errgroup.Group
	for id := range uint64(16) {
		putting.Go(func() error { return c.put([]client.SegmentInfo{segment(id, "a")}) })
		time.Sleep(5 * time.Millisecond) // Loads end one by one.
	}
	must(t, slow.Commit())
	must(t, putting.Wait())
	must(t, c.db.View(func(tx *bbolt.Tx) error {
		// One that was slow to start may miss its group.
		if commits, records := tx.ID()-first, tx.Bucket(catalogBucket).Stats().KeyN; commits > 4 || records != 16 {
			t.Errorf("%d records took %d commits", records, commits)
		}
		return nil
	}))
}
