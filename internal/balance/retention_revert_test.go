package balance

import (
	"testing"

	"github.com/tidemark/tidemark/placement"
)

func TestRetentionKeepsWhatIsNotDueOnceTheNewestDataHasGone(t *testing.T) {
	w, p := newWorld(t, ""), newPlanner()
	w.put("t", during("first", ago(400), ago(399)), during("second", ago(399), ago(398)), during("misdated", ago(1), ago(0)))
	w.set("t", "retention=30d")
	p.Observe(w.head, 0)
	p.Expire(today, false)
	w.seal(placement.Delta{Tables: []placement.TableDelta{{Name: "t", Remove: []string{"misdated"}}}})
	w.settle(p)
	if left := w.head.Table("t").Len(); left != 2 {
		t.Errorf("%d of 2 segments are left", left)
	}
}
