package lake

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/apache/iceberg-go"

	"github.com/tidemark/tidemark/internal/sql/source"
	"github.com/tidemark/tidemark/internal/testkit"
)

// logOnly is a table whose data files are never written.
type logOnly struct {
	tb        testing.TB
	dir       string
	commits   int
	manifests []iceberg.ManifestFile
	reader    Reader
}

func newLog(tb testing.TB) *logOnly { return &logOnly{tb: tb, dir: tb.TempDir()} }

func (l *logOnly) save(name, text string) string {
	path := filepath.Join(l.dir, name)
	testkit.Check(os.MkdirAll(filepath.Dir(path), 0o750))
	testkit.Check(os.WriteFile(path, []byte(text), 0o600))
	return path
}

func (l *logOnly) metadata(version int, kind, more string) string {
	return fmt.Sprintf(`{"format-version": %d, "table-uuid": "one", "location": %q, "partition-specs": [{"spec-id": 0}],
		"schemas": [{"type": "struct", "fields": [{"id": 1, "name": "n", "required": false, "type": %s}]}] %s}`, version, l.dir, kind, more)
}

func (l *logOnly) appendIceberg(files int)  { l.appendInFormat(2, files) }
func (l *logOnly) appendIceberg3(files int) { l.appendInFormat(3, files) }

func (l *logOnly) appendInFormat(format, files int) {
	paths := make([]string, files)
	for i := range paths {
		paths[i] = fmt.Sprintf("%s/data/%d-%d", l.dir, l.commits+1, i)
	}
	l.appendPaths(format, paths...)
}

func (l *logOnly) appendPaths(format int, paths ...string) {
	l.commits++
	id, spec := int64(l.commits), *iceberg.UnpartitionedSpec
	entries := make([]iceberg.ManifestEntry, len(paths))
	for i, path := range paths {
		file := testkit.Must(iceberg.NewDataFileBuilder(spec, iceberg.EntryContentData, path, iceberg.ParquetFile, nil, nil, nil, 1, 1)).Build()
		entries[i] = iceberg.NewManifestEntry(iceberg.EntryStatusADDED, &id, nil, nil, file)
	}
	var manifest, list bytes.Buffer
	name, columns := fmt.Sprintf("metadata/%d.avro", id), iceberg.NewSchema(0, iceberg.NestedField{ID: 1, Name: "n", Type: iceberg.PrimitiveTypes.Int64})
	l.manifests = append(l.manifests, testkit.Must(iceberg.WriteManifest(l.dir+"/"+name, &manifest, format, spec, columns, id, entries)))
	l.save(name, manifest.String())
	testkit.Check(iceberg.WriteManifestList(format, &list, id, nil, &id, 0, l.manifests))
	l.manifests = testkit.Must(iceberg.ReadManifestList(bytes.NewReader(list.Bytes())))
	snapshot := fmt.Sprintf(`, "current-snapshot-id": %d, "snapshots": [{"snapshot-id": %[1]d, "manifest-list": %q}]`, id, l.save(fmt.Sprintf("metadata/snap-%d.avro", id), list.String()))
	l.save(fmt.Sprintf("metadata/v%d.metadata.json", id), l.metadata(format, `"long"`, snapshot))
}

const deltaStart = `{"protocol": {"minReaderVersion": 1}} {"metaData": {"id": "one", "format": {"provider": "parquet"},
	"schemaString": "{\"type\": \"struct\", \"fields\": [{\"name\": \"n\", \"type\": \"long\"}]}"}}`

func deltaName(version int) string { return fmt.Sprintf("_delta_log/%020d.json", version) }

func (l *logOnly) appendDelta(files int) {
	var text strings.Builder
	if l.commits == 0 {
		text.WriteString(deltaStart)
	}
	for i := range files {
		fmt.Fprintf(&text, `{"add": {"path": "data/%d-%d", "size": 1, "stats": "{\"numRecords\": 1}"}}`+"\n", l.commits+1, i)
	}
	l.save(deltaName(l.commits), text.String())
	l.commits++
}

var appenders = map[string]func(*logOnly, int){"Iceberg": (*logOnly).appendIceberg, "Iceberg3": (*logOnly).appendIceberg3, "Delta": (*logOnly).appendDelta}

func (l *logOnly) read() (touched []string, _ error) {
	c, err := Head(l.tb.Context(), testkit.Must(source.At(l.dir)))
	if err != nil {
		return nil, err
	}
	err = l.reader.Read(l.tb.Context(), c, func(name string) { touched = append(touched, name) })
	return touched, err
}

