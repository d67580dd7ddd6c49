package main

import (
	"slices"
	"testing"
	"time"
)

func TestForceIsNeededExactlyToAbandonASegment(t *testing.T) {
	drain := func(r *record, server string) {
		changed(r, draining(server), op{Op: "server", Server: server, State: "draining"})
	}
	refusePut := func(r *record, l line) {
		r.Writes = append(r.Writes, &write{
			Change:   change{ID: "refused", Ops: []op{{Op: "put", line: l}}},
			Attempts: []attempt{{span: seconds(66, 66.1), HTTP: 409, Code: "needs_force"}},
		})
	}
	refuseReplace := func(r *record, downServer string, successor line) {
		for _, state := range []string{"down", "up"} {
			changed(r, logLine{Servers: map[string]string{downServer: state}}, op{Op: "server", Server: downServer, State: state})
		}
		r.Writes = append(r.Writes, &write{
			Change:   change{ID: "refused", Ops: []op{{Op: "replace", line: line{key: key{Table: "t"}}, Drop: []string{"a"}, Add: []line{successor}}}},
			Attempts: []attempt{{span: seconds(60.5, 60.6), HTTP: 409, Code: "needs_force"}},
		})
	}
	// Segment a is on y, and b is on x and y.
	for name, c := range map[string]struct {
		edit   func(r *record)
		breaks string
	}{
		"a move to a draining server is refused": {func(r *record) { drain(r, "x"); refusePut(r, held("a", 1, "x")) }, ""},
		"a move to a draining server is made":    {func(r *record) { drain(r, "x"); putLine(r, held("a", 1, "x")) }, "guards"},
		"an add on a draining server is made":    {func(r *record) { drain(r, "x"); putLine(r, held("c", 1, "x")) }, "guards"},
		"only the draining replica is kept":      {func(r *record) { drain(r, "x"); putLine(r, held("b", 2, "x")) }, "guards"},
		"one on draining servers alone is put":   {func(r *record) { drain(r, "y"); putLine(r, held("a", 7, "y")) }, ""},
		"one on draining servers alone is refused": {func(r *record) {
			drain(r, "y")
			refusePut(r, held("a", 7, "y"))
		}, "refusal"},
		"a late load is refused for want of force": {func(r *record) {
			drain(r, "x")
			r.Faults = append(r.Faults, &fault{span: seconds(65, 67), Kind: "pause", Nodes: []string{"z"}, For: 2 * time.Second, Ready: 68 * time.Second})
			refusePut(r, held("c", 1, "x", "z"))
		}, "refusal"},
		"a successor on a down server is refused":      {func(r *record) { refuseReplace(r, "x", held("c", 1, "x")) }, ""},
		"one with a running server too is refused":     {func(r *record) { refuseReplace(r, "x", held("c", 1, "x", "y")) }, "refusal"},
		"one for what could not be queried is refused": {func(r *record) { refuseReplace(r, "y", held("c", 1, "y")) }, "refusal"},
		"a put on an external server alone is refused": {func(r *record) {
			refusePut(r, line{key: key{"t", "a"}, Rows: 1, Offline: []string{outsider}})
		}, ""},
		"a put on an external server alone is made": {func(r *record) {
			putLine(r, line{key: key{"t", "a"}, Rows: 1, Offline: []string{outsider}})
		}, "guards"},
	} {
		r := sound()
		c.edit(r)
		got := check(r).violations
		if (c.breaks == "") != (len(got) == 0) || slices.ContainsFunc(got, func(v violation) bool { return v.rule != c.breaks }) {
			t.Errorf("%s: got %v, want %q broken", name, got, c.breaks)
		}
	}
}
