package server

import (
	"os"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/testkit"
)

func TestALookGivesUpACopyWhoseFileHasGone(t *testing.T) {
	r := newRig(t)
	r.loadAmount()
	testkit.Check(os.Remove(r.path(1, ".parquet")))
	began := time.Now()
	r.look(t.Context())
	if _, held := r.Lookup(1); held || len(r.losses) != 1 {
		t.Errorf("it is held: %t, after %d losses were reported", held, len(r.losses))
	}
	if r.LookedAgo() > time.Since(began) {
		t.Error("the server does not vouch for its other copies")
	}
}

func TestAServerThatCannotLookAtACopyDoesNotVouch(t *testing.T) {
	r := newRig(t)
	r.loadAmount()
	path := r.path(1, ".parquet")
	testkit.Check(os.Remove(path))
	testkit.Check(os.Symlink(path, path)) // Its error says nothing of the file.
	before := r.lookedAt.Load()
	if r.look(t.Context()); r.lookedAt.Load() != before {
		t.Error("the look counts")
	}
}

func TestACopyWhoseDescriptionHasGoneOutlastsARestartAfterALook(t *testing.T) {
	r := newRig(t)
	r.loadAmount()
	testkit.Check(os.Remove(r.path(1, ".json")))
	r.look(t.Context())
	r.restart()
	r.wantAmount()
}

func BenchmarkLookAt2000Copies(b *testing.B) {
	e := &engine{dir: b.TempDir()}
	for id := range uint64(2000) {
		r := &replica{pieces: []piece{pieceAt(e.path(id, ".parquet"), "")}}
		r.ID = id
		for _, extension := range []string{".json", ".parquet"} {
			testkit.Check(os.WriteFile(e.path(id, extension), nil, 0o600))
		}
		r.pieces[0].checked.Store(new(testkit.Must(stampOf(r.pieces[0].path))))
		e.held.Store(id, r)
	}
	for b.Loop() {
		e.look(b.Context())
	}
}
