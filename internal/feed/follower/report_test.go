package follower

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/feed/bootclock"
	"github.com/tidemark/tidemark/internal/feed/feedtest"
	"github.com/tidemark/tidemark/internal/protocol/feedwire"
)

func TestAFollowerServesOnlyOnAProofFromAfterWritersBeganToWaitForIt(t *testing.T) {
	s := &script{log: feedtest.NewLog("test")}
	s.Machine = New(1, Config{Members: 1, Rand: rand.New(rand.NewPCG(1, 1))}, s)
	s.Restored(s.now, feedwire.Label{Position: s.log.Position}, s.log.Snapshot)
	s.Connected(s.now, 0, "store-0")
	answer := func() {
		head := &feedwire.Head{Proves: s.lastAsk, Quorum: s.log.Position, Served: s.log.Position, Digest: s.log.Snapshot.Digest()}
		s.Receive(s.now.Add(time.Millisecond), 0, head)
	}
	answer()
	missed := s.write() // Acknowledged with no wait, as no member knows yet that it will serve.
	if answer(); s.view.Refusal == nil {
		t.Fatalf("it serves version %d, and lacks one that was acknowledged", s.view.Position.Version)
	}
	if s.Receive(s.now, 0, missed); s.view.Position != s.log.Position {
		t.Fatalf("it does not serve the head: %+v", s.Status())
	}
}

func TestAFollowerIsDelayedUntilANewSourceHasAnswered(t *testing.T) {
	s := newScript(t)
	if s.delayed() {
		t.Fatal("delayed, with every member answering")
	}
	s.subscribe(1)
	if !s.delayed() {
		t.Fatal("not delayed, though the new source may be sending a backlog again")
	}
	if s.pass(time.Second, nil); s.delayed() {
		t.Fatal("still delayed, once the new source has answered")
	}
	s.subscribe(0)
	s.pass(time.Second, nil)
	if s.pass(TickEvery, func(now bootclock.Instant) { s.Progress(now, 0) }); !s.delayed() {
		t.Fatal("not delayed in the middle of a long frame")
	}
}

func TestOneRequestCoversTheReportsOfManyBatches(t *testing.T) {
	s := newScript(t)
	reported := func() bool {
		s.Receive(s.now, 0, s.write())
		return s.members[1].reports.lastVersion == s.log.Position.Version
	}
	if reported() {
		t.Fatal("it reported to a member that had not asked")
	}
	asked := s.lastAsk
	s.Receive(s.now, 1, &feedwire.Notify{Version: s.log.Position.Version + 1})
	for batch := range 3 {
		if !reported() || s.lastAsk != asked {
			t.Fatalf("batch %d was not reported, or was with a new question", batch)
		}
	}
	if s.pass(feedwire.ReportFor, nil); reported() {
		t.Error("it goes on reporting after the request has lapsed")
	}
}

// Writers give up on a follower after 30 s in which it neither moves nor says that it is receiving.
func TestAFollowerThatLosesAPartOfAChangeWithEachSessionDoesNotHoldWritersForEver(t *testing.T) {
	s := newScript(t)
	// session brings a part of a change for so long, and returns for how much of that the follower says so.
	session := func(lasts time.Duration) (receiving time.Duration) {
		s.Connected(s.now, 0, "store-0")
		for range lasts / TickEvery {
			s.Progress(s.now.Add(TickEvery), 0)
			if s.describe(1).Receiving {
				receiving += TickEvery
			}
		}
		return receiving
	}
	if said := session(3 * time.Second); said != 3*time.Second {
		t.Fatalf("it was receiving for %v of its first session", said)
	}
	for i := range 400 {
		if said := session(2500*time.Millisecond + time.Duration(i%10)*TickEvery); said != 0 {
			t.Fatalf("it was receiving for %v of session %d, which got no further", said, i)
		}
	}
	if said := session(time.Minute); said < 55*time.Second {
		t.Fatalf("it was receiving for only %v of a session that got further", said)
	}
	s.Receive(s.now, 0, s.write())
	if said := session(time.Second); said != time.Second {
		t.Errorf("it was receiving the next change for %v of a second", said)
	}
}
