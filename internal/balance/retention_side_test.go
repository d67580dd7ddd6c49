package balance

import "testing"

func TestRetentionDropsNothingFromASideTable(t *testing.T) {
	w, p := newWorld(t, ""), newPlanner()
	w.put("t", days(8, 1)...)
	w.set("t", "retention=3d x_aside_of=live")
	p.Observe(w.head, 0)
	p.Expire(today, false)
	w.settle(p)
	if left := w.head.Table("t").Len(); left != 8 {
		t.Errorf("%d of 8 days are left", left)
	}
}
