package mirror

import (
	"os"
	"slices"
	"testing"

	"github.com/tidemark/tidemark/internal/sql/source"
	"github.com/tidemark/tidemark/internal/synced"
	"github.com/tidemark/tidemark/internal/testkit"
)

// forgetful is a folder that has no identity, like a bucket's, and whose listings lack some names.
type forgetful struct {
	*raced
	lacks []string
}

func (*forgetful) Identity() (string, error) { return "", nil }

func (f *forgetful) Sub(name string) source.Folder {
	return &raced{Folder: f.Folder.Sub(name), after: f.forget}
}

func (f *forgetful) forget(_ int, seen []source.Entry) []source.Entry {
	return slices.DeleteFunc(seen, func(e source.Entry) bool { return slices.Contains(f.lacks, e.Name) })
}

func (p *pass) listWithout(folder *raced, names ...string) {
	short := &forgetful{folder, names}
	p.folder, folder.after = short, short.forget
	p.settings[settingIdentity] = ""
}

func TestNoFileIsDroppedOnAListingsWordAlone(t *testing.T) {
	for _, occasion := range []occasion{explicit, watching} {
		p, folder := newWatcher(t, "t")
		p.occasion = occasion
		p.listWithout(folder, part(0), part(1))
		folder.remove(part(0))
		if _, err := p.try(t.Context()); p.troubleOf(err).State != synced.Stuck || p.rows() != 20 {
			t.Errorf("it has %d rows, after %v", p.rows(), err)
		}
		folder.remove(part(1))
		testkit.Check(os.Mkdir(folder.URI(part(1)), 0o750)) // So a request for it fails.
		p.listWithout(folder, part(1))
		p.wantHeld(t, "a request for that failed")
		folder.remove(part(1))
		p.occasion = explicit
		p.want(t, 0)
	}
}

func TestNoManifestIsForgottenOnAListingsWordAlone(t *testing.T) {
	p, folder := newWatcher(t)
	folder.list(part(0))
	p.want(t, 10)
	p.occasion = explicit
	p.listWithout(folder, manifestName)
	p.wantHeld(t, "which is there")
}

func TestATableGoesBackOnlyIfItsLastCommitHasGone(t *testing.T) {
	p, folder := newFollower(t)
	folder.commit(0, "a")
	last := folder.commit(1, "b")
	p.follow(t, 2)
	p.listWithout(folder, last[len("_delta_log/"):])
	p.wantHeld(t, "which is there")
	folder.remove(last)
	p.follow(t, 1)
}

func TestATableThatMovedWithoutItsLogIsNoPlainFolder(t *testing.T) {
	p, folder := newFollower(t)
	folder.write(part(0), 1)
	p.want(t, 1)
	p.settings[settingSource], p.settings[settingCommit] = "/before", "/before/_delta_log/00000000000000000000.json"
	p.wantHeld(t, "put its log back")
}
