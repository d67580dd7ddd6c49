package roster

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/protocol/holdings"
	"github.com/tidemark/tidemark/internal/store/servers/copies"
	"github.com/tidemark/tidemark/internal/store/servers/ledger"
)

// weighMany returns a way to weigh the segment "a" in a pass that has taken its roll.
func (g *rig) weighMany() func() ledger.Reach {
	seg, evidence := g.segment("a"), g.members[0].evidenceOfMany(anyServer)
	weigh := func() ledger.Reach { return evidence(seg.ID, false, copies.Of(&seg)) }
	for range rollEvery {
		weigh()
	}
	return weigh
}

func TestALongPassWeighsSoundSegmentsWithoutTheLock(t *testing.T) {
	run(t, 1, func(t *testing.T, g *rig) {
		g.put("a", 0)
		time.Sleep(3 * holdings.BeatEvery / 2)
		weigh := g.weighMany()
		g.members[0].mu.Lock() // If it wants the lock, the test hangs.
		defer g.members[0].mu.Unlock()
		for range 10 * rollEvery {
			if reach := weigh(); reach != ledger.Whole {
				t.Fatalf("the reach is %d", reach)
			}
		}
	})
}

func TestALongPassLosesAServersWordAsAnyOtherDoes(t *testing.T) {
	locked := func(r *Roster, do func(*server)) {
		r.mu.Lock()
		defer r.mu.Unlock()
		do(r.numbered(0))
	}
	for name, spoil := range map[string]func(*rig, *Roster, func() ledger.Reach){
		"its link ends": func(_ *rig, r *Roster, _ func() ledger.Reach) { locked(r, r.hangUp) },
		"the copy needs repair": func(g *rig, r *Roster, _ func() ledger.Reach) {
			locked(r, func(s *server) { r.setRepair(s.session, g.segment("a").ID, new(repair)) })
		},
		"it takes its word back": func(_ *rig, r *Roster, _ func() ledger.Reach) {
			locked(r, func(s *server) { r.noteBeat(s.link, holdings.Message{Stamp: holdings.LongAgo}) })
		},
		"it falls silent": func(g *rig, _ *Roster, weigh func() ledger.Reach) {
			g.servers[0].gate.set(true)
			time.Sleep(evidenceLife)
			for range rollEvery { // It looks at the clock once in so many.
				weigh()
			}
		},
	} {
		run(t, 1, func(t *testing.T, g *rig) {
			g.put("a", 0)
			time.Sleep(3 * holdings.BeatEvery / 2)
			weigh := g.weighMany()
			spoil(g, g.members[0].Roster, weigh)
			for i := range 3 * rollEvery {
				if reach := weigh(); reach != ledger.Nowhere {
					t.Fatalf("%s: the reach is %d, %d segments later", name, reach, i)
				}
			}
		})
	}
}

// A pass that is paused may go on with a roll that has run out. Only the doubt then keeps its verdicts from allowing an unload.
func TestAWordThatOnlyARollHasReliedOnVoidsTheRoundAsItEnds(t *testing.T) {
	run(t, 1, func(t *testing.T, g *rig) {
		g.put("a", 0)
		time.Sleep(3 * holdings.BeatEvery / 2)
		r := g.members[0].Roster
		doubts := func() uint64 {
			r.mu.Lock()
			defer r.mu.Unlock()
			r.expireEvidence()
			return r.lead.doubts
		}
		before := doubts()
		if !r.takeRoll(anyServer).vouches[0] {
			t.Fatal("the server is not on the roll")
		}
		g.servers[0].gate.set(true)
		time.Sleep(evidenceLife)
		if doubts() == before {
			t.Error("verdicts still stand on a word that has run out")
		}
	})
}
