package mirror

// What a watcher publishes, and on whose word.

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"

	"github.com/tidemark/tidemark/internal/sql/source"
	"github.com/tidemark/tidemark/internal/synced"
	"github.com/tidemark/tidemark/internal/testkit"
)

func part(i int) string { return fmt.Sprintf("part-%d.parquet", i) }

func (r *raced) save(name, text string) {
	testkit.Check(os.WriteFile(r.URI(name), []byte(text), 0o600))
}

func (r *raced) list(names ...string) {
	files := []listedFile{}
	for _, name := range names {
		files = append(files, listedFile{Path: name, Bytes: new(testkit.Must(os.Stat(r.URI(name))).Size())})
	}
	r.save(manifestName, string(testkit.Must(json.Marshal(map[string]any{"files": files}))))
}

func (r *raced) date(name string, ago time.Duration) {
	testkit.Check(os.Chtimes(r.URI(name), time.Time{}, time.Now().Add(-ago)))
}

func (p *pass) rows() (n int64) {
	for _, line := range p.segments {
		n += line.Rows
	}
	return n
}

// wantTrouble checks that an attempt publishes nothing, and would mark its table so.
func (p *pass) wantTrouble(t *testing.T, state synced.State, saying string) {
	t.Helper()
	before := p.rows()
	_, err := p.try(t.Context())
	if got, _ := errors.AsType[troubleError](err); got.State != state || !strings.Contains(got.Why, saying) || p.rows() != before {
		t.Errorf("got %d rows and %+v (%v), want %s with %q", p.rows(), got, err, state, saying)
	}
}

// newWatcher has published two parts of 10 rows.
func newWatcher(t *testing.T, appendOnly ...string) (*pass, *raced) {
	p, folder := newPass(t)
	folder.write(part(0), 10)
	folder.write(part(1), 10)
	p.want(t, 20)
	p.occasion, p.cfg.AppendOnly = watching, appendOnly
	return p, folder
}

func TestAMergeThatPausesBeforeItDeletesIsNotTakenForAnAppend(t *testing.T) {
	t.Run("a plain folder", func(t *testing.T) {
		p, folder := newWatcher(t)
		folder.write("merged.parquet", 20)
		p.wantTrouble(t, synced.Behind, "merged.parquet")
		folder.remove(part(0))
		p.wantTrouble(t, synced.Behind, "merged.parquet")
		folder.remove(part(1))
		p.occasion = explicit
		p.want(t, 20)
	})
	t.Run("a manifest", func(t *testing.T) {
		p, folder := newWatcher(t)
		folder.list(part(0), part(1))
		p.want(t, 20)
		folder.write("merged.parquet", 21)
		p.want(t, 20)
		folder.list("merged.parquet")
		p.want(t, 21)
	})
}

func TestAPlainFolderIsBehindOnlyWhileItDiffers(t *testing.T) {
	p, folder := newWatcher(t)
	folder.save("README", "Not data")
	folder.write("_staged/a.parquet", 1)
	folder.write(part(0), 10)
	testkit.Must(p.try(t.Context()))
	folder.remove(part(0))
	p.wantTrouble(t, synced.Behind, "has gone")
	folder.write(part(0), 11)
	p.wantTrouble(t, synced.Behind, "has changed")
	folder.save(part(0), "PAR1")
	p.wantTrouble(t, synced.Behind, "cannot be read")
	folder.write(part(0), 10)
	testkit.Must(p.try(t.Context()))
}

func TestAFolderThatKeepsLosingItsOldestFileIsFollowed(t *testing.T) {
	p, folder := newWatcher(t)
	for i := 2; i < 10; i++ {
		folder.write(part(i), 10*i)
		folder.list(part(i-1), part(i))
		folder.remove(part(i - 2))
		p.want(t, int64(10*(2*i-1)))
	}
}

func TestAFolderThatKeepsLosingFilesIsFollowedThoughNoRangeMovesOn(t *testing.T) {
	p, folder := newWatcher(t)
	folder.write(part(2), 5)
	for _, step := range []struct {
		files []string
		rows  int64
	}{{[]string{part(1), part(2)}, 15}, {[]string{part(2)}, 5}, {nil, 0}} {
		folder.list(step.files...)
		if p.want(t, step.rows); p.rows() != step.rows {
			t.Errorf("the table has %d rows", p.rows())
		}
	}
}

