package duck

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/testkit"
)

func TestAWorkerKeepsNothingOfAConnectionAndIsReplacedIfItDies(t *testing.T) {
	db := testkit.Must(Open(Config{Memory: 1 << 30, Apart: true}))
	defer db.Close()
	use := func() *process {
		conn := testkit.Must(db.Connect())
		defer conn.Close()
		const state = "SELECT current_setting('TimeZone'), count(*)::VARCHAR, NULL::VARCHAR FROM duckdb_tables"
		if got := fmt.Sprint(conn.Row(t.Context(), state)); got != "[UTC 0 ] <nil>" {
			t.Errorf("a new connection has %s", got)
		}
		testkit.Check(conn.SetZone(t.Context(), "Asia/Tokyo"))
		testkit.Check(conn.Exec(t.Context(), "CREATE TEMP TABLE t AS SELECT 1"))
		return conn.link.(*remote).process
	}
	first := use()
	if use() != first {
		t.Error("an idle worker was not used again")
	}
	testkit.Check(first.cmd.Process.Kill())
	<-first.exited
	use()
}

func BenchmarkCall(b *testing.B) {
	for _, apart := range []bool{false, true} {
		b.Run(fmt.Sprint("apart=", apart), func(b *testing.B) {
			db := testkit.Must(Open(Config{Memory: 1 << 30, Apart: apart}))
			defer db.Close()
			conn := testkit.Must(db.Connect())
			defer conn.Close()
			for b.Loop() {
				testkit.Must(conn.Row(b.Context(), "SELECT 'a'"))
			}
		})
	}
}

// fullWriter pauses a worker for longer than it has to heed an interrupt, and takes nothing.
type fullWriter struct{ worker *os.Process }

var errFull = errors.New("full")

func (w fullWriter) Write([]byte) (int, error) {
	testkit.Check(w.worker.Signal(syscall.SIGSTOP))
	time.AfterFunc(3*patience, func() { _ = w.worker.Signal(syscall.SIGCONT) })
	return 0, errFull
}

// A statement whose rows are too many for one plan goes on to another, on the same connection.
func TestAWorkerThatIsSlowToDropUnwantedRowsServesItsStatementOn(t *testing.T) {
	r := remote{process: testkit.Must(startProcess(Config{Memory: 1 << 30}))}
	defer r.process.kill(errRetired)
	if err := r.Export(t.Context(), "FROM range(100000000000)", fullWriter{r.process.cmd.Process}); !errors.Is(err, errFull) {
		t.Fatalf("got %v", err)
	}
	if err := r.Exec(t.Context(), "SELECT 1"); err != nil {
		t.Error(err)
	}
}
