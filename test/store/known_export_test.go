package store_test

import (
	"net/http"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/testkit"
)

// decodedExport is an export that has been through [client.Segment].
func (f fleet) decodedExport() []byte {
	f.t.Helper()
	stream, err := f.Store().Export(f.ctx, nil)
	f.must(err)
	defer stream.Close()
	var segments []client.Segment
	for s, err := range stream.All() {
		f.must(err)
		segments = append(segments, s)
	}
	return jsonLines(segments).Bytes()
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
	cluster, err := f.Store().CurrentCluster(f.ctx)
	f.must(err)
	f.same("tables", len(cluster.Tables), 1)
	testkit.KnownBug(t, "an export that is decoded into client.Segment loses its tables' settings", len(cluster.Tables[0].Settings) == 0)

	off := segment("t", "off", 1, server(0))
	off.Offline = []string{server(1)}
	f.apply(add(off))
	raw, decoded = exportAndDrop()
	f.must(f.tryImport(raw, client.ImportOptions{DryRun: true}))
	err = f.tryImport(decoded, client.ImportOptions{})
	if err != nil {
		f.expectError(err, http.StatusConflict, "switched_off")
	}
	testkit.KnownBug(t, "an export that is decoded into client.Segment is refused if a replica is switched off", err != nil)
}
