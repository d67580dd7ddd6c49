package server

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/parquet-go/parquet-go"

	"github.com/tidemark/tidemark/internal/sql/lake"
	"github.com/tidemark/tidemark/internal/sql/source"
	"github.com/tidemark/tidemark/internal/testkit"
)

// The store lists no replica whose digest differs from the first one's, which an earlier release may have loaded.
func TestTheDigestOfALakesFileIsOfItsOwnBytesThoughItsCopyIsChanged(t *testing.T) {
	r, table := newRig(t), t.TempDir()
	path, commit := filepath.Join(table, "a.parquet"), filepath.Join(table, "_delta_log", "00000000000000000000.json")
	note := parquet.KeyValueMetadata("geo", `{"version": "1.0.0", "primary_column": "X", "columns": {}}`)
	testkit.Check(parquet.WriteFile(path, []struct{ X int64 }{{1}}, note))
	file := testkit.Must(os.ReadFile(path))
	testkit.Check(os.Mkdir(filepath.Dir(commit), 0o750))
	testkit.Check(os.WriteFile(commit, fmt.Appendf(nil, `{"protocol": {"minReaderVersion": 1}}
		{"metaData": {"id": "one", "format": {"provider": "parquet"}, "schemaString": %q}}
		{"add": {"path": "a.parquet", "size": %d}}`, `{"type": "struct", "fields": [{"name": "X", "type": "long"}]}`, len(file)), 0o600))
	var log lake.Reader
	testkit.Check(log.Read(t.Context(), testkit.Must(lake.Head(t.Context(), testkit.Must(source.At(table)))), func(string) {}))

	segment := unbounded(1, commit)
	segment.Name, segment.Rows, segment.Content = "a.parquet", 1, testkit.Must(log.File("a.parquet")).FormerHash()
	testkit.Check(r.loadSegment(segment))
	if got, want := r.Digest(1), fmt.Sprintf("%x", sha256.Sum256(file)); got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}
