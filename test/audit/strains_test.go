package main

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"
)

// swapTwice imports two files of two segments, as versions 4 and 5, and answers on the second.
func swapTwice(r *record) *exchange {
	var old []key
	for n := range int64(2) {
		var file []line
		var keys []key
		for _, name := range []string{"p", "q"} {
			keys = append(keys, key{swapped, fmt.Sprint(name, n)})
			file = append(file, line{key: keys[len(keys)-1], Rows: 10 + 10*n, Replicas: []string{"x"}})
		}
		performed(r, logLine{Put: file, Remove: old}, &task{Kind: "import", File: file})
		old = keys
	}
	sum := newSegment(line{key: old[0]}).hash + newSegment(line{key: old[1]}).hash
	return answerAt(r, query{Table: swapped}, answer{Segments: 2, Rows: 40, Checksum: fmt.Sprintf("%016x", sum)})
}

// answerAt adds a complete answer on the last version.
func answerAt(r *record, q query, a answer) *exchange {
	a.Status, a.Version = "complete", new(r.Log[len(r.Log)-1].Version)
	x := &exchange{span: seconds(69, 69.1), Router: "r", Query: q, HTTP: 200, Answer: a}
	r.Answers = append(r.Answers, x)
	return x
}

func balanced(r *record, entry logLine) {
	entry.Writer = "balance:user@host (127.0.0.1)"
	next(r, entry)
}

// aim makes version 4, which sets a target of 2, and 5, in which the balancer gives a its second replica.
func aim(r *record) {
	changed(r, logLine{}, setting("t", "replicas", "2"))
	balanced(r, logLine{Put: []line{held("a", 1, "x", "y")}})
}

// move has the balancer move b from x to z, in two versions.
func move(r *record) {
	aim(r)
	balanced(r, logLine{Put: []line{held("b", 2, "x", "y", "z")}})
	balanced(r, logLine{Put: []line{held("b", 2, "y", "z")}})
}

// relieved has the balancer put b on z too, and then a writer's op lead to a listing.
func relieved(r *record, o op, online []string, offline ...string) {
	r.Extra = 1
	aim(r)
	balanced(r, logLine{Put: []line{held("b", 2, "x", "y", "z")}})
	l := o.line
	l.Replicas, l.Offline = online, offline
	changed(r, logLine{Put: []line{l}}, o)
}

// born is a new segment that names x and y, and is listed offline on some others.
func born(r *record, offline ...string) {
	relieved(r, op{Op: "add", line: held("n", 1, "x", "y")}, []string{"x", "y"}, offline...)
}

// relisted has a writer name two servers for b, which is then online on some.
func relisted(r *record, first, second string, online ...string) {
	relieved(r, op{Op: "replicas", line: held("b", 2, first, second)}, online)
}

// copyOf gives a segment a lasting third replica, in a table of so many more segments of one row.
func copyOf(r *record, rows int64, others int) {
	r.Extra = 0.05
	for n := range others {
		r.Placement = append(r.Placement, held(fmt.Sprint("other", n), 1, "x", "y"))
	}
	r.Placement = append(r.Placement, held("hot", rows, "x", "y"))
	aim(r)
	balanced(r, logLine{Put: []line{held("hot", rows, "x", "y", "z")}})
	changed(r, logLine{}, setting("t", "policy", "balanced"))
	r.Answers, r.Reads = nil, nil
	answerAt(r, query{Table: "t", Segments: []string{}}, answer{Checksum: "0000000000000000"})
}

func picked(r *record, name string, servers ...string) {
	aim(r)
	changed(r, logLine{Put: []line{held(name, 2, servers...)}}, op{Op: "put", line: held(name, 2)})
}

func days(table string, first, end int64) line {
	return line{key: key{table, fmt.Sprint(table, first)}, Start: new(first * day), End: new(end * day), Replicas: []string{"x"}}
}

// stitch has the history take day 0 over from a live table of days 0 and 1. It is day 4, and retention drops day 0 of another table.
func stitch(r *record) *exchange {
	r.Date = 4 * day
	putLine(r, days(present, 0, 1))
	putLine(r, days(present, 1, 2))
	putLine(r, days(past, 0, 1))
	putLine(r, days(aging, 0, 1))
	changed(r, logLine{Remove: []key{{present, present + "0"}}}, op{Op: "drop", line: line{key: key{present, present + "0"}}})
	balanced(r, logLine{Remove: []key{{aging, aging + "0"}}})
	return answerAt(r, query{Table: stitched, Explain: true}, answer{Segments: 2, Plan: map[string][]string{"x": {past + "0", present + "1"}},
		Halves: []half{{Table: past}, {Table: present}}})
}

