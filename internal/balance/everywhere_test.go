package balance

import "testing"

func TestATableForAllServersFollowsTheFleet(t *testing.T) {
	w, p := even(t, plain(4)...), newPlanner()
	w.set("t", "replicas=all")
	w.says(w.settle(p), "")
	w.want("+120 -0 [60 60 60 60]")
	w.join("")
	w.says(w.settle(p), "")
	w.want("+180 -0 [60 60 60 60 60]")
	w.edit(drain, 1)
	w.says(w.settle(p), "")
	w.want("+180 -60 [60 0 60 60 60]")

	w.edit(kill, 0)
	for range 30 {
		w.round(50, p)
	}
	w.want("+180 -60 [60 0 60 60 60]")
	w.says(w.settle(p), "")
	w.want("+180 -120 [0 0 60 60 60]")
	w.edit(revive, 0)
	w.says(w.settle(p), "")
	w.want("+240 -120 [60 0 60 60 60]")

	w.edit(drain, 0, 2, 3, 4)
	w.says(w.settle(p), "too few servers")
	w.want("+240 -120 [60 0 60 60 60]")
}

func TestADrainingServerHasTheTablesForAllUntilItHasNoOther(t *testing.T) {
	w, p := even(t, plain(4)...), newPlanner()
	w.fill("a", 3, on(0, 1, 2, 3))
	w.set("a", "replicas=all")
	w.edit(drain, 0)
	w.round(1, p)
	w.fill("a", 1, on(1, 2, 3)) // The store picks no draining server.
	for w.round(1, p) {
		w.finishLoads()
		if shared, others := w.sum("a", one)[0], w.sum("t", one)[0]; others > 0 && shared < 4 {
			t.Fatalf("it has %d of the table for all, and still %d other segments", shared, others)
		}
	}
	w.wantAbout(31, 34, 0, 44, 44, 44)
}
