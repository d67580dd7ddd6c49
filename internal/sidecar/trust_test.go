package sidecar

import (
	"bytes"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"go.etcd.io/bbolt"

	"github.com/tidemark/tidemark/internal/sidecar/enginetest"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestNoFlippedBitOfARecordIsBelieved(t *testing.T) {
	e, dir := enginetest.Start(t, "s1"), t.TempDir()
	r := start(t, e, dir)
	// An earlier release's record, and one with a mark.
	must(t, r.catalog.db.Update(func(tx *bbolt.Tx) error {
		return tx.Bucket(catalogBucket).Put(key(1), []byte(`{"id":"1","table":"t","segment":"a","rows":100}`))
	}))
	r = r.restart(t, e, dir)
	must(t, r.load(t.Context(), 2, "b"))
	r.intercept(t, e, "/unload", hangUp)
	_ = r.Unload([]uint64{2})
	var entries [][]byte
	must(t, r.catalog.db.View(func(tx *bbolt.Tx) error {
		return tx.ForEach(func(_ []byte, b *bbolt.Bucket) error {
			return b.ForEach(func(id, text []byte) error {
				entries = append(entries, append(bytes.Clone(id), text...))
				return nil
			})
		})
	}))
	must(t, r.catalog.close())
	path := filepath.Join(dir, catalogFile)
	whole := testkit.Must(os.ReadFile(path))
	if len(entries) != 3 {
		t.Fatalf("the catalog has %q", entries)
	}

	for _, entry := range entries {
		for i := range entry {
			flipped := bytes.Clone(entry)
			flipped[i] ^= 1 << (i % 8)
			must(t, os.WriteFile(path, bytes.ReplaceAll(whole, entry, flipped), 0o600))
			c, err := openCatalog(dir)
			if err == nil {
				must(t, c.close())
			}
			if err == nil || !strings.Contains(err.Error(), "is damaged") {
				t.Fatalf("%q: got %v", flipped, err)
			}
		}
	}
}

func TestAListingThatCrossesAnUnloadAndLacksOneIDLosesOnlyThat(t *testing.T) {
	e := enginetest.Start(t, "s1")
	r := start(t, e, t.TempDir())
	r.expect(t, "resume")
	for id := range uint64(3) {
		must(t, r.load(t.Context(), id, "a"))
	}
	e.Lose("0")
	e.BeforeReply(func(string) {
		e.BeforeReply(nil)
		must(t, r.Unload([]uint64{1}))
	})
	r.expect(t, "lost[0]")
	if !r.vouches(2) || !maps.Equal(e.Held(), map[string]string{"2": "a"}) {
		t.Errorf("the last is held: %t; the engine has %v", r.vouches(2), e.Held())
	}
}

func TestAnotherDiskCastsDoubtOnlyOnIDsThatAnotherStoreCouldHave(t *testing.T) {
	const own = 1 << 45
	e := enginetest.Start(t, "s1")
	r := start(t, e, t.TempDir())
	for _, id := range []uint64{1, 2, own} {
		must(t, r.load(t.Context(), id, "a"))
	}
	e.Lose("1")
	e.Gain("3", "theirs")
	r.expect(t, "lost[1 2] resume")
	if !r.vouches(own) {
		t.Error("an id that no other store has was forgotten")
	}
}
