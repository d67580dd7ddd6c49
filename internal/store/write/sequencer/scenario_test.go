package sequencer

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/store/ops"
	"github.com/tidemark/tidemark/internal/store/refusal"
	"github.com/tidemark/tidemark/internal/store/write/premise"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

// A scenario is commands, each on a line that starts with "> " and followed by what
// came of it: loads ordered, versions committed and replies. Time passes only when
// a command says so. Servers a, b and c are alive, and the confirm timeout is 5 s.
//
//	> send W OPS       writer W sends a change: the inside of its list of ops
//	> body W JSON      or a whole body
//	> part W JSON      or a whole body as part of a revert
//	> large W OPS      or OPS, padded to a large change with ops that alter nothing
//	> fill W           or a change to table "full" that fills a group's large queue
//	> again W          W's last request arrives again, as a member would repeat it
//	> retry W          W itself sends the same body again
//	> crowd N OPS      N writers send OPS, with their number for each %d
//	> hangup W
//	> slow a 7s        loads on a server take so long from now on
//	> restart a        the server loses what it has loaded
//	> stop a           the store observes that it is down
//	> wait 5s
//	> hold             the next append commits, but the sequencer does not hear so
//	> answer           now it hears
//	> fail             or it gets an error
//	> rival            another member commits a version, unknown to this one
//	> elect            a new sequencer takes over
//	> trim             the history forgets all its entries
//	> record           the store starts to record when each table's data changes
//	> relieve          a balancer allows extra replicas in partition 0 of table t
//	> room N           so many small changes fill the waiting room
type scenario struct {
	*world
	t        *testing.T
	seq      *Sequencer
	resign   func()
	writers  map[string]*writer
	requests int
	clocks   func(context.Context) (time.Time, error)
}

type writer struct {
	body    string
	request Request
	hangUp  context.CancelFunc
}

func (s *scenario) elect() {
	if s.resign != nil {
		s.resign()
	}
	s.seq = New(Config{Log: s.world, History: s.history, Keeper: s.world, EarliestClock: s.clocks, ConfirmTimeout: 5 * time.Second, Logger: slog.New(slog.DiscardHandler)})
	s.seq.servers = s.world
	ctx, cancel := context.WithCancel(s.t.Context())
	ended := make(chan struct{})
	go func(seq *Sequencer) {
		defer close(ended)
		seq.Lead(ctx)
	}(s.seq)
	s.resign = func() {
		cancel()
		<-ended
	}
}

func (s *scenario) send(name, body string, job premise.Job) {
	s.requests++
	s.writers[name] = &writer{body: body, request: Request{Cost: RequestCost, Writer: name, Token: strconv.Itoa(s.requests), Job: job}}
	s.submit(name)
}

