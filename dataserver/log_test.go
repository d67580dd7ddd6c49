package dataserver_test

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/tidemark/tidemark/dataserver"
	"github.com/tidemark/tidemark/internal/protocol/datawire"
	"github.com/tidemark/tidemark/internal/testkit"
)

// newLog returns a logger, and a function that reads what it has been given.
func newLog(t *testing.T) (*slog.Logger, func() string) {
	file := testkit.Must(os.Create(filepath.Join(t.TempDir(), "log")))
	t.Cleanup(func() { _ = file.Close() })
	return slog.New(slog.NewTextHandler(file, nil)), func() string { return string(testkit.Must(os.ReadFile(file.Name()))) }
}

func TestAnEnginesFailuresAreLoggedButNotAll(t *testing.T) {
	logger, logged := newLog(t)
	c := start(t, dataserver.Config{Logger: logger}, func(context.Context, *dataserver.Result, *dataserver.Request) error {
		return errors.New("the disk is on fire")
	}).connect()
	const requests = 200
	for tag := range uint32(requests) {
		c.send(tag, request("", 1))
		c.expect(tag, datawire.Failed)
	}
	if n := strings.Count(logged(), "the disk is on fire"); n == 0 || n == requests {
		t.Errorf("%d of %d failures were logged", n, requests)
	}
}

func TestAServerSaysWhyItStops(t *testing.T) {
	logger, logged := newLog(t)
	testkit.Check(start(t, dataserver.Config{Logger: logger}, newGate().query).stop())
	if !strings.Contains(logged(), `msg="the server is stopping" server=server-1 cause="context canceled"`) {
		t.Errorf("the log is %q", logged())
	}
}

func TestAServerWithNoDataPathStopsWithAnError(t *testing.T) {
	store := httptest.NewServer(http.NotFoundHandler())
	defer store.Close()
	server := testkit.Must(dataserver.New(dataserver.Config{
		Name: name, Identity: identity, Stores: []string{store.URL}, Dir: t.TempDir(),
		Storage: storage{}, Query: newGate().query, Logger: slog.New(slog.DiscardHandler),
	}))
	// The event loop needs descriptors.
	var limit syscall.Rlimit
	testkit.Check(syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit))
	testkit.Check(syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Max: limit.Max}))
	_ = server.StartDataPath() // Run must report it.
	testkit.Check(syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit))

	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	if err := server.Run(ctx); !errors.Is(err, syscall.EMFILE) || ctx.Err() != nil {
		t.Errorf("Run returned %v, with its context at %v", err, ctx.Err())
	}
}
