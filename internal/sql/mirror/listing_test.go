package mirror

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/source"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestAFileThatMovesAheadOfAWalkIsNotPublishedTwice(t *testing.T) {
	p, folder := newPass(t)
	folder.write("a.parquet", 1)
	folder.write("z.parquet", 1)
	// The first walk finds it under both names. Both can still be opened, as they seem to be while they are remembered.
	folder.after = func(walk int, seen []source.Entry) []source.Entry { return seen[walk-1:] }
	if _, err := p.run(t.Context()); !errors.Is(err, errChanging) {
		t.Errorf("got %v", err)
	}
}

func TestAFileThatMovesBehindAWalkIsNotDropped(t *testing.T) {
	p, folder := newPass(t)
	folder.write("z.parquet", 1)
	p.want(t, 1)
	folder.move("z.parquet", "a.parquet")
	missed := folder.walks + 1
	folder.after = func(walk int, seen []source.Entry) []source.Entry {
		if walk == missed {
			return nil
		}
		return seen
	}
	p.want(t, 1)
}

func TestAFolderThatIsSwappedDuringAWalkIsNotPublishedHalfOld(t *testing.T) {
	p, folder := newPass(t)
	folder.write("a.parquet", 1)
	folder.write("z.parquet", 1)
	folder.after = func(_ int, seen []source.Entry) []source.Entry {
		seen[0].Fresh = false // So it is remembered.
		return seen
	}
	_, _, err := p.prepare(t.Context())
	testkit.Check(err)
	folder.write("a.parquet", 2)
	folder.write("z.parquet", 2)
	// The swap comes in the second walk, between the two names.
	folder.after = func(walk int, seen []source.Entry) []source.Entry {
		if walk == 2 {
			seen[0] = p.files["a.parquet"].Entry
		}
		return seen
	}
	if _, err := p.run(t.Context()); !errors.Is(err, errChanging) {
		t.Errorf("got %v", err)
	}
}

func TestAFolderThatIsSwappedInIsPublishedWithAllItsFiles(t *testing.T) {
	for _, beforeStat := range []bool{false, true} {
		for _, swapped := range []string{"", "dt=1"} {
			p, folder := newPass(t)
			folder.write(swapped+"/0.parquet", 10)
			folder.write("../_new/0.parquet", 5)
			folder.write("../_new/1.parquet", 5)
			folder.after = func(walk int, seen []source.Entry) []source.Entry {
				if walk > 1 {
					return seen
				}
				folder.move(swapped, "../_old")
				folder.move("../_new", swapped)
				if last := len(seen) - 1; beforeStat { // The name came from the old folder, and its stamp from the new.
					seen[last] = testkit.Must(folder.Folder.Walk(t.Context()))[last]
				}
				return seen
			}
			p.want(t, 10)
		}
	}
}

func TestBytesAreNotRememberedUnderTheStampOfOthers(t *testing.T) {
	p, folder := newPass(t)
	folder.write("d/a.parquet", 3)
	folder.write("_other/a.parquet", 1)
	folder.after = func(walk int, seen []source.Entry) []source.Entry {
		if seen[len(seen)-1].Fresh = false; walk == 1 {
			folder.move("d", "_own")
			folder.move("_other", "d")
		}
		return seen
	}
	if _, _, err := p.prepare(t.Context()); !errors.Is(err, errChanging) {
		t.Errorf("got %v", err)
	}
	folder.move("d", "_other")
	folder.move("_own", "d")
	p.want(t, 3)
}

func TestASecondNameAddsNoRows(t *testing.T) {
	p, folder := newPass(t)
	folder.write("dt=1/a.parquet", 1)
	folder.write("blob.bin", 10)
	folder.write("../outside/a.parquet", 100)
	for name, target := range map[string]string{
		"current": "dt=1", "current.parquet": "dt=1/a.parquet", "self": "", "b.parquet": "blob.bin", "dt=2": "../outside", "latest": "dt=2",
	} {
		folder.link(name, target)
	}
	p.want(t, 111)
	folder.link("dt=3", "dt=1")
	p.wantHeld(t, "lead to the same rows")
	folder.remove("dt=3")
	folder.link("up", "..")
	p.wantHeld(t, "one above it")
}

