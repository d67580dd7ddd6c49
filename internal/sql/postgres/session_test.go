package postgres

import (
	"context"
	"net"
	"testing"

	"github.com/tidemark/tidemark/feed"
	"github.com/tidemark/tidemark/internal/sql/gateway"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

func TestAConnectionsVersionNeverGoesBack(t *testing.T) {
	near, far := net.Pipe()
	defer far.Close()
	s := &session{wire: newWire(near)}
	testkit.Check(s.startSettings(t.Context(), nil))
	for _, step := range []struct {
		sql             string
		least, answered uint64
	}{
		{"RESET ALL", 0, 5}, {"BEGIN", 5, 7}, {"ROLLBACK", 7, 8}, {"SET tidemark.min_version = 2", 8, 8},
		{"SET tidemark.min_version = 20", 20, 21}, {"DISCARD ALL", 21, 21},
	} {
		testkit.Must(s.runLocal(t.Context(), commandsIn(step.sql)[0]))
		testkit.Must(s.ask(t.Context(), func(_ context.Context, asked gateway.Statement) gateway.Answer {
			if asked.MinVersion != step.least {
				t.Errorf("after %s it asks for version %d or later, and not %d", step.sql, asked.MinVersion, step.least)
			}
			return gateway.Answer{View: &feed.View{Snapshot: placement.Empty(step.answered)}}
		}, "SELECT 1", nil))
	}
}