// join makes a hybrid table of a history of day 0 and a live table of days 1 and 2, and then asks for one more change.
func join(r *record, ops []op, code string) {
	putLine(r, days(past, 0, 1))
	for n := range int64(2) {
		putLine(r, days(present, n+1, n+2))
	}
	changed(r, logLine{}, setting(stitched, "history_table", past, "live_table", present, "handover", "segments"))
	if code != "" {
		r.Writes = append(r.Writes, &write{Change: change{Ops: ops}, Attempts: []attempt{{span: seconds(69, 69.1), HTTP: cmp.Or(map[string]int{"invalid": 400}[code], 409), Code: code}}})
		return
	}
	var entry logLine
	for _, o := range ops {
		switch o.Op {
		case "put":
			entry.Put = append(entry.Put, o.line)
		case "drop":
			entry.Remove = append(entry.Remove, o.key)
		}
	}
	changed(r, entry, ops[0])
	r.Writes[len(r.Writes)-1].Change.Ops = ops
}

func TestAChangeToAHybridTableIsRefusedExactlyAsDocumented(t *testing.T) {
	pushed := func(from, to int64) op { return op{Op: "put", line: days(past, from, to)} }
	dropped := func(table string, n int64) op { return op{Op: "drop", line: line{key: days(table, n, n+1).key}} }
	for name, c := range map[string]struct {
		ops  []op
		code string
	}{
		"the next day":          {[]op{pushed(1, 2), dropped(present, 1)}, ""},
		"a backfill":            {[]op{pushed(-1, 0), backfill(stitched)}, ""},
		"an old day goes":       {[]op{dropped(past, 0)}, ""},
		"its source is left in": {[]op{pushed(1, 2)}, "invalid"},
		"another day goes":      {[]op{pushed(1, 2), dropped(present, 2)}, "invalid"},
		"a live day goes early": {[]op{dropped(present, 1)}, "needs_force"},
		"or beside a backfill":  {[]op{pushed(1, 2), dropped(present, 1), backfill(stitched)}, "needs_force"},
	} {
		for code, rule := range map[string]string{"": "guards", "invalid": "refusal", "changed": "refusal", "needs_force": "refusal"} {
			r := sound()
			r.Date = 4 * day
			join(r, c.ops, code)
			got, wrong := check(r).violations, code != c.code
			if wrong != (len(got) > 0) || wrong && got[0].rule != rule {
				t.Errorf("%s, with the code %q: %v", name, code, got)
			}
		}
	}
}

// revertMoved reverts the replace of a by c, after c has moved.
func revertMoved(r *record, entry logLine, kept int) {
	replaceA(r)
	changed(r, logLine{Put: []line{held("c", 1, "x")}}, op{Op: "move", line: line{key: key{"t", "c"}}, From: "y", To: "x"})
	performed(r, entry, &task{Kind: "revert", Undoes: 4, Reply: taskReply{Kept: kept}})
}

// restored turns the record into a ledger, whose restore from 0 s to 10 s undid the add of b and named it.
func restored(r *record) {
	r.Ledger, r.Writes, r.Answers = true, r.Writes[:1], r.Answers[:3]
	r.Restores = []*restore{{span: seconds(0, 10), Report: `{"orphans":[{"table":"t","segment":"b"}]}`}}
	r.Reads[0].Lines = r.Reads[0].Lines[:1]
}

func slowed(r *record) {
	r.Routers = []string{slowRouter}
	r.Faults, r.Answers = nil, r.Answers[:3]
	for _, x := range r.Answers {
		x.Router = slowRouter
	}
}

