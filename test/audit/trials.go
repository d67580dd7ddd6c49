package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"time"
)

// trial hands a table's rows from one server to another, takes them from the second, and tries to give up the first.
type trial struct {
	Table  string
	Story  []string // what was done, for whoever reads a violation
	Wanted span     // from the add's acknowledgement until the trial let the rows go; empty if there was none
	// Owed is how far a stream's old copy had read, some while before the change that gave it up was sent.
	// Read is how far its successor had, once that change was acknowledged.
	Owed, Read int64
}

// bench runs one trial after another, on three servers of its own.
type bench struct {
	*clients
	engines *engines
	servers [3]*sidecar

	*trial
	rng   *rand.Rand
	lines []line // the table's, as far as acknowledgements tell
	err   error
}

// choose picks the trial's next turn.
func (b *bench) choose(what string, options ...string) string {
	chosen := pick(b.rng, options)
	b.Story = append(b.Story, fmt.Sprintf("%s=%s at %v", what, chosen, b.now().Round(time.Second/10)))
	return chosen
}

// during runs a step while a server has some fault.
func (b *bench) during(s *sidecar, step func()) {
	kind, undone := b.choose(s.Name, sidecarFaults...), make(chan error)
	wait := time.Duration(b.rng.Int64N(int64(20 * time.Millisecond))) // So some faults come in the middle of a load.
	lasts := pick(b.rng, []time.Duration{0, time.Second, 5 * time.Second})
	time.AfterFunc(wait, func() { undone <- s.suffer(kind, lasts) })
	step()
	b.err = errors.Join(b.err, <-undone)
}

// insist sends a change afresh, a few times.
func (b *bench) insist(ch change) bool {
	for end := b.now() + 8*time.Second; b.now() < end; time.Sleep(time.Second) {
		if b.commit(b.rng, ch) {
			return true
		}
	}
	return false
}

func (b *bench) awaitServers() {
	eventually(15*time.Second, func() bool {
		return !slices.ContainsFunc(b.servers[:], func(s *sidecar) bool { return !b.ready(s.node) })
	})
}

func (b *bench) runTrial(rng *rand.Rand) error {
	b.trial, b.rng = &trial{Table: fmt.Sprint("trial-", b.ids.Add(1))}, rng
	keep(b.record, &b.record.Trials, b.trial)
	rng.Shuffle(len(b.servers), func(i, j int) { b.servers[i], b.servers[j] = b.servers[j], b.servers[i] })
	b.awaitServers()
	for _, s := range b.servers {
		b.err = errors.Join(b.err, s.saveDisk())
	}
	b.awaitServers()
	if b.stock() {
		b.Wanted.From = b.now()
		b.endanger()
		b.Wanted.To = b.now()
	}
	b.clear()
	return b.err
}

// stock gives the first server the table. The sizes lie on either side of those at which the ledger stops naming segments, and imports are staged.
func (b *bench) stock() bool {
	shape := b.choose("table", "stream", "stream", "one", "dozens", "hundreds", "thousands")
	b.lines = make([]line, max(1, map[string]int{"dozens": 70, "hundreds": 600, "thousands": 2500}[shape]))
	for i := range b.lines {
		uri := fmt.Sprint(b.Table, "/", i)
		b.lines[i] = line{key: key{Segment: fmt.Sprint("s", i)}, URI: uri, Content: uri + strings.Repeat(".", 450),
			Growing: shape == "stream", Replicas: []string{b.servers[0].Name}}
	}
	return b.insist(change{Ops: []op{{Op: "replace", line: line{key: key{Table: b.Table}}, Add: b.lines}}})
}

