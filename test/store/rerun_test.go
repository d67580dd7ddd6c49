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
	forced := client.ImportOptions{Prune: true, Force: true}
	for _, options := range []client.ImportOptions{{}, prune, forced} {
		f.importUnheard(file, options)
		f.same("imported", f.head(), listingOf(a, b))
		f.importUnheard(file, options)
		f.apply(dropOf(a), dropOf(b), add(merged))
		f.expectError(f.tryImport(file, options), http.StatusConflict, "would undo")
		if !options.Force {
			f.expectError(f.tryImport(file, options), http.StatusConflict, "would undo")
		}
		f.same("after the repeat", f.head(), listingOf(merged))

		overruling := options
		overruling.Force = true
		f.must(f.tryImport(file, overruling))
		f.apply(dropTable("t"))
	}
}

func TestAnImportThatCommittedNothingUndoesNoWriterWhenItIsRunAgain(t *testing.T) {
	f := start(t, clustertest.Options{Servers: 1})
	f.apply(declare("x"), add(segment("t", "s", 1, server(0))))
	file := jsonLines([]client.Segment{segment("t", "s", 1, "x")}).Bytes()
	if err := f.tryImport(file, client.ImportOptions{}); err == nil {
		t.Fatal("the import gave up a last copy")
	}
	refreshed := segment("t", "s", 2, server(0))
	f.apply(put(refreshed))
	f.expectError(f.tryImport(file, client.ImportOptions{}), http.StatusConflict, "would undo")
	f.same("placement", f.head(), listingOf(refreshed))
}

func TestAnImportThatWasHeardToEndSetsTheTablesAgain(t *testing.T) {
	f := start(t, clustertest.Options{})
	f.apply(declare("x"))
	s := segment("t", "s", 1, "x")
	file := jsonLines([]client.Segment{s}).Bytes()
	byPlainHTTP := func() error {
		resp := testkit.Must(f.HTTP().Post(f.Node("store:0").URL+"/v1/import", "application/x-ndjson", bytes.NewReader(file)))
		defer resp.Body.Close()
		_, err := io.Copy(io.Discard, resp.Body)
		return err
	}
	byClient := func() error { return f.tryImport(file, client.ImportOptions{}) }
	f.importUnheard(file, client.ImportOptions{})
	for _, run := range []func() error{byClient, byPlainHTTP, byClient, byPlainHTTP} {
		f.must(run())
		f.same("placement", f.head(), listingOf(s))
		f.apply(dropOf(s))
	}
}