var strainCorruptions = map[string]func(r *record){
	"lag: a slow link is no excuse": func(r *record) { slowed(r); r.Answers[2].Answer = r.Answers[0].Answer },
	"lag: an import is late": func(r *record) {
		*swapTwice(r).Answer.Version = 4
	},
	"excuse: stale on an idle slow link": func(r *record) { slowed(r); r.Answers[2].Answer.Stale = true },
	"generation: the drops come later": func(r *record) {
		swapTwice(r)
		drops := r.Log[3].Remove
		r.Log[3].Remove = nil
		next(r, logLine{Writer: r.Log[3].Writer, Remove: drops})
	},
	"generation: an interrupted import shows": func(r *record) {
		swapTwice(r)
		r.Log[3].Put, r.Tasks[1].Reply.Version = r.Log[3].Put[:1], 0
	},
	"generation: an answer has both": func(r *record) { a := &swapTwice(r).Answer; a.Segments, a.Rows = 4, 60 },
	"revert: a move keeps a segment": func(r *record) {
		revertMoved(r, logLine{}, 2)
		changed(r, logLine{Remove: []key{{"t", "c"}}}, op{Op: "drop", line: line{key: key{"t", "c"}}})
	},
	"target: a replica too few": func(r *record) { aim(r); balanced(r, logLine{Put: []line{held("b", 2, "x")}}) },
	"target: the new one is not online yet": func(r *record) {
		move(r)
		r.Log[5].Put[0].Replicas, r.Log[5].Put[0].Offline = []string{"y"}, []string{"z"}
	},
	"target: the new one is on a down server": func(r *record) { move(r); r.Log[0].Servers = map[string]string{"z": "down"} },
	"atomic: the balancer alters data":        func(r *record) { aim(r); r.Log[3].Put[0].Rows++ },
	"atomic: the balancer has no target":      func(r *record) { balanced(r, logLine{Put: []line{held("a", 1, "x", "y")}}) },
	"heals: a target is never met":            func(r *record) { changed(r, logLine{}, setting("t", "replicas", "2")) },
	"extra: too many":                         func(r *record) { copyOf(r, 0, 1) },
	"extra: too large":                        func(r *record) { copyOf(r, 100, 50) },
	"atomic: born on a stranger":              func(r *record) { born(r, "w") },
	"atomic: born with no balancer for heat":  func(r *record) { born(r, "z"); r.Extra = 0 },
	"atomic: born online on an extra alone":   func(r *record) { relieved(r, op{Op: "add", line: held("n", 1, "x", "y")}, []string{"z"}, "x", "y") },
	"atomic: born without a named server":     func(r *record) { relieved(r, op{Op: "add", line: held("n", 1, "x", "y")}, []string{"x"}, "z") },
	"atomic: born on more than its neighbour": func(r *record) {
		relieved(r, op{Op: "add", line: held("n", 1, "w", "x")}, []string{"w", "x"}, "y", "z")
	},
	"atomic: a removal is undone":           func(r *record) { relisted(r, "x", "y", "x", "y", "z") },
	"atomic: a move keeps more than it had": func(r *record) { relisted(r, "w", "x", "w", "x", "y", "z") },
	"atomic: a move is online on an extra alone": func(r *record) {
		relieved(r, op{Op: "replicas", line: held("b", 2, "v", "w")}, []string{"z"}, "v", "w")
	},
	"atomic: a guarded move keeps an extra": func(r *record) {
		relisted(r, "w", "x", "w", "x", "z")
		r.Writes[len(r.Writes)-1].Change.IfVersion = r.Log[len(r.Log)-2].Version
	},
	"picked: one server of two":       func(r *record) { picked(r, "c", "x") },
	"atomic: a put loses its servers": func(r *record) { picked(r, "b", "y", "z") },
	"retention: too young":            func(r *record) { stitch(r); r.Date = 3 * day },
	"retention: the history":          func(r *record) { stitch(r); r.Log[len(r.Log)-1].Remove[0] = key{past, past + "0"} },
	"seam: a day is in neither half":  func(r *record) { stitch(r).Answer.Halves[0].End = new(day / 2) },
	"seam: a day is in both": func(r *record) {
		x := stitch(r)
		putLine(r, days(present, 0, 1))
		x.Answer.Segments, x.Answer.Plan["x"] = 3, append(x.Answer.Plan["x"], present+"0")
		answerAt(r, x.Query, x.Answer)
	},
	"roles: a reader writes":          func(r *record) { r.Knocks = []knock{{Role: "reader", Needs: "writer", HTTP: 400}} },
	"roles: a reader is refused":      func(r *record) { r.Knocks = []knock{{Role: "reader", Needs: "reader", HTTP: 403}} },
	"restore: a silent report":        func(r *record) { restored(r); r.Restores[0].Report = `{"orphans":[{"segment":"bb"}]}` },
	"durable: lost outside a restore": func(r *record) { restored(r); r.Restores[0].From = 5 * time.Second },
	"order: a restore issues a version again": func(r *record) {
		again := r.Writes[1]
		restored(r)
		again.Attempts[0].Version, r.Writes = 2, append(r.Writes, again)
	},
}

func TestSoundStrainsPass(t *testing.T) {
	for name, extend := range map[string]func(r *record){
		"slow": slowed, "swap": func(r *record) { swapTwice(r) }, "move": move, "stitch": func(r *record) { stitch(r) }, "restore": restored,
		"born": func(r *record) { born(r, "z") }, "kept": func(r *record) { relisted(r, "w", "x", "w", "x", "y") },
		"extra": func(r *record) { copyOf(r, 1, 50) }, "picked": func(r *record) { picked(r, "c", "x", "z") }, "put": func(r *record) { picked(r, "b", "x", "y") },
		"revert": func(r *record) { revertMoved(r, logLine{Remove: []key{{"t", "c"}}, Put: []line{held("a", 1, "y")}}, 0) },
	} {
		r := sound()
		extend(r)
		if v := check(r); len(v.violations) > 0 {
			t.Errorf("%s: %v", name, v.violations)
		}
	}
}