func TestACommitTouchesOnlyItsOwnFiles(t *testing.T) {
	for format, add := range appenders {
		l := newLog(t)
		add(l, 1000)
		testkit.Must(l.read())
		add(l, 1)
		if touched := testkit.Must(l.read()); !slices.Equal(touched, []string{"data/2-0"}) {
			t.Errorf("%s: %d files were touched", format, len(touched))
		}
		if files := len(slices.Collect(l.reader.Names())); files != 1001 {
			t.Errorf("%s: it has %d files", format, files)
		}
	}
}

func BenchmarkACommitOfOneFile(b *testing.B) {
	for format, add := range appenders {
		for _, files := range []int{1000, 100_000} {
			b.Run(fmt.Sprint(format, "/", files), func(b *testing.B) {
				l := newLog(b)
				add(l, files)
				testkit.Must(l.read())
				for b.Loop() {
					b.StopTimer()
					add(l, 1)
					b.StartTimer()
					testkit.Must(l.read())
				}
			})
		}
	}
}

func TestAServerFindsAFileThoughTheTableHasMovedOn(t *testing.T) {
	for format, add := range appenders {
		l := newLog(t)
		add(l, 1)
		testkit.Must(l.read())
		commit, hash := l.reader.at.URI, testkit.Must(l.reader.File("data/1-0")).Hash()
		if format == "Delta" {
			l.save(deltaName(1), `{"remove": {"path": "data/1-0"}}`)
		} else {
			add(l, 1)
			testkit.Check(os.Rename(commit, commit+".expired"))
			testkit.Must(new(Finder).Find(t.Context(), commit, "data/1-0", hash))
			testkit.Check(os.Rename(commit+".expired", commit))
			l.manifests = nil
			add(l, 1)
		}
		testkit.Must(new(Finder).Find(t.Context(), commit, "data/1-0", hash))
		if _, err := new(Finder).Find(t.Context(), commit, "data/1-0", hash+"0"); err == nil {
			t.Errorf("%s: it found a file that has another hash", format)
		}
	}
}

// Another hash would have servers refuse the segments that are stored.
func TestHashesStayAsTheyAreStored(t *testing.T) {
	f := File{Table: "t", Path: "p", Bytes: 1, Rows: 2, Partition: map[string]Value{"n": {Text: "1"}}, Deletes: []Delete{{Kind: byValue, Path: "d", Equal: []int{1}}}}
	f.Columns = testkit.Must(newColumns(Columns{ByID: true, Fields: []Field{{ID: 1, Name: "n", Type: "BIGINT"}}}))
	if got := f.FormerHash(); got != "lake1:90b5c99ff07a6f4cc8f9cfb3bb562ef9" {
		t.Error(got)
	}
	f.origin, f.Deletes[0].origin, f.members = origin{"./p", 3}, origin{"./d", 4}, map[int]Value{2: {Text: "5"}}
	if got := f.Hash(); got != "lake2:a2819352b4b15fa3eb89e7d86a8dac90" {
		t.Error(got)
	}
}

func TestAFeatureThatIsNotReadIsRefusedByName(t *testing.T) {
	const v1 = "metadata/v1.metadata.json"
	var none logOnly
	none.dir = "/t"
	for feature, file := range map[string][2]string{
		"format version 4": {v1, none.metadata(4, `"long"`, "")},
		"variant":          {v1, none.metadata(3, `"variant"`, "")},
		"timestamp_ns":     {v1, none.metadata(3, `"timestamp_ns"`, "")},
		"initial default":  {v1, none.metadata(3, `"long", "initial-default": 0`, "")},
		"only in case":     {v1, none.metadata(2, `"long"}, {"id": 2, "name": "N", "required": false, "type": "long"`, "")},
		"encryption":       {v1, none.metadata(3, `"long"`, `, "current-snapshot-id": 1, "snapshots": [{"snapshot-id": 1, "key-id": "k"}]`)},
		"gs://":            {v1, none.metadata(2, `"long"`, `, "current-snapshot-id": 1, "snapshots": [{"snapshot-id": 1, "manifest-list": "gs://b/l"}]`)},
		"reader version 4": {deltaName(0), strings.Replace(deltaStart, ": 1", ": 4", 1)},
		"catalogManaged":   {deltaName(0), strings.Replace(deltaStart, ": 1", `: 3, "readerFeatures": ["catalogManaged"]`, 1)},
		"type variant":     {deltaName(0), strings.Replace(deltaStart, "long", "variant", 1)},
	} {
		l := newLog(t)
		l.save(file[0], file[1])
		if _, err := l.read(); !errors.As(err, new(UnsupportedError)) || !strings.Contains(err.Error(), feature) {
			t.Errorf("%s: got %v", feature, err)
		}
	}
}