// DVC and git-annex keep each file as a link to a cache, where equal files are one.
func TestLinksToOneFileOutsideATableAreFilesOfTheirOwn(t *testing.T) {
	p, folder := newPass(t)
	folder.write("../cache/blob", 10)
	folder.write("dt=1/own.parquet", 1)
	folder.write("../outside/own.parquet", 1)
	folder.link("dt=2", "../outside")
	for name, target := range map[string]string{
		"dt=1/a.parquet": "../../cache/blob", "dt=1/b.parquet": folder.URI("../cache/blob"), "dt=2/a.parquet": "../cache/blob",
		// These are second names.
		"a.parquet": "b.parquet", "b.parquet": "dt=2/a.parquet", "c.parquet": "dt=2/../outside/own.parquet",
	} {
		testkit.Check(os.Symlink(target, folder.URI(name)))
	}
	p.want(t, 32)
}

func TestAFolderThatBeginsWithAnUnderscoreIsAColumnOnlyIfEveryFileHasIt(t *testing.T) {
	p, folder := newPass(t)
	folder.write("_year=2020/a.parquet", 1)
	folder.write("_year=2021/m=1/a.parquet", 10)
	for _, hidden := range []string{"_year=2021/_old/a.parquet", "_new/_year=2020/a.parquet", "._year=2020/a.parquet", "_year=2020/_a=1.parquet"} {
		folder.write(hidden, 100)
	}
	if p.want(t, 11); !slices.ContainsFunc(p.columns, func(c duck.Column) bool { return c.Name == "_year" }) {
		t.Errorf("the columns are %v", p.columns)
	}
	for _, doubtful := range []string{"year=2020", "_old_year=2020", "_year=2021/_m=1"} {
		folder.write(doubtful+"/a.parquet", 1)
		p.wantHeld(t, "begin its name with a dot")
		folder.remove(doubtful)
	}
	folder.write("_year=2020/_temporary/0/a.parquet", 1)
	folder.remove("_year=2020/a.parquet")
	p.wantHeld(t, "_temporary")
}

func TestFoldersDoNotShowThatAVolumeIsThere(t *testing.T) {
	p, folder := newPass(t)
	folder.write("a.parquet", 1)
	folder.write("../volume/2023/b.parquet", 1)
	folder.link("old", "../volume")
	p.want(t, 2)
	for _, away := range []string{"../volume", ""} {
		folder.move(away, "../away")
		for _, empty := range []string{"/2023", "/lost+found"} {
			testkit.Check(os.MkdirAll(folder.URI(away+empty), 0o750))
		}
		p.wantHeld(t, "may not be mounted")
		folder.remove(away)
		folder.move("../away", away)
	}
}

func TestAFolderHasMovedOnlyIfItHasOneOfTheTablesFiles(t *testing.T) {
	p, folder := newPass(t)
	folder.write("a.parquet", 1)
	p.want(t, 1)
	p.settings[settingSource] = "s3://lake/events"
	folder.write("a.parquet", 2)
	p.wantHeld(t, settingSource)
	folder.write("a.parquet", 1)
	p.want(t, 1)
}

func TestTooManyNewFilesAreRefusedBeforeAnyIsOpened(t *testing.T) {
	p, folder := newPass(t)
	folder.after = func(_ int, seen []source.Entry) []source.Entry {
		for i := range 40_000 {
			seen = append(seen, source.Entry{Name: fmt.Sprint(i, strings.Repeat("x", 900), ".parquet")})
		}
		return seen
	}
	if _, err := p.run(t.Context()); err == nil || !strings.Contains(err.Error(), "64 MiB") {
		t.Errorf("got %.200v", err)
	}
}

func TestTheFoldersOfATableWithALogAreNotTables(t *testing.T) {
	for _, marker := range []string{"_delta_log/0.json", ".hoodie/hoodie.properties", "_spark_metadata/0", "metadata/v1.metadata.json", "metadata/v1.metadata.json.gz", "metadata/a.parquet"} {
		_, folder := newPass(t)
		folder.write("data/old.parquet", 1)
		folder.write(marker, 1)
		for _, cfg := range []Config{{Data: folder.Folder}, {Data: folder.Folder, Table: "t"}, {Data: folder.Sub("data"), Table: "t"}} {
			err := cfg.Check(t.Context())
			isRead := strings.HasPrefix(marker, "metadata/v1") && cfg.Table != "" && cfg.Data == folder.Folder // It is a whole Iceberg table.
			if refused := err != nil && strings.Contains(err.Error(), "Iceberg"); refused == (isRead || strings.HasSuffix(marker, ".parquet")) {
				t.Errorf("%s, with %s: got %v", cfg.Data.URI(""), marker, err)
			}
		}
	}
}
