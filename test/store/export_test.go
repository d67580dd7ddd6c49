package store_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

func (f fleet) export() []byte {
	f.t.Helper()
	stream, err := f.Store().Export(f.ctx, nil)
	f.must(err)
	defer stream.Close()
	file, err := io.ReadAll(stream)
	f.must(err)
	return file
}

// tryImport sets tables as a file has them, whatever it was made from.
func (f fleet) tryImport(file []byte, o client.ImportOptions) error {
	_, err := f.Store().Import(f.ctx, bytes.NewReader(file), f.asOfNow(o))
	return err
}

func TestImportingAnExportSwitchesOffOnlyWhatAWriterHad(t *testing.T) {
	f := start(t, clustertest.Options{Servers: 2})
	loading, off := segment("t", "loading", 1, server(0), server(1)), segment("t", "off", 1, server(0))
	off.Offline = []string{server(1)}
	f.apply(add(segment("t", "loading", 1, server(0))), add(off))
	f.delayLoads(1, time.Hour)
	_, err := f.Store().Apply(f.ctx, client.Change{Background: true, Ops: []client.Op{put(loading)}})
	f.must(err)
	f.same("offline while it loads", f.head()["t/loading"].Offline, []string{server(1)})
	file := f.export()
	f.unstall()
	f.eventually(func() error {
		if s := f.head()["t/loading"]; len(s.Offline) > 0 {
			return fmt.Errorf("it is still loading: %+v", s)
		}
		return nil
	})
	f.apply(dropOf(off), dropTable("probe"))
	f.must(f.tryImport(file, client.ImportOptions{}))
	f.same("placement", f.head(), listingOf(loading, off))
}

func TestAnExportBringsBackHowItsTablesMustBeRead(t *testing.T) {
	f := start(t, clustertest.Options{})
	f.apply(declare("x"))
	strict := scheme("8", "murmur2/4")
	strict["policy"] = "strict_groups"
	for table, size := range map[string]int{"small": 4, "staged": justStaged} {
		segments := inTable(table, generation(1, "x")[:size])
		f.load(segments)
		f.apply(settings(table, strict), settings(table, map[string]string{"quota_qps": "5"}))
		file := f.export()
		f.apply(dropTable(table))
		f.must(f.tryImport(file, client.ImportOptions{}))
		f.same("placement", f.head(), listingOf(segments...))
		f.expectSettings(table, strict)

		// A table that has been made again has settings of its own.
		f.apply(dropTable(table))
		f.apply(add(segment(table, "new", 1, "x")), settings(table, scheme("16", "")))
		f.expectError(f.tryImport(file, client.ImportOptions{}), http.StatusConflict, "strict_groups")
		f.must(f.tryImport(file, client.ImportOptions{Force: true}))
		f.expectSettings(table, scheme("16", "murmur2/4 murmur2/8"))
		f.apply(dropTable(table))
	}
	line := func(name, settings string) string {
		return fmt.Sprintf(`{"table":"t","segment":%q,"replicas":["x"],"settings":{%s}}`+"\n", name, settings)
	}
	for settings, cause := range map[string]string{`"retention":"1h"`: "retention", `"policy":"none"`: "policy", `"partition_count":"4"`: "other settings"} {
		_, err := f.Store().Import(f.ctx, strings.NewReader(line("a", `"partition_count":"2"`)+line("b", settings)), f.asOfNow(client.ImportOptions{}))
		f.expectError(err, http.StatusBadRequest, "line 2:", cause)
	}
}
