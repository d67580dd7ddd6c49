package balance

import "testing"

// A server is given fewer loads at once than half of the partition.
func TestALongStrictPartitionIsCopiedWholeAndLeavesNoPartCopies(t *testing.T) {
	limits := Defaults.Limits
	limits.Extra, limits.MaxLoading = 0.3, 100
	w, p := grouped(t, "policy=strict_groups", plain(12)...), NewPlanner(limits)
	for second := range 60 {
		for id := range serverID(12) {
			w.broken[id] = second%8 > 0 // Each batch of loads outlasts several plans.
		}
		w.endure(demand{workers: 16, newest: 400}, 1, p)
	}
	if whole := len(w.head.Table("t").Holders(0, nil)); whole < 4 || w.extra() != 400*(whole-2) {
		t.Errorf("%d servers have the whole partition, with %d extra replicas", whole, w.extra())
	}
}
