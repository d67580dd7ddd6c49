package postgres

import (
	"io"
	"net"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/sql/gateway"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestEachWarningIsSentOnceWithTheFirstFetchThatKnowsIt(t *testing.T) {
	near, far := net.Pipe()
	s, p := &session{wire: newWire(near)}, &portal{answer: gateway.Answer{Warnings: []string{"behind"}}}
	go func() {
		defer near.Close()
		s.warn(p)
		p.answer.Warnings = []string{"at a standstill", "behind"}
		s.warn(p)
		s.warn(p)
		testkit.Check(s.flush())
	}()
	if sent := string(testkit.Must(io.ReadAll(far))); strings.Count(sent, "behind") != 1 || strings.Count(sent, "at a standstill") != 1 {
		t.Errorf("it sent %q", sent)
	}
}
