package store_test

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/testkit"
)

// importUnheard imports through a proxy that reads the whole reply, and passes none of it on.
func (f fleet) importUnheard(file []byte, o client.ImportOptions) {
	f.t.Helper()
	proxy := httputil.NewSingleHostReverseProxy(testkit.Must(url.Parse(f.Node("store:0").URL)))
	proxy.Transport = f.HTTP().Transport
	proxy.ModifyResponse = func(resp *http.Response) error {
		if resp.Request.URL.Path == "/v1/import" {
			_, _ = io.Copy(io.Discard, resp.Body)
			panic(http.ErrAbortHandler)
		}
		return nil
	}
	front := httptest.NewServer(proxy)
	defer front.Close()
	store := &client.Store{URLs: []string{front.URL}}
	if _, err := store.Import(f.ctx, bytes.NewReader(file), o); err == nil {
		f.t.Fatal("the reply got through")
	}
}

func TestAnImportWhoseEndWasNotHeardUndoesNoWriterWhenItIsRunAgain(t *testing.T) {
	f := start(t, clustertest.Options{})
	f.apply(declare("x"))
	a, b, merged := segment("t", "a", 1, "x"), segment("t", "b", 2, "x"), segment("t", "ab", 3, "x")
	file := jsonLines([]client.Segment{a, b}).Bytes()
	for _, options := range []client.ImportOptions{{}, prune, {Prune: true, Force: true}} {
		based := f.asOfNow(options)
		f.importUnheard(file, based)
		f.same("imported", f.head(), listingOf(a, b))
		f.same("lines that a repeat finds unchanged", f.importAsIs(file, based).Unchanged, 2)
		f.apply(dropOf(a), dropOf(b), add(merged))
		f.expectStale(file, based, "would undo")
		f.expectStale(file, options, "--base VERSION")
		f.apply(dropTable("t"))
	}
}

func TestAnImportThatCommittedNothingUndoesNoWriterWhenItIsRunAgain(t *testing.T) {
	f := start(t, clustertest.Options{Servers: 1})
	f.apply(declare("x"), add(segment("t", "s", 1, server(0))))
	file, first := jsonLines([]client.Segment{segment("t", "s", 2, "y")}).Bytes(), f.asOfNow(client.ImportOptions{})
	f.expectError(f.tryImport(file, first), http.StatusBadRequest, "unknown server")
	f.apply(declare("y"), put(segment("t", "s", 3, server(0))))
	f.expectStale(file, first, "would undo")
}

func TestAnImportThatWasRevertedIsNotMadeAgainByARepeat(t *testing.T) {
	f := start(t, clustertest.Options{Stores: 1})
	f.apply(declare("x"), add(segment("t", "s", 1, "x")))
	file, first := jsonLines([]client.Segment{segment("t", "s", 2, "x")}).Bytes(), f.asOfNow(client.ImportOptions{})
	version := f.importAsIs(file, first).Version
	f.revertVersions(version, version)
	f.expectStale(file, first, "would undo")
}
