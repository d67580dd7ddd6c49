package store_test

import (
	"bytes"
	"encoding/json"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

// decodedExport is an export that has been through the client's type for its lines.
func (f fleet) decodedExport() []byte {
	f.t.Helper()
	stream, err := f.Store().Export(f.ctx, nil)
	f.must(err)
	defer stream.Close()
	var file bytes.Buffer
	for line, err := range stream.All() {
		f.must(err)
		f.must(json.NewEncoder(&file).Encode(line))
	}
	return file.Bytes()
}

func TestAnExportThatIsDecodedInGoImportsAsItsBytesDo(t *testing.T) {
	f := start(t, clustertest.Options{Servers: 2})
	// exportAndDrop returns the export in both forms.
	exportAndDrop := func() (raw, decoded []byte) {
		raw, decoded = f.export(), f.decodedExport()
		f.apply(dropTable("t"))
		return raw, decoded
	}

	f.apply(add(segment("t", "s", 1, server(0))), settings("t", scheme("8", "murmur2/4")))
	raw, decoded := exportAndDrop()
	f.must(f.tryImport(raw, client.ImportOptions{}))
	f.expectSettings("t", scheme("8", "murmur2/4"))
	f.apply(dropTable("t"))
	f.must(f.tryImport(decoded, client.ImportOptions{}))
	f.expectSettings("t", scheme("8", "murmur2/4"))

	off := segment("t", "off", 1, server(0))
	off.Offline = []string{server(1)}
	f.apply(add(off))
	raw, decoded = exportAndDrop()
	f.must(f.tryImport(raw, client.ImportOptions{DryRun: true}))
	f.must(f.tryImport(decoded, client.ImportOptions{}))
	if !bytes.Contains(f.export(), []byte(`"switched_off":true`)) {
		t.Error("the replica is no longer switched off")
	}
}
