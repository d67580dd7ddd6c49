package lake

import (
	"fmt"
	"os"
	"testing"

	"github.com/apache/iceberg-go"

	"github.com/tidemark/tidemark/internal/testkit"
)

// twoSnapshots writes a parent of two files and its child of three, whose summaries count some.
func twoSnapshots(t *testing.T, inParent, inChild int) *logOnly {
	l := newLog(t)
	l.appendIceberg(2)
	l.appendIceberg(1)
	l.edit("metadata/v2.metadata.json", `"snapshots": [{`, fmt.Sprintf(`"snapshots": [
		{"snapshot-id": 1, "manifest-list": "%s/metadata/snap-1.avro", "summary": {"total-data-files": "%d"}},
		{"parent-snapshot-id": 1, "summary": {"total-data-files": "%d"}, `, l.dir, inParent, inChild))
	return l
}

func TestAMiscountThatASnapshotInheritsIsNoSignOfACut(t *testing.T) {
	twoSnapshots(t, 7, 8).wantFiles("data/1-0", "data/1-1", "data/2-0")
	twoSnapshots(t, 7, 9).wantRefused("cut short")
	twoSnapshots(t, 2, 4).wantRefused("cut short")
}

func TestOnceAParentHasExpiredOnlyServersReadAMiscountedSnapshot(t *testing.T) {
	l := twoSnapshots(t, 7, 8)
	hash, commit := testkit.Must(l.files())["data/2-0"].Hash(), l.reader.at.URI
	testkit.Check(os.Remove(l.dir + "/metadata/snap-1.avro"))
	l.reader = Reader{}
	l.wantRefused("cut short")
	if _, err := new(Finder).Find(t.Context(), commit, "data/2-0", hash); err != nil {
		t.Error(err)
	}
}

func TestASummaryMayCountDeleteFilesAsDataFiles(t *testing.T) {
	l := newLog(t)
	l.appendIceberg(1)
	id, spec := int64(2), *iceberg.UnpartitionedSpec
	file := testkit.Must(iceberg.NewDataFileBuilder(spec, iceberg.EntryContentPosDeletes, l.dir+"/data/deletes", iceberg.ParquetFile, nil, nil, nil, 1, 1)).Build()
	out := testkit.Must(os.Create(l.dir + "/metadata/deletes.avro"))
	writer := testkit.Must(iceberg.NewManifestWriter(2, out, spec, iceberg.NewSchema(0), id, iceberg.WithManifestWriterContent(iceberg.ManifestContentDeletes)))
	testkit.Check(writer.Add(iceberg.NewManifestEntry(iceberg.EntryStatusADDED, &id, nil, nil, file)))
	testkit.Check(writer.Close())
	size := testkit.Must(os.Stat(out.Name())).Size()
	l.manifests = append(l.manifests, testkit.Must(writer.ToManifestFile(out.Name(), size, iceberg.WithManifestFileContent(iceberg.ManifestContentDeletes))))
	testkit.Check(out.Close())
	l.appendIceberg(1)
	l.edit("metadata/v2.metadata.json", `"manifest-list"`, `"summary": {"total-data-files": "3"}, "manifest-list"`)
	l.wantFiles("data/1-0", "data/2-0")
}
