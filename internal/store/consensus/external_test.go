package consensus_test

import (
	"testing"

	"github.com/tidemark/tidemark/internal/store/consensus"
	"github.com/tidemark/tidemark/internal/store/consensus/membertest"
)

func TestAnEndpointThatLacksTheLogIsLeftForOneThatHasIt(t *testing.T) {
	t.Parallel()
	sound, empty := membertest.PlainEtcd(t, 1)[0], membertest.PlainEtcd(t, 1)[0]
	s := newStore(t, 1, func(cfg *consensus.Config) { cfg.Peers, cfg.External = nil, []string{sound.URL} })
	s.write(0)
	s.stop(0)
	s.configs[0].External = []string{empty.URL, sound.URL}
	s.start(0)
	s.ready(0)
	s.hasEverything(s.leader(0))
}
