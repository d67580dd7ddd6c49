package follower

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/feed/bootclock"
	"github.com/tidemark/tidemark/internal/feed/feedtest"
	"github.com/tidemark/tidemark/internal/protocol/feedwire"
	"github.com/tidemark/tidemark/internal/protocol/logentry"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

// stage plays three members, a, b and c, to one machine whose usual member is a.
// The store starts at version 1. The output is what the machine does, less its
// questions. M stands for one member or several, as in "abc", and V for a version.
//
//	> start [tables]      a new machine with a session to each member
//	> disk V|none [forged]  its own checkpoint; a forged one has the last version's content
//	> write TABLES        the store commits a version for each
//	> head M [V]          they answer the last question; with V, from a store at that version
//	> unproved M          they answer it with no quorum
//	> stranded M          they answer it, and have long had no quorum
//	> bytes M             a part of a long frame arrives from them
//	> acknowledged M V    they answer it with the highest version acknowledged, if it asked for that
//	> entries M V V [damaged]  the entries after one version, through another
//	> excerpt M V V [backlog] [short] [large]  the same as an excerpt; a short one lacks a delta
//	> gone M              they no longer have the log after the copy's version
//	> grant M [peer]      they admit a transfer
//	> fetched V|failed    it ends
//	> close M             the sessions end
//	> wait TIME [M]       ticks pass, and M answer at each
//	> busy TIME M         the same, while the follower is applying deltas all the time
//	> surveyed TIME M V   the same, and M also answer that V is the highest acknowledged
//	> election TIME M     ticks pass, and M answer at each with no quorum
//	> freeze TIME         time passes, and the machine does not run
//	> view                what queries see
type stage struct {
	*Machine
	out      strings.Builder
	versions []feedtest.Log   // by version
	entries  []logentry.Entry // by version
	lastAsk  *feedwire.Ask
	shown    string
	frozen   time.Duration // since the machine's last input
}

func TestScenarios(t *testing.T) {
	testkit.Scenarios(t, func(*testing.T) func(string) string {
		s := &stage{versions: []feedtest.Log{{}, feedtest.NewLog("test")}, entries: make([]logentry.Entry, 2)}
		return func(command string) string {
			s.out.Reset()
			words := strings.Fields(command)
			s.run(words[0], words[1:])
			return s.out.String()
		}
	})
}

func (s *stage) run(verb string, args []string) {
	switch verb {
	case "start":
		s.start(args)
	case "disk":
		var log feedtest.Log
		if args[0] != "none" {
			log = s.checkpoint(args)
		}
		s.Restored(s.now, feedwire.Label{Position: log.Position}, log.Snapshot)
	case "write":
		for _, table := range args {
			log := s.head()
			s.entries = append(s.entries, log.Append(log.Put(table, fmt.Sprint("s", len(s.versions)))))
			s.versions = append(s.versions, log)
		}
	case "fetched":
		if args[0] == "failed" {
			s.Fetched(s.now, logentry.Position{}, nil, errors.New("it broke"))
			return
		}
		log := s.checkpoint(args)
		s.Fetched(s.now, log.Position, log.Snapshot, nil)
	case "wait", "busy":
		s.wait(testkit.Must(time.ParseDuration(args[0])), strings.Join(args[1:], ""), verb == "busy")
	case "surveyed":
		for range testkit.Must(time.ParseDuration(args[0])) / TickEvery {
			s.wait(TickEvery, "abc", true)
			s.run("acknowledged", args[1:])
		}
	case "freeze":
		s.frozen += testkit.Must(time.ParseDuration(args[0]))
	case "election":
		for range testkit.Must(time.ParseDuration(args[0])) / TickEvery {
			s.Tick(s.now.Add(TickEvery))
			s.run("unproved", args[1:])
		}
	case "view":
		s.say("%s", s.describe())
	default:
		for _, name := range args[0] {
			s.speak(int(name-'a'), verb, args[1:])
		}
	}
}

func (s *stage) start(tables []string) {
	s.shown = ""
	s.Machine = New(bootclock.Instant(time.Hour), Config{Members: 3, Tables: tables, Rand: rand.New(rand.NewPCG(1, 1))}, s)
	s.source.home = 0
	for i := range 3 {
		s.Connected(s.now, i, nameOf(i))
	}
}

func (s *stage) wait(d time.Duration, answering string, busy bool) {
	for range d / TickEvery {
		if busy {
			s.Occupied(TickEvery)
		}
		s.Tick(s.now.Add(s.frozen + TickEvery))
		s.frozen = 0
		for _, name := range answering {
			s.speak(int(name-'a'), "head", nil)
		}
	}
}

