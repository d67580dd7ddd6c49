package consensus_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/store/consensus"
	"github.com/tidemark/tidemark/internal/store/consensus/membertest"
)

func TestAMemberWhoseReportIsLateIsNotTakenForStopped(t *testing.T) {
	t.Parallel()
	s := newStore(t, 3)
	s.write(0)
	fresh := membertest.Configs(t, 3)[2]
	to := consensus.Address{URL: fresh.Members["store-2"], PeerURL: fresh.Peers["store-2"]}
	gate := s.configs[0].Network.Gate()
	gate.Set("store-2")
	defer time.AfterFunc(2*time.Second, func() { gate.Set() }).Stop()
	if err := consensus.Replace(t.Context(), http.DefaultClient, s.admin(0), "store-2", to); err == nil || !strings.Contains(err.Error(), "still running") {
		t.Errorf("got %v", err)
	}
}
