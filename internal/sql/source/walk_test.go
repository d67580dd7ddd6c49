package source

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/testkit"
)

// meddler does something each time that a walk has read the names in a folder, since a walk then asks whether to stop.
type meddler struct {
	context.Context //nolint:containedctx // It is one.
	read            int
	after           func(folders int)
}

func (m *meddler) Err() error {
	m.read++
	m.after(m.read)
	return nil
}

func (d directory) touch(name string) {
	testkit.Check(os.MkdirAll(filepath.Dir(d.URI(name)), 0o750))
	testkit.Check(os.WriteFile(d.URI(name), nil, 0o600))
}

func (d directory) point(link, target string) {
	testkit.Check(os.RemoveAll(d.URI(link)))
	testkit.Check(os.Symlink(target, d.URI(link)))
}

func TestALinkToWhatCameDuringAWalkIsStillASecondName(t *testing.T) {
	d := directory(t.TempDir())
	d.touch("dt=1/a")
	d.touch(".cache/a")
	want := map[string]string{"file": "dt=1/b", "in-new-folder": "_dt=2/b", "folder": "_dt=2", "own": ""}
	for link := range want {
		d.point(link, "dt=1/a")
	}
	d.point("folder", "dt=1")
	d.point("own", ".cache/a")
	entries := testkit.Must(d.Walk(&meddler{Context: t.Context(), after: func(folders int) {
		if folders != 2 {
			return
		}
		d.touch("dt=1/b")
		d.touch("_dt=2/b")
		for _, link := range []string{"file", "in-new-folder", "folder"} {
			d.point(link, want[link])
		}
	}}))
	for _, e := range entries {
		if e.SameAs != want[e.Name] {
			t.Errorf("%s is the same as %q", e.Name, e.SameAs)
		}
	}
}

func TestAFileMayGoDuringAWalkButItsFolderMayNot(t *testing.T) {
	for moved, fails := range map[string]bool{"a.tmp": false, "": true} {
		d := directory(t.TempDir() + "/t")
		d.touch("a.tmp")
		d.touch("b")
		entries, err := d.Walk(&meddler{Context: t.Context(), after: func(int) { testkit.Check(os.Rename(d.URI(moved), d.URI("../away"))) }})
		if (err != nil) != fails || !fails && len(entries) != 1 {
			t.Errorf("when %q moves: got %v and %v", moved, entries, err)
		}
	}
}

func TestAnObjectIsReadWhateverItsUploaderPutInExpires(t *testing.T) {
	folder := mockBucket(t, func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Last-Modified", time.Now().Format(http.TimeFormat))
		w.Header().Set("Expires", "0")
		fmt.Fprint(w, "a")
	})
	file, err := Open(t.Context(), folder.URI("a"))
	if err != nil {
		t.Fatal(err)
	}
	testkit.Check(file.Bytes.Close())
}
