package balance

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tidemark/tidemark/placement"
)

// sum adds something up by server, over a table's replicas.
func (w *world) sum(table string, of func(*placement.Segment) int64) []int64 {
	sums := make([]int64, w.head.NextServerID())
	for s := range w.head.Table(table).All() {
		for _, id := range s.Online {
			sums[id] += of(&s)
		}
	}
	return sums
}

func one(*placement.Segment) int64    { return 1 }
func rows(s *placement.Segment) int64 { return s.Rows }

// resize gives a table's segments rows and bytes.
func (w *world) resize(table string, how func(i int, s *placement.Segment)) {
	segments := slices.Collect(w.head.Table(table).All())
	for i := range segments {
		how(i, &segments[i])
	}
	w.put(table, segments...)
}

func (w *world) wantWithinATenth(got []int64, want ...int64) {
	w.t.Helper()
	if !slices.EqualFunc(got, want, func(got, want int64) bool { return max(got-want, want-got) <= want/10 }) {
		w.t.Errorf("the servers have %v, want about %v", got, want)
	}
}

func TestServersAreFilledBySizeAndNotByCount(t *testing.T) {
	for name, size := range map[string]func(s *placement.Segment, rows int64){
		"rows":  func(s *placement.Segment, rows int64) { s.Rows = rows },
		"bytes": func(s *placement.Segment, rows int64) { s.Bytes = rows },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, plain(2)...)
			w.fill("t", 80, ring(2, 1))
			w.resize("t", func(i int, s *placement.Segment) { size(s, []int64{1e9, 1e4}[ifSo(i < 72)]) })
			w.set("t", "replicas=1")
			w.join("", "")
			w.says(w.settle(), "")
			w.wantWithinATenth(w.sum("t", func(s *placement.Segment) int64 { return s.Rows + s.Bytes }), 2e9, 2e9, 2e9, 2e9)
		})
	}
}

func TestServersAreFilledByTheirCapacity(t *testing.T) {
	w := newWorld(t, plain(3)...)
	w.fill("t", 600, ring(3, 1))
	w.resize("t", func(_ int, s *placement.Segment) { s.Rows = 10 })
	w.set("t", "replicas=1")
	for id, capacity := range []string{"1TB", "2TB", "3000GB"} {
		w.edit(func(s *placement.Server) { s.Attrs = placement.Attrs{"capacity": capacity} }, serverID(id))
	}
	w.says(w.settle(), "")
	w.wantWithinATenth(w.sum("t", rows), 1000, 2000, 3000)
}

func TestANewServerGetsAPartOfEachTableAndOfEachPeriod(t *testing.T) {
	for _, settings := range []string{"replicas=1", "replicas=1 group_size=12"} {
		w, tables := newWorld(t, plain(3)...), []string{"a", "b", "c", "d"}
		for _, table := range tables {
			w.fill(table, 240, ring(3, 1))
			w.resize(table, func(_ int, s *placement.Segment) { s.Partition = placement.NoPartition })
			w.set(table, settings)
		}
		w.settle()
		w.join("")
		w.says(w.settle(), "")
		for _, table := range tables {
			all := w.sum(table, one)[3]
			newest := w.sum(table, func(s *placement.Segment) int64 { return s.Start / 180 })[3]
			if all < 35 || all > 85 || newest < 6 || newest > 30 {
				t.Errorf("with %s it has %d of table %s's 240, and %d of its newest 60", settings, all, table, newest)
			}
		}
	}
}

func TestEachSegmentKeepsItsPreferredTierWhenGroupsAreFormed(t *testing.T) {
	w := newWorld(t, "/hot", "/hot", "/hot", "/cold", "/cold")
	w.fill("t", 41, func(i int) []serverID { return []serverID{serverID(i % 3), serverID(3 + i%2)} })
	w.set("t", "replicas=2 prefer_tier=hot group_size=2")
	w.says(w.settle(), "")
	for s := range w.head.Table("t").All() {
		if len(s.Online) != 2 || s.Online[0] > 2 || s.Online[1] < 3 {
			t.Fatalf("%s is on %v", s.Name, s.Online)
		}
	}
}

