package check

import (
	"fmt"
	"maps"
	"slices"
	"sync"
)

// Rule names something that a history must obey.
type Rule string

// The rules. The first six are the five promises.
const (
	Covers      Rule = "covers"      // 1: an answer accounts for exactly the segments of its version.
	Forward     Rule = "forward"     // 2: a router's versions never go back.
	Lag         Rule = "lag"         // 3: a connected router has a change within 2 s.
	Freshness   Rule = "freshness"   // 4: a view that is old or lacks a due change is marked stale, and age_ms is true.
	Barrier     Rule = "barrier"     // 4: a restarted router catches up before it answers.
	Replica     Rule = "replica"     // 5: queries go only to replicas listed as online.
	Durable     Rule = "durable"     // The log is dense, and holds exactly what was acknowledged.
	Unexplained Rule = "unexplained" // Only a fault may cost an answer, a change or a replica.
	LastCopy    Rule = "last_copy"   // A listed segment never loses its last real copy.
	Repeatable  Rule = "repeatable"  // One version never gives two results for one query.
	Shared      Rule = "shared"      // A query that shares a run keeps its own request id and limits.
	Strict      Rule = "strict"      // Under strict_groups, only a server with the whole partition is asked.
	Revert      Rule = "revert"      // A revert undoes its run, all of it, and nothing that came later.
	Drain       Rule = "drain"       // A drain strands nothing, and waits for or names every router.
	Import      Rule = "import"      // An import makes its table what the file says.
	Generation  Rule = "generation"  // A table that is swapped whole shows one generation, and all of it.
	Gap         Rule = "gap"         // No row falls between a hybrid table's halves.
	Needless    Rule = "ruled_out"   // An answer rules out only segments that cannot matter, and counts them.
	Balancer    Rule = "balancer"    // The balancer only moves replicas, and drops what has expired.
	Restore     Rule = "restore"     // A restore that can roll forward loses nothing.
)

// Violation is one breach of a rule.
type Violation struct {
	Rule   Rule   `json:"rule"`
	Detail string `json:"detail"`
}

const examplesKept = 5

// findings counts violations, and keeps a few of each rule.
type findings struct {
	mu       sync.Mutex
	counts   map[Rule]int
	examples map[Rule][]Violation
}

func (f *findings) flag(rule Rule, format string, args ...any) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.counts == nil {
		f.counts, f.examples = map[Rule]int{}, map[Rule][]Violation{}
	}
	if f.counts[rule]++; f.counts[rule] <= examplesKept {
		f.examples[rule] = append(f.examples[rule], Violation{rule, fmt.Sprintf(format, args...)})
	}
}

func (f *findings) addTo(r *Report) {
	r.ByRule = f.counts
	for _, rule := range slices.Sorted(maps.Keys(f.counts)) {
		r.Violations += f.counts[rule]
		r.Examples = append(r.Examples, f.examples[rule]...)
	}
}
