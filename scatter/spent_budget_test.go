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

func TestADoubtedServerDoesNotHaveAllItsSlowRequestsHedgedPastTheBudget(t *testing.T) {
	const queries, firstCredit = 1000, 200
	f := newFleet(t, source(segment(1, 0, 1, 2)), scatter.Config{}).learn(1)
	onOne := firstOf(1)
	onOne.Affinity = "a key"
	var slow []*fleet
	for range queries {
		other := f.beside()
		other.ask(onOne).one()
		slow = append(slow, other)
	}
	// One more request fails there. The server goes on beating, but has no reply to end the doubt with.
	failed := f.ask(onOne).one()
	f.Fail(f.now, failed.Ticket)

	hedges := 0
	for _, other := range slow {
		other.now = f.now.Add(time.Second)
		other.beat(failed.Server)
		other.Tick(other.now)
		hedges += len(other.requests())
	}
	if hedges == 0 || hedges > firstCredit+1 {
		t.Errorf("%d hedges, want 1 to %d", hedges, firstCredit+1)
	}
}
