package consensus_test

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/store/consensus"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestAReplacementThatHasFinishedCanBeRunAgain(t *testing.T) {
	t.Parallel()
	s := newStore(t, 3)
	s.replaceLast(0)
	if err := consensus.Replace(t.Context(), http.DefaultClient, s.admin(0), "store-2", s.address(2)); err != nil {
		t.Error(err)
	}
}

// Such a voter would never be let in, since it asks under the URL in its flags.
func TestANewcomerIsNotAddedUnderAnotherSpellingOfItsPeerURL(t *testing.T) {
	s := threeOfFive(t)
	at, cfg := s.address(3), &s.configs[3]
	cfg.PeerListen, cfg.Peers = strings.TrimPrefix(at.PeerURL, "http://"), maps.Clone(cfg.Peers)
	cfg.Peers[cfg.Name] = "http://localhost:" + at.PeerURL[strings.LastIndex(at.PeerURL, ":")+1:]
	s.start(3)
	s.says(3, "member add")
	base := s.admin(0)
	eventually(t, "a refusal", func(ctx context.Context) error {
		if err := consensus.Add(ctx, http.DefaultClient, base, cfg.Name, at); !strings.Contains(fmt.Sprint(err), "give that in --peer-url") {
			return fmt.Errorf("it gave %w", err)
		}
		return nil
	})
}

// A member whose certificate has expired is turned away in the same manner.
func TestAMemberThatIsTurnedAwaySaysToCheckTheCertificates(t *testing.T) {
	t.Parallel()
	s := unstarted(t, 3)
	other := httptest.NewUnstartedServer(http.NotFoundHandler())
	other.Listener.Close()
	other.Listener = testkit.Must(net.Listen("tcp", strings.TrimPrefix(s.address(1).PeerURL, "http://")))
	other.Config.ErrorLog = slog.NewLogLogger(slog.DiscardHandler, slog.LevelDebug)
	other.StartTLS()
	defer other.Close()
	s.start(0)
	s.says(0, "cannot reach store-2; something answers for store-1, but gives no report: check the members' certificates")
}

func TestARewriteOfTheDatabaseThatWasCutShortLeavesNoFile(t *testing.T) {
	t.Parallel()
	s := newStore(t, 3)
	s.stop(s.all()...)
	left := s.configs[0].Dir + "/etcd/member/snap/db.tmp.123"
	testkit.Check(os.WriteFile(left, nil, 0o600))
	s.start(0)
	if _, err := os.Stat(left); err == nil {
		t.Error("it is still there")
	}
}