// speak has a member do something.
func (s *stage) speak(i int, verb string, args []string) {
	switch verb {
	case "close":
		s.Disconnected(s.now, i, errors.New("closed"))
	case "head":
		s.Receive(s.now, i, s.answer(args))
	case "unproved":
		head := s.answer(nil)
		head.Proves, head.Quorum = 0, logentry.Position{}
		s.Receive(s.now, i, head)
	case "stranded":
		head := s.answer(nil)
		head.Proves, head.Quorum, head.Stranded = 0, logentry.Position{}, s.lastAsk.ID
		s.ReceiveAside(s.now, i, head)
	case "bytes":
		s.Progress(s.now, i)
	case "acknowledged":
		if s.lastAsk.Unsure {
			s.Receive(s.now, i, &feedwire.Acknowledged{Ask: s.lastAsk.ID, Highest: uint64(number(args[0]))})
		}
	case "entries":
		list := slices.Clone(s.entries[number(args[0])+1 : number(args[1])+1])
		if slices.Contains(args, "damaged") {
			list[0].Delta = list[0].Delta[1:]
		}
		s.Receive(s.now, i, &feedwire.Entries{List: list})
	case "excerpt":
		s.Receive(s.now, i, s.excerpt(args))
	case "gone":
		s.Receive(s.now, i, &feedwire.Gone{After: s.copy.position})
	case "grant":
		s.Receive(s.now, i, &feedwire.Grant{Peer: strings.Join(args, "")})
	default:
		panic("unknown command " + verb)
	}
}

func (s *stage) answer(args []string) *feedwire.Head {
	at := s.head()
	if len(args) > 0 {
		at = s.versions[number(args[0])]
	}
	head := &feedwire.Head{Proves: s.lastAsk.ID, Quorum: at.Position, Served: at.Position, Digest: at.Snapshot.Digest(), Part: s.partOf(at)}
	if s.lastAsk.Held.Version <= at.Position.Version {
		head.Knows = s.lastAsk.Held
	}
	return head
}

func (s *stage) excerpt(args []string) *feedwire.Excerpt {
	after, through := s.versions[number(args[0])], s.versions[number(args[1])]
	x := &feedwire.Excerpt{After: after.Position, Through: through.Position, Digest: through.Snapshot.Digest()}
	for _, e := range s.entries[after.Position.Version+1 : through.Position.Version+1] {
		if len(s.tables) == 0 || slices.Contains(s.tables, string(placement.PeekDelta(e.Delta).Table)) {
			x.Deltas = append(x.Deltas, placement.AppendLean(nil, e.Delta))
		}
	}
	if slices.Contains(args, "short") {
		x.Deltas = x.Deltas[:len(x.Deltas)-1]
	}
	if slices.Contains(args, "large") {
		x.Deltas = append(x.Deltas, make([]byte, feedwire.Stride))
	}
	if !slices.Contains(args, "backlog") {
		x.Part = s.partOf(through)
	}
	return x
}

func (s *stage) partOf(log feedtest.Log) feedwire.Part {
	if len(s.tables) == 0 {
		return feedwire.Part{}
	}
	return feedwire.Part{Given: true, Digest: log.Snapshot.DigestOf(s.tables)}
}

func (s *stage) checkpoint(args []string) feedtest.Log {
	log := s.versions[number(args[0])]
	if slices.Contains(args, "forged") {
		log.Snapshot = s.versions[log.Position.Version-1].Snapshot.WithVersion(log.Position.Version)
	}
	log.Snapshot = log.Snapshot.Only(s.tables)
	return log
}

func (s *stage) head() feedtest.Log { return s.versions[len(s.versions)-1] }

func (s *stage) describe() string {
	v, now := &s.view, s.now.Add(s.frozen)
	if v.Refusal != nil {
		return fmt.Sprintf("%v: %s", v.Refusal, s.waiting())
	}
	text := fmt.Sprintf("version %d, %v old", v.Position.Version, now.Sub(v.ProvenAt))
	if v.StaleAt(now) {
		text += ", stale"
	}
	if v.HoldFrom != 0 && now >= v.HoldFrom {
		text += ", queries wait"
	}
	if !s.lastAsk.Ready {
		text += ", writers do not"
	}
	return text
}

func (s *stage) say(format string, args ...any) { fmt.Fprintf(&s.out, format+"\n", args...) }

func (s *stage) Send(i int, msg feedwire.Message) {
	switch msg := msg.(type) {
	case *feedwire.Ask:
		s.lastAsk = msg
	case *feedwire.Subscribe:
		s.say("to %s: subscribe after %d", nameOf(i), msg.After.Version)
	case *feedwire.Unsubscribe:
		s.say("to %s: unsubscribe", nameOf(i))
	case *feedwire.Want:
		s.say("to %s: want a checkpoint, direct %v", nameOf(i), msg.Direct)
	case *feedwire.Done:
		s.say("to %s: done, failed %v", nameOf(i), msg.Failed)
	}
}

func (s *stage) Hangup(i int) { s.say("hang up on %s", nameOf(i)) }

func (s *stage) Fetch(i int, peer string) {
	if peer == "" {
		peer = nameOf(i)
	}
	s.say("fetch from %s", peer)
}

// Publish leaves out views that only have a newer proof.
func (s *stage) Publish(v View) {
	text := fmt.Sprint("serve ", v.Position.Version)
	if v.Refusal != nil {
		text = fmt.Sprint("refuse: ", v.Refusal)
	} else if v.Overdue {
		text += ", overdue"
	}
	if text != s.shown {
		s.shown = text
		s.say("%s", text)
	}
}

func nameOf(i int) string { return "abc"[i : i+1] }

func number(word string) int { return testkit.Must(strconv.Atoi(word)) }
