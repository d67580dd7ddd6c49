package feed_test

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/tidemark/tidemark/feed"
	"github.com/tidemark/tidemark/internal/protocol/feedwire"
	"github.com/tidemark/tidemark/internal/protocol/logentry"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

func askFor(f *feed.Feed, path, identity, format string) *httptest.ResponseRecorder {
	request, reply := httptest.NewRequest(http.MethodGet, path, nil), httptest.NewRecorder()
	request.Header.Set(feedwire.IdentityHeader, identity)
	request.Header.Set(feedwire.FormatHeader, format)
	f.Handler().ServeHTTP(reply, request)
	return reply
}

func TestAFollowerHandsNobodyAPlacementThatTheyMightMisread(t *testing.T) {
	t.Parallel()
	store := newStore(t)
	store.Put("clicks", "a")
	f := follow(t, store, feed.Config{})
	f.reach(store)
	for format, want := range map[string]int{"": http.StatusConflict, "5": http.StatusConflict, "6": http.StatusConflict, "7": http.StatusConflict, "8": http.StatusOK} {
		if got := askFor(f.Feed, feedwire.CheckpointPath, "test", format).Code; got != want {
			t.Errorf("a caller of format %q got %d, want %d", format, got, want)
		}
	}
}

func TestAFollowerThatWaitsForTheStoreHandsOverWhatItSaved(t *testing.T) {
	t.Parallel()
	dir, at := t.TempDir(), logentry.Genesis("test", 7)
	file := testkit.Must(os.Create(filepath.Join(dir, "checkpoint")))
	testkit.Check(feedwire.WriteCheckpoint(file, feedwire.Label{Identity: "test", Position: at}, placement.Empty(7)))
	testkit.Check(file.Close())
	f := testkit.Must(feed.New(feed.Config{Identity: "test", Name: "r", Stores: []string{"http://127.0.0.1:1"}, Dir: dir})) // It is never run.
	if got, _, err := feedwire.ReadCheckpoint(askFor(f, feedwire.SavedPath, "test", "8").Body, "test", nil); err != nil || got != at {
		t.Errorf("got %v, %v", got, err)
	}
	if got := askFor(f, feedwire.SavedPath, "other", "8").Code; got != http.StatusConflict {
		t.Errorf("a caller of another store got %d", got)
	}
}
