package consensus_test

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/tidemark/tidemark/internal/testkit"
)

func TestAMemberThatDoesNotCatchUpLogsWhereRaftIs(t *testing.T) {
	t.Parallel()
	s := newStore(t, 3)
	s.stop(0)
	s.write(1) // The others have a leader, which lets it in with no comparison of logs.
	path := filepath.Join(t.TempDir(), "log")
	log := testkit.Must(os.Create(path))
	t.Cleanup(func() { log.Close() })
	// The others stop once it has chosen to join them, and before its first read.
	joined, stopped := make(chan struct{}), make(chan struct{})
	pause := sync.OnceFunc(func() { close(joined); <-stopped })
	s.configs[0].Logger = slog.New(slog.NewTextHandler(log, &slog.HandlerOptions{ReplaceAttr: func(_ []string, a slog.Attr) slog.Attr {
		if strings.Contains(a.Value.String(), "catching up with the other members") {
			pause()
		}
		return a
	}}))
	s.start(0)
	<-joined
	s.stop(1, 2)
	close(stopped)
	eventually(t, "the account of a stuck member", func(context.Context) error {
		for line := range strings.Lines(string(testkit.Must(os.ReadFile(path)))) {
			if strings.Contains(line, "not yet caught up") && strings.Contains(line, "raftState") && strings.Contains(line, "applied=") {
				return nil
			}
		}
		return errors.New("it has logged none")
	})
}
