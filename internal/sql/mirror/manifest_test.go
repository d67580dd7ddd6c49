package mirror

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/sql/schema"
	"github.com/tidemark/tidemark/internal/sql/source"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestAManifestIsNotPublishedWithAFileThatWasStagedBeforeItAndRenamedAfter(t *testing.T) {
	p, folder := newWatcher(t)
	testkit.Check(parquet.WriteFile(folder.URI(".staged"), make([]struct{ M int }, 10)))
	folder.list(part(0), part(1))
	placed := func(name string) time.Time { return testkit.Must(source.Stat(t.Context(), folder, name)).Placed }
	for !placed(".staged").After(placed(manifestName)) { // A file system's clock ticks coarsely.
		folder.date(".staged", time.Hour)
	}
	folder.move(".staged", part(0))
	p.wantHeld(t, "was written after")
	folder.list(part(0), part(1))
	p.want(t, 20)
}

// checkObject holds an object against a manifest of the second 10, for a watcher whose table may have had other bytes of its size.
func checkObject(t *testing.T, second int64, etag, listed string, had bool) error {
	p, _ := newPass(t)
	f := &file{Entry: source.Entry{Name: "a", Size: 1, Written: time.Unix(second, 0)}, object: schema.Object{ETag: etag}}
	if had {
		p.segments["a"] = client.Segment{Content: schema.ETagPrefix + "before", Bytes: 1}
	}
	p.occasion, p.list.edition, p.files = watching, "new", map[string]*file{"a": f}
	p.manifest = &manifest{entry: source.Entry{Written: time.Unix(10, 0)}}
	p.manifest.files = testkit.Must(parseManifest(fmt.Appendf(nil, `{"files": [{"path": "a", "bytes": 1, "etag": %q}]}`, listed)))
	return p.checkAsListed([]*file{f})
}

func TestAnObjectWhoseDateDoesNotShowItsJobIsKnownOnlyByItsETag(t *testing.T) {
	whole := strings.Repeat("a", 32)
	inParts := whole + "-2"
	for _, c := range []struct {
		second       int64
		etag, listed string
		passes       bool
	}{
		{5, whole, "", true}, {5, inParts, "", false}, {10, whole, "", false},
		{5, inParts, `"` + inParts + `"`, true}, {10, whole, whole, true}, {5, whole, "another", false},
	} {
		if err := checkObject(t, c.second, c.etag, c.listed, true); (err == nil) != c.passes {
			t.Errorf("%+v: got %v", c, err)
		}
	}
}

// A listing is the same whether this object is the manifest's or the next job's.
func TestAManifestWithNoETagsIsNotPublishedWithANewObjectThatTheNextJobOverwrote(t *testing.T) {
	err := checkObject(t, 10, "of the next job", "", false)
	testkit.KnownBug(t, "an object that is new to the table, and is overwritten at its size in the manifest's second, is published", err == nil)
}

func TestAManifestIsPublishedThoughAJobEndsDuringEachWalk(t *testing.T) {
	p, folder := newWatcher(t)
	names := []string{part(0), part(1)}
	folder.list(names...)
	job := func() {
		names = append(names, part(len(names)))
		folder.write(names[len(names)-1], 10)
		folder.list(names...)
	}
	folder.after = func(_ int, seen []source.Entry) []source.Entry {
		job()
		seen[0] = testkit.Must(source.Stat(t.Context(), folder, manifestName))
		job()
		return seen
	}
	if rows, err := p.try(t.Context()); rows != 40 || err != nil {
		t.Errorf("got %d rows and %v", rows, err)
	}
}

func TestADeltaTablesFilesAreRefusedWithoutItsLogIfTheyShowASign(t *testing.T) {
	p, folder := newPass(t)
	testkit.Check(parquet.WriteFile(folder.URI(part(0)), make([]struct{ N int }, 1), parquet.CreatedBy("delta-rs", "0.32.0", "")))
	p.wantHeld(t, "delta-rs")
	folder.write(part(0), 1)
	const vector = "deletion_vector_01970f3a-6b1c-7d2e-8f40-5a6b7c8d9e01.bin"
	folder.save(vector, "")
	p.wantHeld(t, vector)
	folder.remove(vector)
	_, err := p.try(t.Context())
	testkit.KnownBug(t, "files that a Delta table wrote with no sign, or adopted, are read as a plain folder", err == nil)
}

func TestARunOfSyncIsNoWordOnAnOverwriteOnceALaterManifestHasCome(t *testing.T) {
	p, folder := newWatcher(t)
	p.occasion = explicit
	testkit.Check(parquet.WriteFile(folder.URI(part(0)), make([]struct{ M int }, 10)))
	folder.list(part(0), part(1))
	for _, name := range []string{part(0), part(1), manifestName} {
		testkit.Check(os.Chtimes(folder.URI(name), time.Time{}, time.Unix(5, 0)))
	}
	reread := folder.walks + 2 // The walk that follows the reading of the manifest.
	folder.after = func(walk int, seen []source.Entry) []source.Entry {
		if walk == reread {
			seen[slices.IndexFunc(seen, func(e source.Entry) bool { return e.Name == manifestName })].Stamp = "of a later job"
		}
		return seen
	}
	p.wantHeld(t, "kept changing")
	p.want(t, 20)
}
