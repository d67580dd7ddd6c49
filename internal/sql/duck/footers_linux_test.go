package duck

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/testkit"
)

func TestAWorkerDoesNotFillUpWithTheFootersOfFilesThatAreGone(t *testing.T) {
	const memory = 256 << 20
	dir := t.TempDir()
	db := testkit.Must(Open(Config{Memory: memory, Dir: dir, Apart: true}))
	defer db.Close()
	exec := func(sql string) {
		conn := testkit.Must(db.Connect())
		defer conn.Close()
		testkit.Check(conn.Exec(t.Context(), sql))
		if size := conn.link.(*remote).process.memory(); size > memory*3/4 {
			t.Fatalf("a worker has %d MiB after %s", size>>20, sql)
		}
	}
	path := func(i int) string { return fmt.Sprint(dir, "/", i, ".parquet") }
	exec("COPY (SELECT 1 AS n, 2 AS " + strings.Repeat("x", 1<<20) + ") TO " + Text(path(0)))
	for i := range 150 {
		testkit.Check(os.Rename(path(i), path(i+1)))
		exec("SELECT n FROM " + Text(path(i+1)))
	}
}
