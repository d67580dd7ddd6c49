package lake

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/twmb/avro/ocf"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/source"
	"github.com/tidemark/tidemark/internal/testkit"
)

func (l *logOnly) wantFiles(names ...string) {
	l.tb.Helper()
	files, err := l.files()
	if got := slices.Sorted(maps.Keys(files)); err != nil || !slices.Equal(got, names) {
		l.tb.Errorf("got %q and %v, want %q", got, err, names)
	}
}

func (l *logOnly) wantRefused(saying string) {
	l.tb.Helper()
	if _, err := l.files(); err == nil || !strings.Contains(err.Error(), saying) {
		l.tb.Errorf("got %v, want a refusal with %q", err, saying)
	}
}

func TestACatalogsTableThatIsMadeAgainUnderOneNameIsReadAgain(t *testing.T) {
	l := newLog(t)
	var stated atomic.Pointer[string]
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, `{"metadata-location": %q, "metadata": %s}`, l.dir+"/metadata/v2.metadata.json", *stated.Load())
	}))
	defer server.Close()
	table := testkit.Must(NewCatalog(server.URL, "db", "")).Sub("t")
	for _, step := range []struct{ name, inCatalog, inFile, kind, want string }{
		{"at first", "a", "a", "long", "BIGINT"},
		{"while nothing changes, the file is not read", "a", "a", "date", "BIGINT"},
		{"once it is made again", "b", "b", "int", "INTEGER"},
		{"while the file lags", "c", "b", "int", "INTEGER"},
		{"once that has caught up", "c", "c", "string", "VARCHAR"},
		{"if the catalog gives no id", "", "", "long", "BIGINT"},
		{"if it still gives none", "", "", "int", "INTEGER"},
	} {
		stated.Store(new(fmt.Sprintf(`{"table-uuid": %q, "current-snapshot-id": -1}`, step.inCatalog)))
		l.save("metadata/v2.metadata.json", strings.Replace(l.metadata(2, `"`+step.kind+`"`, ""), `"one"`, `"`+step.inFile+`"`, 1))
		testkit.Check(l.reader.Read(t.Context(), testkit.Must(Head(t.Context(), table)), func(string) {}))
		if got := l.reader.Columns().Fields[0].Type; got != step.want {
			t.Errorf("%s: got %s", step.name, got)
		}
	}
}

func TestALaterCommitWithALowerNumberIsRefusedUnlessItIsAnAncestor(t *testing.T) {
	const highest = "metadata/00004-a.metadata.json"
	l := newLog(t)
	l.save(highest, l.metadata(2, `"long"`, `, "last-updated-ms": 4`))
	l.save("metadata/00002-b.metadata.json", l.metadata(2, `"long"`, `, "last-updated-ms": 5`))
	l.wantRefused("a later commit with a lower number")
	l.edit(highest, "{", `{"metadata-log": [{"metadata-file": "/t/metadata/00002-b.metadata.json"}], `) // Two writers' clocks differ.
	l.wantFiles()
}

func TestOtherNamesBesideALogAreNoPartOfIt(t *testing.T) {
	delta := newLog(t)
	delta.appendDelta(1)
	delta.save("metadata", "{}")
	delta.wantFiles("data/1-0")

	iceberg := newLog(t)
	iceberg.appendIceberg(1)
	iceberg.save("metadata/12345678-9abc-4def-8123-456789abcdef.metadata.json", "")
	iceberg.wantFiles("data/1-0")
}

func TestAManifestListWithFewerFilesThanItsSnapshotIsRefused(t *testing.T) {
	for summary, isWhole := range map[string]bool{`"total-data-files": "2"`: true, `"total-data-files": "3"`: false, `"total-delete-files": "1"`: false} {
		l := newLog(t)
		l.appendIceberg(2)
		l.edit("metadata/v1.metadata.json", `"manifest-list"`, `"summary": {`+summary+`}, "manifest-list"`)
		if isWhole {
			l.wantFiles("data/1-0", "data/1-1")
		} else {
			l.wantRefused("cut short")
		}
	}
}

func TestADamagedManifestIsAnErrorAndNoPanic(t *testing.T) {
	l := newLog(t)
	l.appendIceberg(1)
	l.edit("metadata/1.avro", `"name":"partition"`, `"name":"qartition"`)
	l.wantRefused("it is damaged")
}

func TestAManifestMayHaveAnyLettersInItsNamesAndTwoFixedTypesOfOneName(t *testing.T) {
	const fixed = `["null", {"type": "fixed", "name": "fixed_1", "size": 1}]`
	header := map[string][]byte{"avro.schema": []byte(`{"type": "record", "name": "r", "fields": [
		{"name": "région", "type": ` + fixed + `}, {"name": "国家", "type": ` + fixed + `}, {"name": "third", "type": "fixed_1"}]}`)}
	manifest := append(testkit.Must(avroHeader.AppendEncode([]byte(avroMagic), header)), make([]byte, 16)...)
	reader, err := ocf.NewReader(bytes.NewReader(testkit.Must(withStrictNames(manifest))))
	if err != nil {
		t.Fatal(err)
	}
	if err := reader.Decode(new(any)); !errors.Is(err, io.EOF) {
		t.Errorf("got %v", err)
	}
}

func TestADeltaFileIsOneUnderAnySpelling(t *testing.T) {
	spellings := []string{"a", "HOME/a", "file:HOME/a", "file://HOME/%61"}
	for _, added := range spellings {
		for _, removed := range spellings {
			l := newLog(t)
			l.save(deltaName(0), deltaStart+strings.ReplaceAll(`{"add": {"path": "`+added+`"}}`, "HOME", l.dir))
			name := testkit.Must(l.read())
			l.save(deltaName(1), strings.ReplaceAll(`{"remove": {"path": "`+removed+`"}}`, "HOME", l.dir))
			if touched := testkit.Must(l.read()); !slices.Equal(touched, name) {
				t.Errorf("%s, removed as %s, touched %q", added, removed, touched)
			}
			l.wantFiles()
		}
	}
}

func TestACheckpointsPartMayLackAKindOfAction(t *testing.T) {
	l, b := newLog(t), newBench(t)
	const columns = `{"type": "struct", "fields": [{"name": "n", "type": "long"}]}`
	l.save(deltaName(0), "{}")
	for i, items := range []string{
		"{minReaderVersion: 1} AS protocol, {format: {provider: 'parquet'}, schemaString: " + duck.Text(columns) + "} AS metaData", `{path: 'a'} AS "add"`,
	} {
		l.save(fmt.Sprintf("_delta_log/%020d.checkpoint.%010d.%010d.parquet", 0, i+1, 2), string(testkit.Must(os.ReadFile(b.write(items)))))
	}
	l.wantFiles("a")
}

func TestAServerFindsAFileWhoseSegmentASwapRenamed(t *testing.T) {
	l := newLog(t)
	l.appendDelta(1)
	hash := testkit.Must(l.files())["data/1-0"].Hash()
	if _, err := new(Finder).Find(t.Context(), l.reader.at.URI, "data/1-0@9@12", hash); err != nil {
		t.Error(err)
	}
}

func TestAFileOfALogThatEndsEarlyIsRefused(t *testing.T) {
	opened := testkit.Must(source.Open(t.Context(), newLog(t).save("commit", "{}\n")))
	defer opened.Bytes.Close()
	opened.Size += int64(len("{}\n")) // As from a reply that states no length.
	if text, err := readWhole(opened); !errors.Is(err, source.ErrChanged) {
		t.Errorf("got %q and %v", text, err)
	}
}
