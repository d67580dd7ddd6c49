package lake

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/testkit"
)

// files reads the log, and returns the first refusal of it or of one of its files.
func (l *logOnly) files() (map[string]*File, error) {
	if _, err := l.read(); err != nil {
		return nil, err
	}
	files := map[string]*File{}
	for name := range l.reader.Names() {
		file, err := l.reader.File(name)
		if err != nil {
			return nil, err
		}
		files[name] = file
	}
	return files, nil
}

func (l *logOnly) edit(name, old, replacement string) {
	l.save(name, strings.Replace(string(testkit.Must(os.ReadFile(l.dir+"/"+name))), old, replacement, 1))
}

func isRefusal(err error) bool {
	return errors.As(err, new(OutsideError)) || errors.As(err, new(UnsupportedError))
}

func TestADeltaLogReachesOnlyItsOwnFolderAndThoseThatAreAllowed(t *testing.T) {
	const vector = `"a", "deletionVector": {"storageType": `
	for path, reached := range map[string]bool{
		`"a"`: true, `"HOME/a"`: true, `"file://HOME/a"`: true, `"/allowed/a"`: true, `"a..b"`: true,
		`"/other/a"`: false, `"HOME2/a"`: false, `"/allowed2/a"`: false, `"s3://lake/a"`: false, `"s3:/a"`: false,
		`"../other/a"`: false, `"%2E%2E/other/a"`: false, `"x/..%5C..%5Ca"`: false, `"HOME/../a"`: false, `"/allowed/../a"`: false,
		vector + `"p", "pathOrInlineDv": "/other/v"}`:                     false,
		vector + `"u", "pathOrInlineDv": "../other00000000000000000000"}`: false,
	} {
		l := newLog(t)
		l.reader.Allowed = []string{"/allowed/"}
		l.save(deltaName(0), deltaStart+`{"add": {"path": `+strings.ReplaceAll(path, "HOME", l.dir)+`}}`)
		if _, err := l.files(); reached && err != nil || !reached && !isRefusal(err) {
			t.Errorf("%s: got %v", path, err)
		}
	}
}

func TestALogInABucketNeverReachesADisk(t *testing.T) {
	within := reach{Commit{URI: "s3://lake/t/" + deltaName(0)}.home(), anywhere}
	if err := within.check("s3://other/a"); err != nil {
		t.Error(err)
	}
	if err := within.check("/a"); !isRefusal(err) {
		t.Errorf("got %v", err)
	}
}

// twoIcebergTables returns a table, and a copy of its log whose paths lead to the copy's own folder until leadAway is called.
func twoIcebergTables(t *testing.T) (copied *logOnly, leadAway func()) {
	other, copied := newLog(t), newLog(t)
	other.appendIceberg(1)
	testkit.Check(os.CopyFS(copied.dir, os.DirFS(other.dir)))
	return copied, func() {
		copied.save("metadata/v2.metadata.json", string(testkit.Must(os.ReadFile(other.dir+"/metadata/v1.metadata.json"))))
		copied.edit("metadata/v2.metadata.json", "{", `{"properties": {"write.metadata.path": "/any"}, `)
	}
}

func TestAnIcebergLogCannotClaimAnotherTablesLocation(t *testing.T) {
	l, leadAway := twoIcebergTables(t)
	own := testkit.Must(l.files())["data/1-0"]
	commit := l.reader.at.URI
	leadAway()
	if _, err := l.files(); !isRefusal(err) {
		t.Errorf("sync got %v", err)
	}
	if found := testkit.Must(new(Finder).Find(t.Context(), commit, "data/1-0", own.Hash())); found.URI != l.dir+"/data/1-0" {
		t.Errorf("a server would read %s", found.URI)
	}
}

func TestAFileThatIsAddedAgainHasAnotherHash(t *testing.T) {
	hash := func(l *logOnly) string { return testkit.Must(l.files())["data/1-0"].Hash() }
	iceberg := newLog(t)
	iceberg.appendIceberg(1)
	first := hash(iceberg)
	iceberg.manifests = nil
	iceberg.appendPaths(2, iceberg.dir+"/data/1-0")
	if hash(iceberg) == first {
		t.Error("in Iceberg it has the same")
	}

	delta := newLog(t)
	delta.appendDelta(1)
	first = hash(delta)
	for version, added := range []struct {
		at   int
		same bool // It only lacks its statistics, as in a checkpoint.
	}{{0, true}, {1, false}} {
		delta.save(deltaName(version+1), fmt.Sprintf(`{"add": {"path": "data/1-0", "size": 1, "modificationTime": %d}}`, added.at))
		if same := hash(delta) == first; same != added.same {
			t.Errorf("in Delta, with the time %d, it has the same: %v", added.at, same)
		}
	}
}