func TestABusyFolderIsFollowedBetweenTheRunsOfItsCompactor(t *testing.T) {
	p, folder := newWatcher(t)
	// Files also come during each walk, as they do when a folder never rests.
	folder.after = func(walk int, seen []source.Entry) []source.Entry {
		folder.write(fmt.Sprint("uncommitted-", walk, ".parquet"), 1000)
		return seen
	}
	current := []string{part(0), part(1)}
	for i := 2; i < 12; i++ {
		folder.write(part(i), 10)
		if current = append(current, part(i)); i%3 == 0 {
			merged := "merged-" + part(i)
			folder.write(merged, 10*(i+1))
			for _, name := range current {
				folder.remove(name)
			}
			p.wantHeld(t, "is not there")
			current = []string{merged}
		}
		folder.list(current...)
		p.want(t, int64(10*(i+1)))
	}
}

func TestAJobThatOverwritesListedFilesIsPublishedOnlyWithItsManifest(t *testing.T) {
	p, folder := newWatcher(t)
	folder.list(part(0), part(1))
	p.want(t, 20)
	folder.write(part(0), 11)
	p.wantHeld(t, "bytes, and it has")

	t.Log("It has the listed size, and an earlier time.")
	testkit.Check(parquet.WriteFile(folder.URI(part(0)), slices.Repeat([]struct{ M int }{{0}}, 10)))
	folder.date(part(0), time.Hour)
	p.wantHeld(t, "was written after")

	t.Log("The manifest is new to sync, but older than the file.")
	folder.date(manifestName, 2*time.Hour)
	p.wantHeld(t, "was written after")
	folder.list(part(0), part(1))
	p.want(t, 20)
}

func TestAManifestsFileThatAWalkHadPassedIsFound(t *testing.T) {
	p, folder := newWatcher(t)
	folder.list(part(1))
	missed := folder.walks + 1
	folder.after = func(walk int, seen []source.Entry) []source.Entry {
		if walk == missed {
			return seen[:1]
		}
		return seen
	}
	if rows, err := p.try(t.Context()); rows != 10 || err != nil {
		t.Errorf("got %d rows and %v", rows, err)
	}
}

func TestAFolderThatLosesItsManifestWaitsForItOrForARun(t *testing.T) {
	p, folder := newWatcher(t, AllTables)
	folder.list(part(0))
	p.want(t, 10)
	folder.remove(manifestName)
	for _, p.occasion = range []occasion{watching, starting} {
		p.wantHeld(t, "is gone")
	}
	p.occasion = explicit
	p.want(t, 20)
}

func TestAMistakenManifestIsRefusedWithItsCause(t *testing.T) {
	p, folder := newWatcher(t)
	folder.save("notes", "text")
	folder.link("link.parquet", part(0))
	own := fmt.Sprintf(`{"path":%q,"bytes":%d}`, part(0), testkit.Must(os.Stat(folder.URI(part(0)))).Size())
	files := func(each ...string) string { return `{"files":[` + strings.Join(each, ",") + `]}` }
	for text, saying := range map[string]string{
		``: "must be like", `{}`: "must be like", `{"files":null}`: "must be like", `{"files":[` + own: "must be like", files(`"a"`): "must be like",
		`{"files":[],"deletes":[]}`:                                  "deletes",
		files(`{"path":"a"}`):                                        "lacks a path or bytes",
		files(own, own):                                              "twice",
		files(`{"path":"../u/a.parquet","bytes":1}`):                 "not a path below",
		files(`{"path":"s3://b/a.parquet","bytes":1}`):               "not a path below",
		files(`{"path":"_a.parquet","bytes":1}`):                     "never data",
		files(`{"path":"notes","bytes":4}`):                          "is not Parquet",
		files(own, strings.Replace(own, part(0), "link.parquet", 1)): "and its link",
	} {
		folder.save(manifestName, text)
		p.wantHeld(t, saying)
	}
	folder.save(manifestName, "\ufeff"+files(strings.Replace(own, "part", "./part", 1))+"\r\n")
	p.want(t, 10)
}

func TestAnAppendOnlyTableIsBrokenByAFileThatGoesOrChanges(t *testing.T) {
	for name, step := range map[string]func(*raced){
		"deleted":     func(r *raced) { r.remove(part(0)) },
		"renamed":     func(r *raced) { r.move(part(0), "other.parquet") },
		"overwritten": func(r *raced) { r.write(part(0), 11) },
		"emptied":     func(r *raced) { r.save(part(0), "") },
		"cut short":   func(r *raced) { r.save(part(0), "PAR1") },
	} {
		t.Run(name, func(t *testing.T) {
			p, folder := newWatcher(t, "t")
			folder.write(part(2), 10)
			folder.write(part(1), 10) // The same bytes are no change.
			p.want(t, 30)
			step(folder)
			p.wantTrouble(t, synced.Broken, part(0))
		})
	}
}

