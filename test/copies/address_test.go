package copies

import (
	"strings"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster"
)

func TestADrainTakesNoOtherServersListingForItsOwn(t *testing.T) {
	s := withOrphan(t)
	other, err := s.Add(cluster.Server, b)
	s.must(err)
	s.must(other.Start())
	s.must(other.WaitReady(t.Context()))

	// The server stays up, so that only the listing can be at fault.
	s.must(s.Node(a).Terminate(t.Context()))
	s.Node(a).Configure(func(o *cluster.NodeOptions) {
		o.Flags = []string{"--advertise", strings.TrimPrefix(other.URL, "http://")}
	})
	s.must(s.Node(a).Start())
	s.must(s.Node(a).WaitReady(t.Context()))
	s.must(is(s.afterUnloading(a), "[s]"))
	held, err := client.ListHoldings(t.Context(), s.HTTP(), s.Node(a).URL)
	s.must(err)
	defer held.Close()
	for h, err := range held.All() {
		s.must(err)
		s.must(is(h.State, string(client.Orphan)))
	}
	if out, err := s.command("drain", a); err == nil || !strings.Contains(out, "keeps an orphan") {
		t.Fatalf("drain: %v: %s", err, out)
	}
}
