package server

import (
	"log/slog"
	"os"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/testkit"
)

func TestAServerThatCannotLookAtACopySaysSoOnce(t *testing.T) {
	r := newRig(t)
	r.loadAmount()
	var log strings.Builder
	r.logger = slog.New(slog.NewTextHandler(&log, nil))
	path := r.path(1, ".parquet")
	testkit.Check(os.Rename(path, path+".away"))
	testkit.Check(os.Symlink(path, path))
	for range 3 {
		r.look(t.Context())
	}
	if strings.Count(log.String(), "id 1: too many levels of symbolic links") != 1 {
		t.Errorf("it logged %q", log.String())
	}

	testkit.Check(os.Rename(path+".away", path))
	if r.look(t.Context()); !strings.Contains(log.String(), "again") {
		t.Errorf("it logged %q", log.String())
	}
}