func (b *bench) endanger() {
	first, heir := b.servers[0], b.servers[1]
	remount := func() {}
	away := b.choose("volume", "stays", "away") == "away"
	if away {
		remount = b.engines.unmount(first.Name)
		b.during(first, func() { nap(b.rng, 3*time.Second) })
	}
	defer remount()
	if b.lines[0].Growing && !away {
		b.handOverToLaggard(first, heir)
	} else {
		b.during(heir, func() { b.handOver(heir) })
	}
	if b.choose("handovers", "one", "two") == "two" {
		heir = b.servers[2]
		b.during(first, func() { b.handOver(heir) })
	}
	if away { // What it has loaded anew is unloaded meanwhile, so only heirs speak for its volume.
		time.Sleep(custodyGrace + 3*time.Second)
	}

	b.engines.bar(b.Table, true)
	lost := pick(b.rng, b.lines).URI
	for _, s := range b.servers[1:] {
		b.engines.destroy(s.Name, lost)
	}
	b.during(pick(b.rng, []*sidecar{first, heir}), func() { time.Sleep(blind) })
	if b.choose("remount", "now", "later") == "now" {
		remount()
	}
	b.do(b.rng, op{Op: "drain", Server: first.Name})
	time.Sleep(custodyGrace + time.Second)

	first.process.kill()
	time.Sleep(2 * time.Second)
	retire := change{Ops: []op{{Op: "retire_server", Server: first.Name}}}
	retired := b.commit(b.rng, retire)
	b.engines.bar(b.Table, false)
	b.err = errors.Join(b.err, heir.suffer("kill", 0)) // Or it could be 10 s before it tries its load again.
	if retired || b.insist(retire) {
		remount()
		b.engines.destroy(first.Name, "")
		b.err = errors.Join(b.err, first.suffer("wipe", 0))
	} else {
		b.err = errors.Join(b.err, first.start())
	}
}

// handOverToLaggard stalls the heir as the store stops hearing the stream's server, which reads on.
func (b *bench) handOverToLaggard(from, to *sidecar) {
	time.AfterFunc(5*time.Second, b.engines.halt(to.Name))
	go from.link.cut(mute, 5*time.Second)
	time.Sleep(3 * time.Second)
	owed := b.engines.progressOf(from.Name) - reportAge.Milliseconds()
	if b.handOver(to) {
		b.Owed, b.Read = owed, b.engines.progressOf(to.Name)
	}
}

// handOver gives all of the table's rows to one server, under their own names or new ones.
func (b *bench) handOver(to *sidecar) (made bool) {
	how := b.choose("by", "move", "replace", "import", "revert")
	next, swap := slices.Clone(b.lines), op{Op: "replace", line: line{key: key{Table: b.Table}}}
	var moves []op
	for i, l := range b.lines {
		moves = append(moves, op{Op: "move", line: line{key: key{b.Table, l.Segment}}, From: l.Replicas[0], To: to.Name})
		swap.Drop = append(swap.Drop, l.Segment)
		next[i].Replicas = []string{to.Name}
		if how != "move" {
			next[i].Segment += "+"
		}
	}
	swap.Add = next
	switch how {
	case "move":
		made = b.insist(change{Ops: moves})
	case "import":
		made = b.importTwice(next)
	case "revert": // and then the same again
		version := b.version(b.rng, change{Ops: []op{swap}})
		if made = version != 0 && b.revert(context.Background(), b.rng, version) == 0; made {
			break
		}
		fallthrough
	default:
		made = b.insist(change{Ops: []op{swap}})
	}
	if made {
		b.lines = next
	}
	return made
}

// importTwice hangs up on the first run.
func (b *bench) importTwice(lines []line) bool {
	file := slices.Clone(lines)
	for i := range file {
		file[i].Table = b.Table
	}
	var version int64
	for _, patience := range []time.Duration{time.Duration(b.rng.Int64N(int64(200 * time.Millisecond))), 15 * time.Second} {
		ctx, cancel := context.WithTimeout(context.Background(), patience)
		version = b.importFile(ctx, b.rng, file)
		cancel()
	}
	return version != 0
}

// clear leaves the servers with nothing that could bar the next trial's drain.
func (b *bench) clear() {
	b.commit(b.rng, change{Ops: []op{{Op: "drop_table", line: line{key: key{Table: b.Table}}}}, Force: true})
	for _, s := range b.servers {
		if !b.ready(s.node) {
			continue
		}
		b.do(b.rng, op{Op: "server", Server: s.Name, State: "up"})
		request, _ := http.NewRequest(http.MethodDelete, s.URL+"/v1/holdings/orphans", nil) // The URL has just been used.
		if response, err := b.client.Do(request); err == nil {
			response.Body.Close()
		}
	}
}
