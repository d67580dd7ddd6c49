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
