package mirror

// Folders that are, name for name and byte for byte, those of a sound table.

import (
	"os"
	"testing"

	"github.com/tidemark/tidemark/internal/testkit"
)

func TestAMergeInAnAppendOnlyTableCountsNoRowTwice(t *testing.T) {
	p, folder := newWatcher(t, "t")
	folder.write("merged.parquet", 20)
	rows, err := p.try(t.Context())
	testkit.KnownBug(t, "a merged file passes for an appended one until an old file is deleted", err == nil && rows == 40)
}

func TestATableWhoseNewestMetadataIsInAnotherFolderIsMarked(t *testing.T) {
	const metadata = `{"format-version": 2, "location": "/t", "schemas": [{"type": "struct", "fields": [{"id": 1, "name": "n", "required": false, "type": "long"}]}]}`
	p, folder := newFollower(t)
	p.cfg.NewestMetadata = Tables{"t"}
	testkit.Check(os.Mkdir(folder.URI("metadata"), 0o750))
	folder.save("metadata/00000-a.metadata.json", metadata)
	folder.save("../00001-a.metadata.json", metadata)
	_, err := p.try(t.Context())
	testkit.KnownBug(t, "under --newest-metadata, a log that has moved leaves its table old with no mark", err == nil)
}
