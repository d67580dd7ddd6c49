package server

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/dataserver"
	"github.com/tidemark/tidemark/internal/testkit"
)

// pyarrow wrote the file. Its one value is inside 300 structs, each of which may be null.
func TestAFileThatDuckDBCannotLoadLeavesItsServerRunning(t *testing.T) {
	r := newRig(t)
	var stoppedBy error
	r.broke = func(err error) { stoppedBy = err }
	if err := r.loadFile(1, 1, r.parquet("SELECT 1 AS x")); err != nil {
		t.Fatal(err)
	}
	t.Logf("the load gave %.300v", r.loadFile(2, 1, testkit.Must(os.ReadFile("testdata/nested_struct.parquet"))))
	testkit.KnownBug(t, "a file with a struct that is nested 300 deep stops the server that loads it", stoppedBy != nil)
}

// `why TABLE` sends such a query.
func TestAQueryWithNoPayloadChecksThatASQLTableIsWhole(t *testing.T) {
	r := newRig(t)
	if err := r.loadFile(1, 1, r.parquet("SELECT 1 AS x")); err != nil {
		t.Fatal(err)
	}
	err := r.query(t.Context(), new(dataserver.Result), &dataserver.Request{IDs: []uint64{1}})
	if err != nil && !strings.Contains(err.Error(), "only parts of statements") {
		t.Fatal(err)
	}
	testkit.KnownBug(t, "`why TABLE` is rejected for a sound SQL table", err != nil)
}

func TestFilesThatEachFitInMemoryLoadTogether(t *testing.T) {
	const rows, atOnce = 8000, 16 // A holder runs that many loads.
	r := newRig(t)
	file := r.parquet(fmt.Sprintf("SELECT repeat(md5(range::VARCHAR), 64) AS x FROM range(%d)", rows))
	path, content := filepath.Join(t.TempDir(), "wide.parquet"), fmt.Sprintf("%x", sha256.Sum256(file))
	testkit.Check(os.WriteFile(path, file, 0o600))
	small := testkit.Must(open(t.Context(), t.TempDir(), 192<<20, 0, quiet))
	defer small.close()
	// The check that follows a failed load can run out of memory too.
	small.broke = func(err error) { t.Logf("the server would stop: %.100v", err) }
	load := func(id int) error {
		segment := unbounded(uint64(id), path)
		segment.Rows, segment.Content = rows, content
		return small.Load(t.Context(), []client.SegmentInfo{segment})
	}
	if err := load(atOnce + 1); err != nil {
		t.Fatal(err)
	}

	failures := make([]error, atOnce)
	var loads sync.WaitGroup
	for i := range failures {
		loads.Go(func() { failures[i] = load(i + 1) })
	}
	loads.Wait()
	testkit.IntermittentBug(t, "loads that each fit in a server's memory fail beside each other", strings.Contains(fmt.Sprint(errors.Join(failures...)), "Out of Memory"))
}
