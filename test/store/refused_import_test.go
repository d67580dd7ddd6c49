package store_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/testkit"
)

// expectRetry has a writer add to table t, which the file would then prune.
func (f fleet) expectRetry(file []byte) {
	f.t.Helper()
	acknowledged := segment("t", "acknowledged", 1, "x")
	f.apply(add(acknowledged))
	f.expectError(f.tryImport(file, prune), http.StatusConflict, "would undo")
	f.same("the writer's segment", f.head()["t/acknowledged"], listingOf(acknowledged)["t/acknowledged"])
}

// importSlowly starts an import of a file, and returns once the store is reading it. The file ends when finish is called.
func (f fleet) importSlowly(file []byte) (finish func() error) {
	f.t.Helper()
	body, w := io.Pipe()
	var running errgroup.Group
	running.Go(func() error {
		defer body.Close()
		_, err := f.Store().Import(f.ctx, body, client.ImportOptions{})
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
	f.apply(declare("x"))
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
	f.apply(add(segment("t", "acknowledged", 1, "x")))
	f.expectError(f.tryImport(file, prune), http.StatusServiceUnavailable, "is running") // It does not take the first run's place.
	f.must(stopped.Start())
	f.eventually(func() error { return f.tryImport(file, client.ImportOptions{DryRun: true}) })
	f.expectError(f.tryImport(file, prune), http.StatusConflict, "would undo")
	f.same("segments", len(f.head()), 1)
}

func TestAnImportThatWasRefusedForAnUnknownServerUndoesNoWriterWhenItIsRunAgain(t *testing.T) {
	f := start(t, clustertest.Options{})
	f.apply(declare("x"))
	file, unopposed := jsonLines(many("t", 4, "y")).Bytes(), jsonLines(many("u", 4, "y")).Bytes()
	f.expectError(f.tryImport(file, prune), http.StatusBadRequest, "unknown server")
	f.expectError(f.tryImport(unopposed, prune), http.StatusBadRequest, "unknown server")
	f.apply(declare("y"))
	f.expectRetry(file)
	f.must(f.tryImport(unopposed, prune))
	f.must(f.tryImport(file, client.ImportOptions{Prune: true, Force: true}))
}

func TestAForcedImportThatIsRefusedLeavesTheFirstRunOpen(t *testing.T) {
	f := start(t, clustertest.Options{})
	f.apply(declare("x"))
	file, forced := jsonLines(many("t", 4, "y")).Bytes(), client.ImportOptions{Prune: true, Force: true}
	f.expectError(f.tryImport(file, prune), http.StatusBadRequest, "unknown server")
	f.apply(add(segment("t", "acknowledged", 1, "x")))
	f.expectError(f.tryImport(file, forced), http.StatusBadRequest, "unknown server")
	f.apply(declare("y"))
	f.expectError(f.tryImport(file, prune), http.StatusConflict, "would undo")
	f.same("segments", len(f.head()), 1)
	f.must(f.tryImport(file, forced))
}

func TestStalledUploadsDoNotHoldUpAnImportsRefusal(t *testing.T) {
	f := start(t, clustertest.Options{Stores: 1})
	f.apply(declare("x"))
	file := jsonLines(many("t", 4, "x")).Bytes()
	finish := f.importSlowly(jsonLines(many("other", 1, "x")).Bytes())
	var stalling errgroup.Group
	stalled := make([]func() error, 4)
	for i := range stalled {
		stalling.Go(func() error {
			stalled[i] = f.importSlowly(nil)
			return nil
		})
	}
	f.must(stalling.Wait())
	// The member waits 10 s for its turn, and a minute before it gives up on an upload.
	ctx, cancel := context.WithTimeout(f.ctx, 40*time.Second)
	defer cancel()
	_, err := f.Store().Import(ctx, bytes.NewReader(file), prune)
	f.expectError(err, http.StatusServiceUnavailable, "another import")
	for _, finish := range stalled {
		f.expectError(finish(), http.StatusServiceUnavailable, "another import")
	}
	f.must(finish())
	f.expectRetry(file)
}

func TestAnImportThatMetABusyMemberUndoesNoWriterWhenItIsRunAgain(t *testing.T) {
	f := start(t, clustertest.Options{Stores: 1})
	f.apply(declare("x"))
	file := jsonLines(many("t", 4, "x")).Bytes()
	finish := f.importSlowly(jsonLines(many("other", 1, "x")).Bytes())
	f.expectError(f.tryImport(file, prune), http.StatusServiceUnavailable, "another import")
	f.must(finish())
	f.expectRetry(file)
}

func TestAnImportWhoseUploadBrokeOffUndoesNoWriterWhenItIsRunAgain(t *testing.T) {
	f := start(t, clustertest.Options{})
	f.apply(declare("x"))
	file := jsonLines(many("t", 4, "x")).Bytes()
	broken := errors.New("the upload breaks off")
	if _, err := f.Store().Import(f.ctx, io.MultiReader(bytes.NewReader(file[:len(file)/2]), iotest.ErrReader(broken)), prune); !errors.Is(err, broken) {
		t.Fatalf("the first run got %v", err)
	}
	f.apply(add(segment("t", "acknowledged", 1, "x")))
	if err := f.tryImport(file, prune); err != nil {
		f.expectError(err, http.StatusConflict, "would undo")
	}
	_, kept := f.head()["t/acknowledged"]
	testkit.KnownBug(t, "the store never had the whole file, so its second run is a new import, and prunes what a writer has added since the first", !kept)
}
