package stream

import (
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/testkit"
)

const pipedRow = `{"x":1}` + "\n"

// piped returns a writer, and the two ends of a pipe.
func piped(t *testing.T) (w *Writer, in, producer *os.File) {
	w = testkit.Must(OpenWriter(filepath.Join(t.TempDir(), "s"), types))
	in, producer, err := os.Pipe()
	testkit.Check(err)
	t.Cleanup(func() { _, _, _ = producer.Close(), in.Close(), w.Close() })
	return w, in, producer
}

func TestNoRowWaitsInThePipeForASync(t *testing.T) {
	w, in, producer := piped(t)
	began, finish := make(chan struct{}), make(chan struct{})
	w.sync = sync.OnceValue(func() error { close(began); <-finish; return nil })
	ended := inBackground(func() error { return w.Copy(t.Context(), in, nil) })
	testkit.Must(producer.WriteString(pipedRow))
	<-began
	testkit.Must(producer.WriteString(pipedRow))
	clustertest.Eventually(t, clustertest.Patience, func() error {
		if got := rowsIn(w.file.Name()); got != pipedRow+pipedRow {
			return fmt.Errorf("it has %q", got)
		}
		return nil
	})
	close(finish)
	testkit.Check(producer.Close())
	testkit.Check(<-ended)
}

func TestAFileIsNotDatedPastARowInThePipe(t *testing.T) {
	w, from, producer := piped(t)
	in, old := newInput(w.Header, from, nil), time.Unix(1, 0)
	testkit.Check(os.Chtimes(w.file.Name(), old, old))
	testkit.Must(producer.WriteString(pipedRow))
	if testkit.Check(w.touch(in)); testkit.Must(w.file.Stat()).ModTime().After(old) {
		t.Error("it was touched")
	}

	// Another producer has the lock, and a second row comes while the first waits for that.
	other := testkit.Must(os.Open(w.file.Name()))
	testkit.Check(unix.Flock(int(other.Fd()), unix.LOCK_EX))
	written := inBackground(func() error {
		_, err := w.write(in, new(batch))
		return err
	})
	time.Sleep(10 * time.Millisecond)
	testkit.Must(producer.WriteString(pipedRow))
	testkit.Check(other.Close())
	if testkit.Check(<-written); rowsIn(w.file.Name()) != pipedRow+pipedRow {
		t.Errorf("one write has brought %q", rowsIn(w.file.Name()))
	}
}

func TestOneWriterDoesNotDateAFilePastARowInAnothersPipe(t *testing.T) {
	paused, _, producer := piped(t)
	_, idle, _ := piped(t)
	other, old := testkit.Must(OpenWriter(paused.file.Name(), "")), time.Unix(1, 0)
	defer other.Close()
	testkit.Check(os.Chtimes(paused.file.Name(), old, old))
	testkit.Must(producer.WriteString(pipedRow))
	testkit.Check(other.touch(newInput(other.Header, idle, nil)))
	testkit.KnownBug(t, "of two writers that share a file, one dates it while the other is paused", testkit.Must(paused.file.Stat()).ModTime().After(old))
}
