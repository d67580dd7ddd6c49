package balance

import (
	"testing"

	"github.com/tidemark/tidemark/placement"
)

func TestAReplicaThatStaysOutsideARequiredZoneIsReported(t *testing.T) {
	w := newWorld(t, "a", "b", "a")
	w.put("t", placement.Segment{Name: "x", End: 1, Online: []serverID{0, 1}, Offline: []serverID{2}, Disabled: []serverID{2}})
	w.set("t", "replicas=2 require_zone=a")
	p := newPlanner()
	w.says(w.settle(p), "1 segment: a replica stays outside")
	w.want("+0 -0 [1 1 1]")

	x, _ := w.head.Table("t").Lookup("x")
	x.Online, x.Offline, x.Disabled = []serverID{0, 1, 2}, nil, nil
	w.put("t", x)
	w.says(w.settle(p), "")
	w.want("+0 -1 [1 0 1]")
}