func (s *scenario) submit(name string) {
	w := s.writers[name]
	change, err := ops.Parse([]byte(w.body))
	if err != nil {
		s.t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(s.t.Context())
	w.hangUp = cancel
	go func(seq *Sequencer, request Request) {
		version, err := seq.Submit(ctx, change, request)
		if err != nil {
			no := refusal.From(err, "abandoned")
			s.reply("%s: %s: %s", name, no.Code, no.Message)
		} else {
			s.reply("%s: version %d", name, version)
		}
	}(s.seq, w.request)
}

func (s *scenario) crowd(n int, ops string) {
	for i := range n {
		s.send(fmt.Sprint("crowd", i), `{"ops":[`+strings.ReplaceAll(ops, "%d", strconv.Itoa(i))+`]}`, "")
		synctest.Wait()
	}
	s.output() // It would say the same n times.
}

func (s *scenario) run(command string) string {
	verb, rest, _ := strings.Cut(command, " ")
	first, second, _ := strings.Cut(rest, " ")
	number, _ := strconv.Atoi(first)
	switch verb {
	case "send":
		s.send(first, `{"ops":[`+second+`]}`, "")
	case "large":
		s.send(first, `{"ops":[`+second+strings.Repeat(`,{"op":"table","table":"t","settings":{"x_none":""}}`, maxSmall)+`]}`, "")
	case "fill":
		var lines []string
		for i := range maxQueueBytes/1000 + maxSmall {
			lines = append(lines, fmt.Sprintf(`{"segment":"%d%s","offline":["c"]}`, i, strings.Repeat(strconv.Itoa(i%10), 1000)))
		}
		s.send(first, `{"ops":[{"op":"replace","table":"full","add":[`+strings.Join(lines, ",")+`]}]}`, "")
	case "body":
		s.send(first, second, "")
	case "part":
		s.send(first, second, premise.Revert(1, 1))
	case "again":
		s.writers[first].request.Since = new(uint64(1))
		s.submit(first)
	case "retry":
		s.send(first, s.writers[first].body, "")
	case "crowd":
		s.crowd(number, second)
	case "hangup":
		s.writers[first].hangUp()
	case "slow":
		s.slow(first, s.duration(second))
	case "restart":
		s.restart(first)
	case "stop":
		s.stop(first)
	case "wait":
		time.Sleep(s.duration(first))
	case "hold":
		s.holding.Store(true)
	case "answer":
		s.answers <- nil
	case "fail":
		s.answers <- os.ErrDeadlineExceeded
	case "rival":
		s.rival()
	case "elect":
		s.elect()
	case "record":
		sure(s.seq.open.Load().commitForRoster(s.t.Context(), "upgrade", func(head *placement.Snapshot) (*placement.Delta, error) {
			return &placement.Delta{Facts: []placement.Fact{premise.DataUnknownBefore(head.Version())}}, nil
		}))
	case "trim":
		s.history.Trim(0, 0)
	case "relieve":
		s.allowance.Grant(client.BalancerStatus{Budget: 100, Relieved: map[string][]int32{"t": {0}}}, nil)
	case "room":
		s.seq.room.limit = int64(number) * RequestCost
	default:
		s.t.Fatalf("unknown command %q", command)
	}
	s.settle()
	return s.output()
}

// settle outlasts the sequencer's own short pauses, between appends and between terms.
func (s *scenario) settle() {
	time.Sleep(20 * time.Millisecond)
	synctest.Wait()
}

func (s *scenario) duration(text string) time.Duration {
	d, err := time.ParseDuration(text)
	if err != nil {
		s.t.Fatal(err)
	}
	return d
}

func TestScenarios(t *testing.T) {
	testkit.Scenarios(t, func(t *testing.T) func(string) string {
		s := &scenario{world: newWorld(), t: t, writers: map[string]*writer{}}
		s.elect()
		t.Cleanup(func() { s.resign() })
		s.settle()
		s.output()
		return s.run
	})
}

func TestNewsOfServersPassesABacklogOfWriters(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &scenario{world: newWorld(), t: t, writers: map[string]*writer{}}
		s.elect()
		defer s.resign()
		s.settle()
		s.run("hold")
		s.run(`send first {"op":"add","table":"t","segment":"first","replicas":["b"]}`)
		s.crowd(2*maxGroupJobs, `{"op":"add","table":"t","segment":"s%d","replicas":["b"]}`)
		go s.stop("a")
		s.settle()
		// Changes that then pass the door may order their loads before that append, or after it.
		_, next, _ := strings.Cut(s.run("answer"), "append ")
		next, _, _ = strings.Cut(next, "\n")
		if versions := 1 + strings.Count(next, ";"); versions < maxGroupJobs || !strings.Contains(next, "roster") {
			t.Errorf("the next append has %d versions; want a full group, with the roster's", versions)
		}
	})
}

// A small change makes its delta before it is queued, as a large one does.
func TestAServerThatRestartsWhileASmallChangeIsQueuedIsListedOffline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &scenario{world: newWorld(), t: t, writers: map[string]*writer{}}
		s.elect()
		defer s.resign()
		s.settle()
		// Were the table made in the held append, the change would be worked out again anyway.
		s.run(`send maker {"op":"add","table":"t","segment":"made","replicas":["c"]}`)
		s.run("hold")
		s.run(`send first {"op":"add","table":"t","segment":"first","replicas":["c"]}`)
		s.crowd(maxGroupJobs, `{"op":"add","table":"t","segment":"s%d","replicas":["c"]}`)
		s.run(`send w {"op":"add","table":"t","segment":"queued","replicas":["a","b"]}`)
		s.run("restart a")
		_, put, _ := strings.Cut(s.run("answer"), "put queued ")
		if put, _, _ = strings.Cut(put, "\n"); !strings.HasSuffix(put, " on b offline a") {
			t.Errorf("it is put as %q; want it on b, and offline on a", put)
		}
	})
}
