package feed_test

import (
	"bytes"
	"log/slog"
	"testing"
	"time"

	"github.com/tidemark/tidemark/feed"
)

// panicky panics at the line that the feed's own loop logs.
type panicky struct{}

func (panicky) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte("caught up")) {
		panic("a bug")
	}
	return len(line), nil
}

// A router whose feed had panicked and hung would go on answering on a frozen version.
func TestAPanicInTheLoopIsNotHeldUp(t *testing.T) {
	store := newStore(t)
	f, err := feed.New(feed.Config{Name: "r", Identity: store.Identity, Stores: store.URLs()})
	if err != nil {
		t.Fatal(err)
	}
	f.LogFromLoop(slog.New(slog.NewTextHandler(panicky{}, nil)))
	ended := make(chan any, 1)
	go func() {
		defer func() { ended <- recover() }()
		_ = f.Run(t.Context())
	}()
	select {
	case cause := <-ended:
		if cause != "a bug" {
			t.Fatalf("Run ended with %v", cause)
		}
	case <-time.After(patience):
		t.Fatal("the panic never left Run")
	}
}
