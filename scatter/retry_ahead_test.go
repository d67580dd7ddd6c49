package scatter_test

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/scatter"
)

func TestAVersionAheadIsGoneOnlyIfTheStoreIsShownToLackIt(t *testing.T) {
	for age, want := range map[time.Duration]scatter.Reason{
		300 * time.Millisecond: scatter.VersionGone, // Its proof is from after the retry came.
		3 * time.Second:        scatter.Behind,
		time.Minute:            scatter.Behind,
	} {
		m, q := source(segment(1, 0)), all
		m.Current().(*view).age = age
		q.PlanOnly, q.Retry = true, &scatter.Retry{Version: 2}
		d := start(t, m, q)
		for !d.Done() {
			d.sleep()
		}
		d.want(scatter.Refused, want, 1)
	}
}
