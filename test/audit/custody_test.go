package main

import (
	"testing"
	"time"
)

// handedOver turns the record into a ledger with one trial. Server x has its rows from 1 s on, and y from 2 s until they are lost at 10 s.
func handedOver(r *record) (x, y *holding) {
	restored(r)
	x = &holding{span: span{time.Second, never}, Server: "x", Table: "trial", Data: "rows"}
	y = &holding{span: seconds(2, 10), Server: "y", Table: "trial", Data: "rows"}
	r.Trials, r.Holdings = []*trial{{Table: "trial", Wanted: seconds(1, 60)}}, []*holding{x, y}
	return x, y
}

func (h *holding) unloadAt(second time.Duration) { h.To, h.Unloaded = second*time.Second, true }

func dismiss(r *record, how string, at float64) {
	r.Writes = append(r.Writes, &write{Change: change{ID: how, Ops: []op{{Op: how, Server: "x"}}}, Attempts: []attempt{{span: seconds(at, at+0.1), HTTP: 200, Version: 9}}})
}

func repeated(r *record, a attempt) {
	restored(r)
	a.span = seconds(20, 21)
	r.Writes[0].Attempts = append(r.Writes[0].Attempts, a)
}

var custodyCorruptions = map[string]func(r *record){
	"custody: the last copy is unloaded":   func(r *record) { x, _ := handedOver(r); x.unloadAt(16) },
	"custody: both copies are unloaded":    func(r *record) { x, y := handedOver(r); y.unloadAt(10); x.unloadAt(11) },
	"custody: the other's volume is away":  func(r *record) { x, y := handedOver(r); y.Away = true; x.unloadAt(5) },
	"custody: its server is drained":       func(r *record) { handedOver(r); dismiss(r, "drain", 16) },
	"custody: retired without its volume":  func(r *record) { x, _ := handedOver(r); x.Away = true; dismiss(r, "retire_server", 16) },
	"custody: a successor has read less":   func(r *record) { handedOver(r); r.Trials[0].Owed, r.Trials[0].Read = 2, 1 },
	"progress: no trial was refused":       func(r *record) { handedOver(r); r.Custody = true },
	"once: made again after a restore":     func(r *record) { repeated(r, attempt{HTTP: 200, Version: 9}) },
	"once: judged again after a restore":   func(r *record) { repeated(r, attempt{HTTP: 400, Code: "invalid"}) },
	"covers: a ledger's segment is unseen": func(r *record) { restored(r); r.Censuses = []census{{Version: 2, Segments: 3, Rows: 3}} },
	"covers: a ledger has other rows":      func(r *record) { restored(r); r.Censuses = []census{{Version: 2, Segments: 2, Rows: 4}} },
	"ids: issued again after a restore":    func(r *record) { restored(r); r.Loads = []loaded{{7, held("a", 1)}, {7, held("b", 1)}} },
	"stale: cut off one way": func(r *record) {
		r.Faults[0].Kind = mute
		r.Answers[3].Answer.Stale, r.Answers[3].Answer.Age = false, 10_000
	},
}

func TestACopyMayGoWhileTheStoreHasYetToMissTheOther(t *testing.T) {
	r := sound()
	x, _ := handedOver(r)
	dismiss(r, "drain", 13)
	x.unloadAt(14)
	r.Censuses = []census{{Version: 2, Segments: 2, Rows: 3}}
	if v := check(r); len(v.violations) > 0 {
		t.Error(v.violations)
	}
}