func TestOnlyARunEndsABrokenPromise(t *testing.T) {
	p, _ := newWatcher(t, "t")
	p.settings[synced.SettingMark] = synced.Mark{Trouble: synced.Trouble{State: synced.Broken, Since: 1, Why: "earlier"}}.String()
	for _, p.occasion = range []occasion{watching, starting} {
		p.wantTrouble(t, synced.Broken, "earlier")
	}
	p.occasion = explicit
	if failed := p.nextMark(synced.Trouble{State: synced.Stuck}, ""); failed != p.mark {
		t.Errorf("a run that fails leaves %v", failed)
	}
	if p.want(t, 20); p.nextMark(p.left, "").State != "" {
		t.Error("a run that succeeds leaves trouble")
	}
}

func TestAFileThatIsStillBeingWrittenHoldsUpNoOtherAppend(t *testing.T) {
	p, folder := newWatcher(t, "t")
	folder.save("open.parquet", "PAR1")
	folder.write(part(2), 10)
	if p.want(t, 30); p.left.State != "" {
		t.Errorf("at first it is %v", p.left)
	}
	p.unreadable["open.parquet"] = time.Now().Add(-writingGrace)
	if p.want(t, 30); p.left.State != synced.Behind || !strings.Contains(p.left.Why, "open.parquet") {
		t.Errorf("later it is %v", p.left)
	}
	folder.write("open.parquet", 10)
	if p.want(t, 40); p.left.State != "" {
		t.Errorf("at last it is %v", p.left)
	}
}

func TestARunIsRefusedWhileFilesKeepComingUnlessTheyOnlyCome(t *testing.T) {
	p, folder := newWatcher(t)
	p.occasion = explicit
	folder.remove(part(0))
	folder.after = func(walk int, seen []source.Entry) []source.Entry {
		folder.write(part(100+walk), 0)
		return seen
	}
	p.wantHeld(t, "kept changing")
	p.cfg.AppendOnly = Tables{"t"}
	p.want(t, 10)
}

func TestAnyCauseFitsInASetting(t *testing.T) {
	p, _ := newWatcher(t)
	for _, piece := range []string{"é", "<", "\ufffd", "\xff", "\n"} {
		mark := p.nextMark(synced.Trouble{State: synced.Stuck, Why: strings.Repeat(piece, 2001)}, "").String()
		if len(mark) > 1024 || strings.ContainsRune(mark, '\ufffd') {
			t.Errorf("%q: got %s", piece, mark)
		}
	}
}

// While no pass looks, one job overwrites both files and writes its manifest. The next has so far put one of them back.
func TestANewManifestIsNotPublishedWithAFileThatALaterJobPutBack(t *testing.T) {
	p, folder := newWatcher(t)
	folder.list(part(0), part(1))
	p.want(t, 20)
	for _, name := range []string{part(0), part(1)} {
		testkit.Check(parquet.WriteFile(folder.URI(name), make([]struct{ M int }, 10)))
		folder.date(name, 2*time.Hour)
	}
	folder.list(part(0), part(1))
	folder.date(manifestName, time.Hour)
	folder.write(part(0), 10)
	p.wantHeld(t, "was written after")
}

// S3's dates are whole seconds, so the next job may have begun in the manifest's.
func TestAnOverwriteOfTheSameSizeInTheManifestsSecondWaitsForALaterOne(t *testing.T) {
	p, folder := newWatcher(t)
	listAt := func(second int64) {
		folder.list(part(0), part(1))
		for _, name := range []string{part(0), part(1)} {
			testkit.Check(os.Chtimes(folder.URI(name), time.Time{}, time.Unix(5, 0)))
		}
		testkit.Check(os.Chtimes(folder.URI(manifestName), time.Time{}, time.Unix(second, 0)))
	}
	testkit.Check(parquet.WriteFile(folder.URI(part(0)), make([]struct{ M int }, 10)))
	listAt(5)
	p.wantHeld(t, "same second")
	listAt(6)
	p.want(t, 20)

	t.Log("A size that has changed tells one job's file from another's.")
	folder.write(part(0), 1000)
	listAt(5)
	p.want(t, 1010)
}