func TestALogThatLeavesADoubtIsRefused(t *testing.T) {
	cut := func(path string) { testkit.Check(os.Truncate(path, testkit.Must(os.Stat(path)).Size()-20)) }
	for saying, spoil := range map[string]func(*logOnly){
		"have one number": func(l *logOnly) {
			l.save("metadata/00001-won.metadata.json", l.metadata(2, `"long"`, ""))
			l.save("metadata/00001-lost.metadata.json", l.metadata(2, `"long"`, ""))
		},
		"is of another table": func(l *logOnly) {
			l.save("metadata/00000-dropped.metadata.json", l.metadata(2, `"long"`, ""))
			dropped := l.save("metadata/00007-dropped.metadata.json", l.metadata(2, `"long"`, ""))
			l.save("metadata/00000-new.metadata.json", strings.Replace(l.metadata(2, `"long"`, ""), `"one"`, `"two"`, 1))
			testkit.Check(os.Chtimes(dropped, time.Time{}, time.Now().Add(time.Hour))) // As after a copy.
		},
		"and should have": func(l *logOnly) {
			l.appendIceberg(3)
			cut(l.dir + "/metadata/1.avro")
		},
		"lacks 00000000000000000001.json": func(l *logOnly) {
			l.appendDelta(1)
			l.commits++
			l.appendDelta(1)
		},
		"not whole JSON": func(l *logOnly) {
			l.appendDelta(1)
			cut(l.dir + "/" + deltaName(0))
		},
	} {
		l := newLog(t)
		spoil(l)
		if _, err := l.read(); err == nil || !strings.Contains(err.Error(), saying) {
			t.Errorf("want %q, got %v", saying, err)
		}
	}
}

func TestAWatcherSeesThatATableWasMadeAgainBelowItsHighestCommit(t *testing.T) {
	l := newLog(t)
	l.save("metadata/00007-dropped.metadata.json", l.metadata(2, `"long"`, ""))
	testkit.Must(l.read())
	l.reader.at.fresh = false // As once it is some seconds old.
	l.save("metadata/00000-new.metadata.json", strings.Replace(l.metadata(2, `"long"`, ""), `"one"`, `"two"`, 1))
	if _, err := l.read(); !errors.Is(err, errNeedsCatalog) {
		t.Errorf("got %v", err)
	}
}

func TestOnlyAWriterWithNoCatalogCommitsByMakingAFile(t *testing.T) {
	for names, want := range map[string]string{
		"00001-a.metadata.json":                                    "unproven",
		"00001-a.metadata.json version-hint.text":                  "unproven",
		"v1.metadata.json":                                         "unproven",
		"v1.metadata.json v2.metadata.json version-hint.text":      "committed",
		"v7.metadata.json 00000-a.metadata.json version-hint.text": "refused",
	} {
		l := newLog(t)
		for name := range strings.FieldsSeq(names) {
			l.save("metadata/"+name, "1")
		}
		c, err := Head(t.Context(), testkit.Must(source.At(l.dir)))
		got := "committed"
		if err != nil {
			got = "refused"
		} else if c.Unproven {
			got = "unproven"
		}
		if got != want {
			t.Errorf("%s: it is %s (%v), and should be %s", names, got, err, want)
		}
	}
}

func TestATableWithBothLogsIsDeltasOnlyIfThatSaysSo(t *testing.T) {
	l := newLog(t)
	l.appendDelta(1)
	testkit.Must(l.read())
	l.reader.at.fresh = false // As once it is some seconds old.
	l.appendIceberg(1)
	if _, err := l.read(); !errors.As(err, new(UnsupportedError)) {
		t.Errorf("after it was converted to Iceberg: got %v", err)
	}
	l.save(deltaName(1), strings.Replace(deltaStart, `"id"`, `"configuration": {"delta.universalFormat.enabledFormats": "hudi, iceberg"}, "id"`, 1))
	if _, err := l.read(); err != nil {
		t.Errorf("with UniForm: got %v", err)
	}
}
