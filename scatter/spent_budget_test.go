package scatter_test

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/scatter"
)

// slowFleet has two replicas that each take so long, and has learnt that.
func slowFleet(t *testing.T, takes time.Duration) *fleet {
	f := newFleet(t, source(segment(1, 0, 1)), scatter.Config{})
	f.takes = func(placement.ServerID, int) time.Duration { return takes }
	return f.learn(1)
}

func TestASlowKindOfQueryLeavesAStuckEngineThoughTheBudgetIsSpent(t *testing.T) {
	f := slowFleet(t, 200*ms)
	impatient := firstOf(1)
	impatient.Timeout = 250 * ms
	for range 500 {
		f.run(impatient)
	}
	began, stuck := f.now, f.ask(firstOf(1)).one()
	other := f.beside()
	other.now = f.now.Add(time.Second)
	q := firstOf(1)
	q.Retry = &scatter.Retry{Version: f.Snapshot().Version()}
	server, _ := f.Snapshot().Server(stuck.Server)
	q.Retry.Exclude = []string{server.Name}
	other.run(q)

	retries := f.waitFor(stuck.Server)
	if waited := f.now.Sub(began); len(retries) == 0 || waited > scatter.DefaultTimeout/2 {
		t.Fatalf("%d retries after %v", len(retries), waited)
	}
	f.answer(retries[0], 200*ms)
	f.wantAll(1)
}

func TestAnImpatientQueryOfASlowKindRestsNoServerForOthers(t *testing.T) {
	f := slowFleet(t, 400*ms)
	patient := firstOf(1)
	patient.Affinity = "a key"
	f.run(patient)
	usual := f.asked[0].Server

	impatient := patient
	impatient.Timeout = 300 * ms
	if first := f.ask(impatient).one(); first.Server != usual || len(f.waitFor(usual)) == 0 {
		t.Fatal("the impatient query did not try its usual server, and then another")
	}
	if f.beside().ask(patient).one().Server != usual {
		t.Error("a server that was on time was avoided")
	}
}
