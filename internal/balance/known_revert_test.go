package balance

import (
	"testing"

	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

func TestARevertBringsBackNoExtraReplicasPastTheBudget(t *testing.T) {
	const budget = 240
	w := grouped(t, "", plain(12)...)
	p, d := newPlanner(), demand{workers: 30, newest: 60}
	w.endure(d, 30, p)
	dropped := w.newest(d.newest)
	drop := placement.TableDelta{Name: "t"}
	for _, s := range dropped {
		drop.Remove = append(drop.Remove, s.Name)
	}
	w.seal(placement.Delta{Tables: []placement.TableDelta{drop}})
	w.endure(d, 30, p) // The heat moves on, and the budget is spent again.
	if w.extra() > budget {
		t.Fatalf("%d extra replicas before the revert", w.extra())
	}

	w.seal(placement.Delta{Tables: []placement.TableDelta{{Name: "t", Put: dropped}}}) // As a revert does.
	reverted := w.extra()
	if w.endure(d, 5, p); w.extra() > budget {
		t.Fatalf("%d extra replicas are left of %d, 5 s after the revert", w.extra(), reverted)
	}
	t.Logf("%d extra replicas after the revert", reverted)
	testkit.KnownBug(t, "a revert brings back extra replicas past their budget, until the balancer removes them", reverted > budget)
}