func TestARequiredTierThatHasNoReplicaIsGivenThem(t *testing.T) {
	for _, settings := range []string{"", "group_size=2"} {
		w := newWorld(t, "/cold", "/cold")
		w.fill("t", 20, on(0, 1))
		w.set("t", "replicas=2 require_tier=hot "+settings)
		w.says(w.settle(), "20 segments: too few servers")
		w.join("/hot", "/hot")
		w.says(w.settle(), "")
		w.want("+40 -40 [0 0 20 20]")
	}
}

func TestAReplicaNeverLeavesARequiredTier(t *testing.T) {
	for _, settings := range []string{"", "group_size=2"} {
		w := newWorld(t, "/ours", "/ours", "/theirs")
		w.fill("t", 20, on(0, 1))
		w.set("t", "replicas=2 require_tier=ours "+settings)
		w.edit(drain, 0)
		w.says(w.settle(), "20 segments: too few servers")
		w.want("+0 -0 [20 20 0]")
	}
}

func TestNoZoneLosesTheReplicaThatItsRoutersNeed(t *testing.T) {
	w := newWorld(t, "a", "b", "c")
	w.fill("t", 10, on(0, 1, 2))
	w.set("t", "replicas=2 require_zone=local")
	w.says(w.settle(), "")
	w.want("+0 -0 [10 10 10]")
}

func TestNoZoneIsLeftWithOnlyItsDrainingServer(t *testing.T) {
	w := newWorld(t, "a", "b", "b")
	w.fill("t", 10, on(0, 1, 2))
	w.set("t", "replicas=1 require_zone=local")
	w.edit(func(s *placement.Server) { s.Declared = placement.Draining }, 2)
	w.says(w.settle(), "")
	w.want("+0 -10 [10 10 0]")
}

func TestALostServersReplicasAreReplacedAndItsZoneKeepsOne(t *testing.T) {
	w := newWorld(t, "a", "b", "b")
	w.fill("t", 10, on(0, 1))
	w.set("t", "replicas=2 require_zone=local")
	w.edit(kill, 0)
	w.says(w.settle(), "10 segments: a server that is leaving keeps them")
	w.want("+10 -0 [10 10 10]")
	w.edit(func(s *placement.Server) { s.Declared = placement.Down }, 0)
	w.says(w.settle(), "")
	w.want("+10 -10 [0 10 10]")

	w = newWorld(t, "a", "b", "b", "a")
	w.fill("t", 10, on(0, 1))
	w.set("t", "replicas=2 require_zone=local")
	w.edit(kill, 0)
	w.says(w.settle(), "")
	w.wantAbout(15, 15, 0, 5, 5, 10)
}

func TestNoLiveReplicaIsRemovedWhileAnotherIsDown(t *testing.T) {
	for _, settings := range []string{"replicas=1", "replicas=1 group_size=1"} {
		for down := range serverID(3) {
			w, p := newWorld(t, plain(3)...), newPlanner()
			w.fill("t", 10, on(0, 1, 2))
			w.set("t", settings)
			w.edit(kill, down)
			for range 10 {
				w.round(50, p)
			}
			w.want("+0 -0 [10 10 10]")
		}
	}
}

func TestRepairsLeaveAServerWhoseLoadsFailAtOnce(t *testing.T) {
	for _, settings := range []string{"replicas=2", "replicas=2 group_size=4"} {
		w := newWorld(t, plain(4)...)
		w.fill("t", 200, ring(4, 2))
		w.set("t", settings)
		w.settle()
		w.join("")
		w.broken[4], w.failing = true, true
		w.edit(kill, 0)
		p := NewPlanner(Limits{MaxLoading: Defaults.MaxLoading, LoadTimeout: Defaults.LoadTimeout})
		for range 10 {
			w.round(500, p)
		}
		w.says(fmt.Sprint(w.weights()[0], w.weights()[4]), "0 0")
		w.says(w.settle(p), `server "s4" does not load`)
	}
}
