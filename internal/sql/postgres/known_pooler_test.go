package postgres

import (
	"io"
	"net"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/feed"
	"github.com/tidemark/tidemark/internal/sql/gateway"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

// A pooler may give each result of one connection to another client.
func TestEachResultComesWithItsOwnParameterStatus(t *testing.T) {
	near, far := net.Pipe()
	s := &session{wire: newWire(near)}
	testkit.Check(s.startSettings(t.Context(), nil))
	go func() {
		defer near.Close()
		for range 2 {
			s.stamp(&gateway.Answer{View: &feed.View{Snapshot: placement.Empty(7)}})
		}
		testkit.Check(s.flush())
	}()
	sent := string(testkit.Must(io.ReadAll(far)))
	told := strings.Count(sent, "tidemark.stale\x00")
	if told == 0 {
		t.Fatalf("it sent %q", sent)
	}
	testkit.KnownBug(t, "behind a pooler, a client keeps the parameter status of an earlier result", told < 2)
}
