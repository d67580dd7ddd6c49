package roster

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/protocol/holdings"
	"github.com/tidemark/tidemark/internal/store/servers/copies"
	"github.com/tidemark/tidemark/internal/store/servers/ledger"
)

func TestABreakInTheStoreDoesNotRenewASilentServersWord(t *testing.T) {
	run(t, 1, func(t *testing.T, g *rig) {
		g.put("a", 0)
		confirmed := func() bool {
			seg := g.segment("a")
			return g.members[0].Evidence(seg.ID, false, copies.Of(&seg)) == ledger.Whole
		}
		if !confirmed() {
			t.Fatal("the copy of a running server does not count")
		}
		g.servers[0].gate.set(true)
		g.quorum(0, false)
		time.Sleep(evidenceLife)
		g.quorum(0, true)
		time.Sleep(time.Second)
		if !g.alive(0) || confirmed() {
			t.Errorf("the server is listed as alive: %t, and its copy counts: %t", g.alive(0), confirmed())
		}
	})
}

func TestAStoreThatStallsOftenStillMissesAKilledServer(t *testing.T) {
	run(t, 1, func(t *testing.T, g *rig) {
		for range 3 {
			g.quorum(0, false)
			time.Sleep(1500 * time.Millisecond)
			g.servers[0].kill()
			g.quorum(0, true)
			time.Sleep(2 * time.Second)
		}
		if g.alive(0) {
			t.Error("it is still listed as alive")
		}
	})
}

func TestAGrowingCopyIsNotUnloadedForWhereItWasBeforeItsSuccessorsOutage(t *testing.T) {
	run(t, 2, func(_ *testing.T, g *rig) {
		source, target := g.servers[0], g.servers[1]
		g.put(growing, 0)
		g.put(growing, 1)
		stopAt := func(at int64) { target.consumer.Store(new(consumer(func(int64) int64 { return at }))) }
		stopAt(time.Now().UnixMilli())
		time.Sleep(grace + 2*time.Second)
		target.kill()
		stopAt(time.Now().UnixMilli())
		time.Sleep(40 * time.Second)
		target.start()
		time.Sleep(ample)
		source.wantHolds(growing)

		target.consumer.Store(nil)
		time.Sleep(ample)
		source.wantHolds("")
	})
}

func TestASlowUnloadOfAGrowingCopyEndsThoughItsSuccessorLags(t *testing.T) {
	for _, wait := range []time.Duration{3 * time.Second, 5 * time.Second, 20 * time.Second} {
		run(t, 2, func(_ *testing.T, g *rig) {
			source := g.servers[0]
			source.unloadWait.Store(int64(wait))
			g.put(growing, 0)
			g.put(growing, 1)
			g.servers[1].trail(2500 * time.Millisecond)
			time.Sleep(ample + wait)
			source.wantHolds("")
		})
	}
}

func TestAGrowingCopyWithSlowReportsIsUnloadedForOneThatKeepsPace(t *testing.T) {
	run(t, 2, func(_ *testing.T, g *rig) {
		source := g.servers[0]
		g.put(growing, 0)
		g.put(growing, 1)
		source.reportWait.Store(int64(2 * time.Second))
		g.servers[1].trail(6500 * time.Millisecond)
		time.Sleep(2 * ample)
		source.wantHolds("")
	})
}

func TestEvidenceThatWasGivenIsVoidedOnceItIsOldOrTakenBack(t *testing.T) {
	for name, spoil := range map[string]func(*rig, *link){
		"old": func(g *rig, l *link) {
			g.servers[0].gate.set(true)
			time.Sleep(evidenceLife - l.Now().Sub(holdings.Stamp(l.vouchedAt.Load())))
		},
		"taken back": func(g *rig, l *link) { g.members[0].noteBeat(l, holdings.Message{Stamp: holdings.LongAgo}) },
	} {
		run(t, 1, func(t *testing.T, g *rig) {
			g.put("a", 0)
			r, seg := g.members[0], g.segment("a")
			review := func() (doubts uint64, l *link) {
				r.mu.Lock()
				defer r.mu.Unlock()
				r.expireEvidence()
				return r.lead.doubts, r.numbered(0).link
			}
			time.Sleep(holdings.BeatEvery / 2)
			before, l := review()
			r.Evidence(seg.ID, false, copies.Of(&seg))
			if doubts, _ := review(); doubts != before {
				t.Errorf("%s: fresh evidence was voided", name)
			}
			spoil(g, l)
			if doubts, _ := review(); doubts == before || !g.alive(0) {
				t.Errorf("%s: it stands, or its server is down", name)
			}
		})
	}
}
