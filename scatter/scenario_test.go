package scatter_test

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
	"github.com/tidemark/tidemark/scatter"
)

// A scenario is commands, each on a line that starts with "> " and followed by its expected
// output. Requests are numbered within a query. Every server has every segment, and since
// chance picks among equals, they are named A, B and C as a table's queries first meet them.
//
//	> table 40 2 [OPTION]    a new router, with 40 segments on 2 replicas; strict, no-hedges, mute or one-worker
//	> learn                  run queries until the costs are known: 0.5 ms, and 0.2 ms a segment
//	> overdraw               have 500 requests retried after lost connections
//	> query [partial [30ms]] ask for every segment, with this timeout or 3 s
//	> reply 1 2              these requests are answered in full
//	> lacks 1 7 8            request 1 is answered without segments 7 and 8
//	> fail 1, err 1, full 1  its connection is lost, its engine fails, or its server is full
//	> broke 1                its connection is lost, which was open before it was sent
//	> queued 1 50ms          its server says that it will wait so long
//	> wait 1s [A B]          time passes, in which these servers beat
type scenario struct {
	*fleet
	segments int
	servers  []placement.ServerID
	sent     []scatter.Request
	open     []int // into sent
	began    time.Time
	out      strings.Builder
}

func (s *scenario) do(t *testing.T, words []string) {
	number := func(i int) int {
		n, err := strconv.Atoi(words[i])
		if err != nil {
			t.Fatal(words, err)
		}
		return n
	}
	duration := func(i int) time.Duration {
		d, err := time.ParseDuration(words[i])
		if err != nil {
			t.Fatal(words, err)
		}
		return d
	}
	// end takes a request that its server has ended off the list of those to cancel.
	end := func(i int) scatter.Request {
		s.open = slices.DeleteFunc(s.open, func(open int) bool { return open == number(i)-1 })
		return s.sent[number(i)-1]
	}
	switch words[0] {
	case "table":
		s.newTable(t, number(1), number(2), words[3:])
		return
	case "learn":
		s.learn(s.segments)
		return
	case "overdraw":
		s.overdraw()
		return
	case "query":
		q := all
		q.Timeout, q.AllowPartial = 3*time.Second, len(words) > 1
		if len(words) > 2 {
			q.Timeout = duration(2)
		}
		s.sent, s.open, s.began = nil, nil, s.now
		s.ask(q)
	case "reply":
		for i := 1; i < len(words); i++ {
			request := end(i)
			s.answer(request, linear(0, len(request.IDs)))
		}
	case "lacks":
		var lacks ids
		for i := 2; i < len(words); i++ {
			lacks = append(lacks, placement.SegmentID(number(i)))
		}
		s.reply(end(1), lacks...)
	case "fail":
		s.Fail(s.now, end(1).Ticket)
	case "broke":
		s.Broke(s.now, end(1).Ticket)
	case "err":
		s.Erred(s.now, end(1).Ticket)
	case "full":
		s.Full(s.now, end(1).Ticket)
	case "queued":
		s.Queued(s.now, s.sent[number(1)-1].Ticket, duration(2))
	case "wait":
		s.wait(s.now.Add(duration(1)), words[2:])
	default:
		t.Fatal("no such command:", words)
	}
	s.describeRequests()
	if s.Done() {
		s.describeOutcome()
	}
}

func (s *scenario) newTable(t *testing.T, segments, replicas int, options []string) {
	table, cfg := placement.TableDelta{Put: replicated(segments, []placement.ServerID{0, 1, 2}[:replicas]...)}, scatter.Config{}
	if slices.Contains(options, "strict") {
		table.Settings = placement.Attrs{plan.SettingPolicy: plan.StrictGroups}
	}
	if slices.Contains(options, "no-hedges") {
		cfg = noHedges
	}
	s.fleet, s.segments, s.servers = newFleet(t, new(memory).commit(table), cfg), segments, nil
	if slices.Contains(options, "one-worker") {
		s.load.Workers = 1
	}
	s.mute = slices.Contains(options, "mute")
}

func (s *scenario) wait(until time.Time, beating []string) {
	for !s.Done() && !s.Wake().After(until) {
		s.now = s.Wake()
		for _, name := range beating {
			s.beat(s.servers[name[0]-'A'])
		}
		s.Tick(s.now)
		s.describeRequests()
	}
	s.now = until
}

func (s *scenario) describeRequests() {
	at := s.now.Sub(s.began).Milliseconds()
	s.open = slices.DeleteFunc(s.open, func(i int) bool {
		if !s.Awaits(s.sent[i].Ticket) {
			fmt.Fprintf(&s.out, "%d ms: cancel #%d\n", at, i+1)
			return true
		}
		return false
	})
	for _, request := range s.requests() {
		if !slices.Contains(s.servers, request.Server) {
			s.servers = append(s.servers, request.Server)
		}
		s.open, s.sent = append(s.open, len(s.sent)), append(s.sent, request)
		kind := []string{"first", "retry", "hedge", "move"}[request.Kind]
		fmt.Fprintf(&s.out, "%d ms: #%d %s to %c: %s\n", at, len(s.sent), kind, 'A'+slices.Index(s.servers, request.Server), stretches(request.IDs))
	}
}

func (s *scenario) describeOutcome() {
	o := s.Outcome()
	fmt.Fprint(&s.out, strings.TrimSpace(fmt.Sprint(o.Status, " ", o.Reason)))
	for result := range s.Results() {
		fmt.Fprintf(&s.out, " {%s}", stretches(result))
	}
	for _, missing := range o.Missing.Segments {
		fmt.Fprintf(&s.out, ", %s %s", missing.Name, missing.Reason)
	}
	s.out.WriteString("\n")
}

// stretches writes ids as in "1-4 7".
func stretches(list ids) string {
	var out []string
	for len(list) > 0 {
		n := 1
		for n < len(list) && list[n] == list[n-1]+1 {
			n++
		}
		text := fmt.Sprint(list[0])
		if n > 1 {
			text += fmt.Sprint("-", list[n-1])
		}
		out, list = append(out, text), list[n:]
	}
	return strings.Join(out, " ")
}

func TestScenarios(t *testing.T) {
	testkit.Scenarios(t, func(t *testing.T) func(string) string {
		var s scenario
		return func(command string) string {
			s.out.Reset()
			s.do(t, strings.Fields(command))
			return s.out.String()
		}
	})
}
