package intake

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/feed/feedtest"
	"github.com/tidemark/tidemark/internal/protocol/feedwire"
	"github.com/tidemark/tidemark/internal/protocol/logentry"
	"github.com/tidemark/tidemark/internal/store/feedserver/hub"
	"github.com/tidemark/tidemark/internal/store/log/history"
	"github.com/tidemark/tidemark/internal/store/upgrade"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

// slackOf returns how many versions with facts a router may lack, and the bytes that a member sends for those, each in a frame of its own.
func slackOf(format, seed uint64) (versions, sent, stored int) {
	r, log := rand.New(rand.NewPCG(seed, 0)), feedtest.NewLog("test")
	log.Append(&placement.Delta{Facts: []placement.Fact{upgrade.FactOf(format)}})
	has, source := log.Position, history.New(log.Position, log.Snapshot)
	in, h := New(Config{History: source}), hub.New(source)
	h.Advance()
	session := h.Join(1, feedwire.Hello{Format: format}, hub.Conn{Wake: func() {}})
	h.Receive(1, session, &feedwire.Subscribe{After: has})
	for ; ; versions++ {
		d := log.Put("orders", fmt.Sprint("orders__7__", r.Uint64()))
		d.Facts = []placement.Fact{{Key: fmt.Sprint(versions), Value: strings.Repeat("x", 300+r.IntN(300))}}
		e := log.Append(d)
		testkit.Check(source.Publish([]logentry.Entry{e}, log.Snapshot))
		if !in.withinSlack(has.Version, e.Version) {
			return versions, sent, stored
		}
		h.Advance()
		sent, stored = sent+len(feedwire.Encode(h.Next(session).(*feedwire.Entries))), stored+len(e.Delta)
	}
}

func TestTheSlackIsOfWhatMembersSend(t *testing.T) {
	for seed := range uint64(20) {
		if versions, sent, _ := slackOf(upgrade.Format7, seed); versions < 20 || sent > slackBytes {
			t.Errorf("seed %d: a router may lack %d versions, which take %d bytes", seed, versions, sent)
		}
	}
}

func TestTheSlackCountsFactsWhileAMemberOfTheLastReleaseMaySendThem(t *testing.T) {
	if versions, _, stored := slackOf(upgrade.Format6, 1); versions == 0 || stored > slackBytes {
		t.Errorf("a router may lack %d versions, which take %d bytes with their facts", versions, stored)
	}
}
