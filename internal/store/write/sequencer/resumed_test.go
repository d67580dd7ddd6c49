package sequencer

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/internal/store/servers/roster"
)

func (*fakeTicket) Resume(time.Duration) {}

// headStarts hands on what each ticket is resumed with.
type headStarts struct {
	servers
	given chan time.Duration
}

func (h headStarts) Load(loads []roster.Load, bulk bool) ticket {
	return resumedTicket{h.servers.Load(loads, bulk), h.given}
}

type resumedTicket struct {
	ticket
	given chan time.Duration
}

func (t resumedTicket) Resume(headStart time.Duration) { t.given <- headStart }

func TestARepeatsLoadsAreTimedFromTheFirstAttempt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &scenario{world: newWorld(), t: t, writers: map[string]*writer{}}
		s.loadTime[0] = time.Minute
		s.elect()
		defer s.resign()
		s.settle()
		starts := headStarts{s.world, make(chan time.Duration, 2)}
		s.seq.servers = starts
		began := time.Now()
		for _, writer := range []string{"v", "w"} {
			want := time.Since(began)
			s.run("send " + writer + ` {"op":"add","table":"t","segment":"s","replicas":["a"]}`)
			if got := <-starts.given; (got - want).Abs() > time.Second {
				t.Errorf("the head start is %v, want %v", got, want)
			}
			time.Sleep(20 * time.Second)
		}
	})
}
