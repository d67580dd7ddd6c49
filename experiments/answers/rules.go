package main

// This file has the promises. None uses the product's planner, snapshots or DuckDB.

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster"
)

const reflectedWithin, staleAfter = 2 * time.Second, 10 * time.Second

// rule is one promise about each answer, pass or request that it binds.
type rule[T any] struct {
	name  string
	binds func(T) bool
	holds func(T) bool
	// spoil returns a copy that breaks the promise, to show that the rule can fail.
	spoil func(T) T
}

// spoilt returns a spoil that edits a copy of an answer.
func spoilt(edit func(*answer)) func(*answer) *answer {
	return func(a *answer) *answer {
		other := *a
		edit(&other)
		return &other
	}
}

func (r *record) answerRules() []rule[*answer] {
	isWhole := func(a *answer) bool { return a.Status == client.Complete }
	rules := []rule[*answer]{
		{"names its version", (*answer).hasRows, func(a *answer) bool { return r.versions[a.Version].files != nil }, spoilt(func(a *answer) { a.Version = 0 })},
		{"has its version's rows", isWhole, r.hasItsRows, spoilt(func(a *answer) { a.rows.add(&a.question, 1) })},
		{"counts each segment", isCounted, r.countsEachSegment, spoilt(func(a *answer) { a.RuledOut++ })},
		{
			"is of the named version", func(a *answer) bool { return a.hasRows() && a.name != 0 },
			func(a *answer) bool { return a.Named && (a.name == client.CurrentVersion || a.name == a.Version) },
			spoilt(func(a *answer) { a.name = a.Version - 1 }),
		},
		atLeast("meets min_version", func(a *answer) uint64 { return a.least }),
		atLeast("only moves forward", r.servedBefore),
		atLeast("has changes within 2 s", r.due),
		atLeast("has all before age_ms", func(a *answer) uint64 {
			return r.acknowledgedBy(a.judgedAfter.Add(-time.Duration(a.AgeMS+1) * time.Millisecond))
		}),
		atLeast("catches up on a restart", r.beforeRestart),
		staleIf("is stale after a cut", r.wasCutOff),
		staleIf("is stale when old", func(a *answer) bool {
			return a.AgeMS >= staleAfter.Milliseconds() || a.rest >= staleAfter && !a.preview
		}),
	}
	if r.doors[0] == atRouter {
		return append(rules, rule[*answer]{
			"lacks only what it names", func(a *answer) bool { return a.Status == client.Partial },
			func(a *answer) bool { return a.allowPartial && a.Missing.Count > 0 && r.hasItsRows(a) },
			spoilt(func(a *answer) { a.rows.sum++ }),
		})
	}
	seenBy := func(tenant string, a *answer) digest { return a.expect(r.versions[a.Version].files, tenant) }
	return append(rules,
		rule[*answer]{
			"has only its tenant's rows", func(a *answer) bool { return isWhole(a) && seenBy(a.token.tenant, a) != seenBy("", a) },
			r.hasItsRows, spoilt(func(a *answer) { a.rows = seenBy("", a) }),
		},
		rule[*answer]{
			"needs a good token", func(a *answer) bool { return a.token.barred != "" },
			func(a *answer) bool { return !a.hasRows() && a.rows.count == 0 }, spoilt(func(a *answer) { a.Status = client.Complete }),
		},
		rule[*answer]{
			"names no tenant's segment", func(a *answer) bool { return a.token.tenant != "" && a.Missing.Count > 0 },
			func(a *answer) bool { return len(a.Missing.Segments) == 0 }, spoilt(func(a *answer) { a.Missing.Segments = make([]client.MissingSegment, 1) }),
		},
	)
}

// atLeast is the rule that an answer about the present has the version that it owes, if it owes one.
func atLeast(name string, owed func(*answer) uint64) rule[*answer] {
	return rule[*answer]{
		name, func(a *answer) bool { return a.isCurrent() && owed(a) > 0 },
		func(a *answer) bool { return a.Version >= owed(a) }, spoilt(func(a *answer) { a.Version = owed(a) - 1 }),
	}
}

func staleIf(name string, must func(*answer) bool) rule[*answer] {
	return rule[*answer]{name, func(a *answer) bool { return a.hasRows() && must(a) }, func(a *answer) bool { return a.Stale }, spoilt(func(a *answer) { a.Stale = false })}
}

