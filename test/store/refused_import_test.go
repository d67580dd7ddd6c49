package store_test

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/iotest"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

// expectRetry has a writer add to table t, which another run of the file must not prune, with its base or with none.
func (f fleet) expectRetry(file []byte, first client.ImportOptions) {
	f.t.Helper()
	acknowledged := segment("t", "acknowledged", 1, "x")
	f.apply(add(acknowledged))
	f.expectStale(file, prune, "--base VERSION")
	done := f.importAsIs(file, first)
	f.same("committed", done.Committed, done.Lines)
	f.same("the writer's segment", f.head()["t/acknowledged"], listingOf(acknowledged)["t/acknowledged"])
}

// importSlowly starts an import of a file, and returns once the store is reading it. The file ends when finish is called.
func (f fleet) importSlowly(file []byte) (finish func() error) {
	f.t.Helper()
	options := f.asOfNow(client.ImportOptions{})
	body, w := io.Pipe()
	var running errgroup.Group
	running.Go(func() error {
		defer body.Close()
		_, err := f.Store().Import(f.ctx, body, options)
		return err
	})
	// These are more blank lines than the sockets between hold.
	blank := append(bytes.Repeat([]byte(" "), 1<<10), '\n')
	_, err := w.Write(append(bytes.Clone(file), bytes.Repeat(blank, 64<<10)...))
	f.must(err)
	return func() error { return errors.Join(w.Close(), running.Wait()) }
}

func TestAnImportThatWasRefusedForAStoppedServerUndoesNoWriterWhenItIsRunAgain(t *testing.T) {
	f := start(t, clustertest.Options{Servers: 1, StoreFlags: []string{"--grace=1s"}})
	first := client.ImportOptions{Base: f.apply(declare("x")), Prune: true}
	// The lines after the refused one count too.
	file := jsonLines(append([]client.Segment{segment("t", "first", 1, server(0))}, many("t", 5000, "x")...)).Bytes()
	stopped := f.Node("server:0")
	stopped.Kill()
	f.eventually(func() error {
		if err := f.tryImport(file, client.ImportOptions{DryRun: true}); err == nil || !strings.Contains(err.Error(), "none of its servers") {
			return errors.Join(errors.New("the store has not said that the server is down"), err)
		}
		return nil
	})
	f.expectError(f.tryImport(file, prune), http.StatusServiceUnavailable, "line 1:", "is running")
	f.must(stopped.Start())
	f.eventually(func() error { return f.tryImport(file, client.ImportOptions{DryRun: true}) })
	f.expectRetry(file, first)
}

func TestAnImportThatWasRefusedForAnUnknownServerUndoesNoWriterWhenItIsRunAgain(t *testing.T) {
	f := start(t, clustertest.Options{})
	first := client.ImportOptions{Base: f.apply(declare("x")), Prune: true}
	file := jsonLines(many("t", 4, "y")).Bytes()
	f.expectError(f.tryImport(file, prune), http.StatusBadRequest, "unknown server")
	f.apply(declare("y"))
	f.expectRetry(file, first)
}

func TestAForcedImportIsNotToldToGiveForce(t *testing.T) {
	f := start(t, clustertest.Options{Stores: 1})
	file, forced := jsonLines(many("t", 4, "y")).Bytes(), client.ImportOptions{Base: f.apply(declare("x")), Prune: true, Force: true}
	f.expectError(f.tryImport(file, prune), http.StatusBadRequest, "unknown server")
	f.expectError(f.tryImport(file, forced), http.StatusBadRequest, "unknown server")
	f.apply(declare("y"))
	f.expectRetry(file, forced)
}

func TestAnImportThatMetABusyMemberUndoesNoWriterWhenItIsRunAgain(t *testing.T) {
	f := start(t, clustertest.Options{Stores: 1})
	first := client.ImportOptions{Base: f.apply(declare("x")), Prune: true}
	file := jsonLines(many("t", 4, "x")).Bytes()
	finish := f.importSlowly(jsonLines(many("other", 1, "x")).Bytes())
	f.expectError(f.tryImport(file, prune), http.StatusServiceUnavailable, "another import")
	f.must(finish())
	f.expectRetry(file, first)
}

func TestAnImportWhoseUploadBrokeOffUndoesNoWriterWhenItIsRunAgain(t *testing.T) {
	f := start(t, clustertest.Options{})
	first := client.ImportOptions{Base: f.apply(declare("x")), Prune: true}
	file := jsonLines(many("t", 4, "x")).Bytes()
	broken := errors.New("the upload breaks off")
	if _, err := f.Store().Import(f.ctx, io.MultiReader(bytes.NewReader(file[:len(file)/2]), iotest.ErrReader(broken)), first); !errors.Is(err, broken) {
		t.Fatalf("the first run got %v", err)
	}
	f.expectRetry(file, first)
}
