package mirror

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"

	"github.com/tidemark/tidemark/internal/sql/source"
	"github.com/tidemark/tidemark/internal/testkit"
)

// raced is a folder in which something happens as a walk ends.
type raced struct {
	source.Folder
	walks int
	after func(walk int, seen []source.Entry) []source.Entry
}

func (r *raced) Walk(ctx context.Context) ([]source.Entry, error) {
	seen, err := r.Folder.Walk(ctx)
	r.walks++
	return r.after(r.walks, seen), err
}

func (r *raced) write(name string, n int) {
	testkit.Check(os.MkdirAll(filepath.Dir(r.URI(name)), 0o750))
	testkit.Check(parquet.WriteFile(r.URI(name), []struct{ N int }{{n}}))
}

// newPass has no store, so a pass that got as far as publishing would panic.
func newPass(t *testing.T) (*pass, *raced) {
	folder := &raced{Folder: testkit.Must(source.At(t.TempDir()))}
	m := &Mirror{reading: make(chan struct{}, 1)}
	return &pass{table: &table{Mirror: m, name: "t", folder: folder, notices: notices{Logger: slog.Default()}}}, folder
}

func TestAFileThatMovesAheadOfAWalkIsNotPublishedTwice(t *testing.T) {
	p, folder := newPass(t)
	folder.write("a.parquet", 1)
	folder.write("z.parquet", 1)
	// The second walk finds it under both names. Both can still be opened, as they seem to be while they are remembered.
	folder.after = func(walk int, seen []source.Entry) []source.Entry {
		return [][]source.Entry{seen[:1], seen, seen[1:]}[walk-1]
	}
	if _, err := p.run(t.Context()); !errors.Is(err, errUnsettled) {
		t.Errorf("got %v", err)
	}
}

func TestAFolderThatIsSwappedDuringAWalkIsNotPublishedHalfOld(t *testing.T) {
	p, folder := newPass(t)
	folder.write("a.parquet", 1)
	folder.write("z.parquet", 1)
	// The swap comes in the third walk, between the two names.
	folder.after = func(walk int, seen []source.Entry) []source.Entry {
		seen[0].Stamp, seen[1].Stamp = fmt.Sprint(walk > 3), fmt.Sprint(walk >= 3)
		return seen
	}
	testkit.Check(p.examine(t.Context()))
	folder.write("a.parquet", 2)
	folder.write("z.parquet", 2)
	if _, err := p.run(t.Context()); !errors.Is(err, errUnsettled) {
		t.Errorf("got %v", err)
	}
}

func TestTooManyNewFilesAreRefusedBeforeAnyIsOpened(t *testing.T) {
	p, folder := newPass(t)
	folder.after = func(_ int, seen []source.Entry) []source.Entry {
		for i := range 40_000 {
			seen = append(seen, source.Entry{Name: fmt.Sprint(i, strings.Repeat("x", 900), ".parquet")})
		}
		return seen
	}
	if _, err := p.run(t.Context()); err == nil || !strings.Contains(err.Error(), "64 MiB") {
		t.Errorf("got %.200v", err)
	}
}

func TestTheFoldersOfATableWithALogAreNotTables(t *testing.T) {
	for _, marker := range []string{"_delta_log/0.json", ".hoodie/hoodie.properties", "metadata/v1.metadata.json", "metadata/v1.metadata.json.gz", "metadata/a.parquet"} {
		_, folder := newPass(t)
		folder.write("data/old.parquet", 1)
		folder.write(marker, 1)
		err := (&Config{Data: folder.Folder}).Check(t.Context())
		if refused := err != nil && strings.Contains(err.Error(), "Iceberg"); refused == strings.HasSuffix(marker, ".parquet") {
			t.Errorf("with %s, got %v", marker, err)
		}
	}
}
