package gen

import (
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/workload/trace"
)

// Traffic describes everything that happens to a fleet in one run.
type Traffic struct {
	Churn
	QueryRate float64
	Heat      Heat
	// Havoc's seed and duration are those of the Churn.
	Havoc Havoc
	// TableSettings are given to every table, after any others.
	TableSettings map[string]string
}

// Validate refuses traffic that cannot be generated.
func (t Traffic) Validate() error {
	switch {
	case t.Duration <= 0:
		return errors.New("the duration must be positive")
	case !(t.QueryRate >= 0 && t.QueryRate <= 10_000_000 && t.Rate >= 0 && t.Rate <= 1_000_000):
		return errors.New("rates must be from 0 to 10 million queries and 1 million changes a second")
	case t.Burst < 0 || t.Havoc.Count < 0 || t.Havoc.Count > 10_000:
		return errors.New("a burst cannot be negative, and there can be 0 to 10,000 faults")
	}
	for _, kind := range t.Kinds {
		if kind != client.OpServer && !slices.ContainsFunc(weights, func(w weighted) bool { return w.kind == kind }) {
			return fmt.Errorf("op %q is not add, put, move, drop, replace, replica or server", kind)
		}
	}
	for _, kind := range t.Havoc.Kinds {
		if !slices.Contains(trace.FaultKinds, kind) {
			return fmt.Errorf("fault %q is not one of %v", kind, trace.FaultKinds)
		}
	}
	return nil
}

// Trace makes the queries and faults of t. Its changes depend on the placement:
// see [Fleet.Changes].
func (f *Fleet) Trace(t Traffic) trace.Trace {
	t.Havoc.Seed, t.Havoc.Duration = t.Seed, t.Duration
	queries := f.queriesOf(t)
	var setup []client.Op
	if t.Routing {
		setup, queries = f.routingSetup(), f.routed(t.Seed, queries)
	}
	if t.Picks {
		for table := range f.Tables() {
			setup = append(setup, settingsOp(table, map[string]string{"replicas": "3"}))
		}
	}
	if t.TableSettings != nil {
		for table := range f.Tables() {
			setup = append(setup, settingsOp(table, t.TableSettings))
		}
	}
	faults := Faults(t.Havoc)
	if f.Spec.Growing > 0 {
		queries = f.withReadings(t.Seed, queries)
	}
	if f.Spec.Growing > 0 && t.Havoc.Count > 0 {
		faults = f.withStalls(faults, t.Havoc)
		for table := range f.Tables() {
			setup = append(setup, settingsOp(table, map[string]string{"max_lag": faultLag}))
		}
	}
	return trace.Trace{
		Setup:   setup,
		Faults:  faults,
		Queries: queries,
		Recipe:  trace.Recipe{Seed: t.Seed, Segments: f.Spec.Segments, RandomFaults: t.Havoc.Count},
	}
}

func (f *Fleet) queriesOf(t Traffic) iter.Seq2[trace.Query, error] {
	return func(yield func(trace.Query, error) bool) {
		for q := range f.QueriesFrom(0, t.Heat, t.Seed, t.QueryRate) {
			if q.At.Duration() >= t.Duration || !yield(q, nil) {
				return
			}
		}
	}
}