func (r *record) hasItsRows(a *answer) bool {
	read := maps.Clone(r.versions[a.Version].files)
	if a.Status == client.Partial {
		for _, missing := range a.Missing.Segments {
			delete(read, "events/"+missing.Name)
		}
	}
	return a.rows == a.expect(read, a.token.tenant)
}

// isCounted leaves out statements of several parts, and PostgreSQL's notice, which lacks ruled_out.
func isCounted(a *answer) bool {
	return a.hasRows() && a.door != overPostgres && a.Kind != join && a.Kind != subquery
}

func (r *record) countsEachSegment(a *answer) bool {
	return a.Segments+int(a.RuledOut)+a.Missing.Count == a.matching(r.versions[a.Version].files, a.token.tenant)
}

func (r *record) servedBefore(a *answer) (version uint64) {
	for _, other := range r.answers {
		if other.Version > version && other.router == a.router && other.got.Before(a.sent) {
			version = other.Version
		}
	}
	return version
}

func (r *record) acknowledgedBy(at time.Time) (version uint64) {
	for _, p := range r.passes {
		if p.at.Before(at) {
			version = max(version, p.Version)
		}
	}
	return version
}

// faultsOf returns those of one kind that an answer's router had.
func (r *record) faultsOf(a *answer, kind string) (faults []fault) {
	for _, f := range r.faults {
		if f.kind == kind && f.Nodes[0] == a.router {
			faults = append(faults, f)
		}
	}
	return faults
}

// due excuses only a router that was cut off. One that was paused, starved or far from the store must hold its queries.
func (r *record) due(a *answer) uint64 {
	since := a.sent.Add(-reflectedWithin)
	if slices.ContainsFunc(r.faultsOf(a, cluster.Cut), func(f fault) bool { return f.Began.Before(a.sent) && f.Ended.After(since) }) {
		return 0
	}
	return r.acknowledgedBy(since)
}

func (r *record) beforeRestart(a *answer) (version uint64) {
	for _, f := range r.faultsOf(a, cluster.Kill) {
		if f.InForce.Before(a.sent) {
			version = max(version, r.acknowledgedBy(f.Undoing))
		}
	}
	return version
}

// cutLands allows for the signal by which a process learns of a cut.
const cutLands = 500 * time.Millisecond

func (r *record) wasCutOff(a *answer) bool {
	return slices.ContainsFunc(r.faultsOf(a, cluster.Cut), func(f fault) bool {
		return a.judgedAfter.Sub(f.InForce) > staleAfter+cutLands && a.got.Before(f.Undoing)
	})
}

// sameIn reports whether two sets have the same files in a table.
func sameIn(table string, a, b files) bool {
	for _, side := range []files{a, b} {
		for name := range side {
			if strings.HasPrefix(name, table+"/") && a[name] != b[name] {
				return false
			}
		}
	}
	return true
}

func always[T any](T) bool { return true }

// passRule and versionRule tie the store's log, which the oracle reads, to the files that were written.
func (r *record) passRule() rule[pass] {
	return rule[pass]{
		"a pass's version is its folder", always[pass],
		func(p pass) bool { return sameIn(p.Table, p.folder, r.versions[p.Version].files) },
		func(p pass) pass {
			return pass{Table: p.Table, Version: p.Version, folder: withStray(p.folder, p.Table)}
		},
	}
}

func (r *record) versionRule() rule[state] {
	wasWhole := func(table string, s state) bool {
		return slices.ContainsFunc(r.folders, func(folder files) bool { return sameIn(table, folder, s.files) })
	}
	return rule[state]{
		"no version has half a pass", func(s state) bool { return !sameIn("events", s.files, nil) && !sameIn("owners", s.files, nil) },
		func(s state) bool { return wasWhole("events", s) && wasWhole("owners", s) },
		func(s state) state { return state{files: withStray(s.files, "events")} },
	}
}

func withStray(f files, table string) files {
	f = maps.Clone(f)
	f[table+"/stray"] = new(file)
	return f
}

func (r *record) requestRule() rule[request] {
	return rule[request]{
		"only online replicas are asked", func(q request) bool { return len(q.segments) > 0 },
		func(q request) bool {
			return !slices.ContainsFunc(q.segments, func(name string) bool {
				return !slices.Contains(r.versions[q.version].online["events/"+name], q.server)
			})
		},
		func(q request) request { return request{"another", q.version, q.segments} },
	}
}