func TestOnlyADropByRetentionCountsAsExpired(t *testing.T) {
	handedOver, expired := sound(), sound()
	putLine(handedOver, days(aging, 0, 1))
	join(handedOver, []op{{Op: "put", line: days(past, 1, 2)}, {Op: "drop", line: line{key: days(present, 1, 2).key}}}, "")
	stitch(expired)
	if without, with := check(handedOver).kinds["expired"], check(expired).kinds["expired"]; without != 0 || with != 1 {
		t.Errorf("it counts %d after a handover alone, and %d after a drop by retention", without, with)
	}
}

func TestOnlyABreakExcusesAHeldQuery(t *testing.T) {
	for name, c := range map[string]struct {
		faults  []*fault
		excused bool
	}{"a full link": {}, "and a lost member": {[]*fault{{Kind: "kill", Nodes: []string{"store-0"}, span: seconds(4, 5), Ready: 6 * time.Second}}, true}} {
		r := &record{Faults: c.faults, Healed: time.Minute, Tasks: []*task{{span: seconds(1, 9), File: make([]line, 1001)}}}
		judge := &checker{record: r}
		judge.checkService(&exchange{span: seconds(7, 8), Router: slowRouter, Query: query{Timeout: 300}, HTTP: 503,
			Answer: answer{Status: "refused", Reason: "not_ready", Age: 3000}}, newTimes(r))
		if (len(judge.violations) == 0) != c.excused {
			t.Errorf("%s: %v", name, judge.violations)
		}
	}
}

func TestASlowRouterMayLackOnlyAVersionThatIsNotDue(t *testing.T) {
	const excused = "on its way"
	for name, edit := range map[string]func(r *record, x *exchange){
		excused:             func(*record, *exchange) {},
		"due":               func(r *record, _ *exchange) { r.Tasks[0].span = seconds(1, 4.9) },
		"with no wait":      func(_ *record, x *exchange) { x.span = seconds(5, 6.9) },
		"on an idle link":   func(r *record, _ *exchange) { r.Tasks[1].File = nil },
		"on a fast link":    func(r *record, x *exchange) { r.Routers[0], x.Router = "r", "r" },
		"called gone":       func(_ *record, x *exchange) { x.HTTP, x.Answer.Reason = 410, "version_gone" },
		"past that version": func(_ *record, x *exchange) { *x.Answer.Version = 6 },
	} {
		r := &record{Routers: []string{slowRouter}, Tasks: []*task{{span: seconds(1, 9), Reply: taskReply{Version: 5}}, {span: seconds(1, 9), File: make([]line, 1001)}}}
		x := &exchange{span: seconds(5, 7), Current: 5 * time.Second, Router: slowRouter, Query: query{Version: 5}, HTTP: 503,
			Answer: answer{Status: "refused", Reason: "behind", Version: new(int64(4))}}
		edit(r, x)
		judge := &checker{record: r}
		judge.checkRetry(x, newTimes(r))
		if (len(judge.violations) == 0) != (name == excused) {
			t.Errorf("%s: %v", name, judge.violations)
		}
	}
}

// strained runs a light audit, which must have tried each of these.
func strained(t *testing.T, cfg config, kinds ...string) {
	cfg.duration, cfg.stores, cfg.routers, cfg.faults, cfg.bulk, cfg.gap = 2*wave, 3, 2, 3, 100, 200*time.Millisecond
	if v := audit(t, cfg); slices.ContainsFunc(kinds, func(kind string) bool { return v.kinds[kind] == 0 }) {
		t.Errorf("some of %v left nothing to check", kinds)
	}
}

func TestSlowRouterHasEachChangeInTime(t *testing.T) {
	strained(t, config{seed: 5, slow: true}, "slow_deadlines")
}

func TestTableHasOneGenerationThroughImportsAndReverts(t *testing.T) {
	strained(t, config{seed: 6, swaps: true}, "switches")
}

func TestBalancersUnderTLSKeepTargetsAndRows(t *testing.T) {
	strained(t, config{seed: 7, balancer: true, extra: 0.05, tls: true}, "balanced", "extra", "expired", "knocks")
}

// This seed starts with a restore while the routers are cut off, which undoes acknowledged drops.
func TestARestoreNamesEveryChangeThatItUndoes(t *testing.T) {
	strained(t, config{seed: 1, restores: true}, "restores", "regroups", "undone")
}
