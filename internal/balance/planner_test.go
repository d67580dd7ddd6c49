package balance

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidemark/tidemark/placement"
)

// even has 60 segments in table t, each on two of the servers.
func even(t *testing.T, sites ...string) *world {
	w := newWorld(t, sites...)
	w.fill("t", 60, ring(len(sites), 2))
	w.set("t", "replicas=2")
	return w
}

func TestALostServersReplicasAreReplacedAndNothingElseMoves(t *testing.T) {
	w := even(t, plain(6)...)
	w.edit(kill, 0)
	w.says(w.settle(), "")
	w.wantAbout(20, 20, 0, 24, 24, 24, 24, 24)
}

func TestAPassingOutageMovesNothingHoweverOftenItComes(t *testing.T) {
	w, p := even(t, plain(6)...), newPlanner()
	for range 3 {
		w.edit(kill, 0)
		for range 59 {
			w.round(50, p)
		}
		w.edit(revive, 0)
		w.round(50, p)
	}
	// Nor does time count for which the balancer could not see.
	w.edit(kill, 0)
	for i := range 100 {
		if i == 50 {
			p.Interrupt()
		}
		w.round(50, p)
	}
	w.want("+0 -0 [20 20 20 20 20 20]")
}

func TestNothingMovesWhileManyServersAreDownOrJustAfter(t *testing.T) {
	w, p := even(t, plain(6)...), newPlanner()
	w.edit(kill, 0, 3)
	w.join("")
	for range 200 {
		w.round(50, p)
	}
	w.says(w.settle(p), "2 servers are down together (s0, s3)")
	w.edit(revive, 0)
	for range 50 {
		w.round(50, p)
	}
	w.want("+0 -0 [20 20 20 20 20 20 0]")
	w.says(w.settle(p), "")
	w.want("+20 -20 [20 20 20 0 20 20 20]")
}

func TestANewServerIsFilledAndADrainingOneEmptiedWithTheFewestMoves(t *testing.T) {
	w := even(t, plain(4)...)
	w.join("")
	w.says(w.settle(), "")
	w.want("+24 -24 [24 24 24 24 24]")
	w.edit(drain, 1)
	w.says(w.settle(), "")
	w.wantAbout(48, 48, 30, 0, 30, 30, 30)
}

func TestASlightlyUnevenFleetIsLeftAlone(t *testing.T) {
	w := even(t, plain(4)...)
	w.fill("t", 3, on(0, 1))
	w.settle()
	w.want("+0 -0 [33 33 30 30]")
}

func TestAChangedTargetAddsOrRemovesEvenlyAndOtherTablesStay(t *testing.T) {
	w, p := even(t, plain(4)...), newPlanner()
	w.fill("other", 4, ring(4, 1))
	w.settle(p)
	w.set("t", "replicas=3")
	w.settle(p)
	w.wantAbout(60, 0, 46, 46, 46, 46)
	w.set("t", "replicas=1")
	w.settle(p)
	w.wantAbout(60, 120, 16, 16, 16, 16)
}

func TestReplicasAreSpreadOverZonesAndStayInTheirTier(t *testing.T) {
	w := newWorld(t, "a/hot", "a/hot", "b/hot", "c/cold")
	w.fill("t", 20, on(0, 1))
	w.set("t", "replicas=2")
	w.says(w.settle(), "")
	w.want("+20 -20 [10 10 20 0]")
	// Zone b has to hold half of everything, so only its own new server can relieve it.
	w.join("b/hot")
	w.settle()
	w.want("+30 -30 [10 10 10 0 10]")
}

func TestTheZoneOrTierThatQueriesGoToKeepsAReplica(t *testing.T) {
	for _, setting := range []string{"prefer_zone=a", "require_zone=a", "require_zone=a group_size=4"} {
		w := newWorld(t, "a", "b", "c", "a")
		w.fill("t", 40, on(0, 1))
		w.fill("other", 200, on(0, 3)) // The heaviest servers are the first to give replicas up.
		w.set("t", "replicas=1 "+setting)
		w.settle()
		w.edit(drain, 0)
		if got := w.settle(); got != "server \"s0\" is draining, but keeps its part of tables that have no `replicas` setting; set it, or move those yourself" {
			t.Errorf("it says %q", got)
		}
		w.says(fmt.Sprint(w.weights()), "[200 0 0 240]")
	}
	w := newWorld(t, "/hot", "/cold")
	w.fill("t", 10, on(0, 1))
	w.fill("other", 50, on(0))
	w.set("t", "replicas=1 prefer_tier=hot,cold")
	w.settle()
	w.want("+0 -10 [60 0]")
}

func TestNoReplicaLeavesAZoneThatQueriesAreConfinedTo(t *testing.T) {
	for setting, c := range map[string]struct {
		on   []serverID
		want string
	}{
		"require_zone=a":     {[]serverID{1, 2}, "+10 -10 [0 0 10 10 0]"},
		"require_zone=local": {[]serverID{1, 4}, "+10 -10 [0 0 5 5 10]"},
	} {
		w := newWorld(t, "c", "a", "a", "a", "b")
		w.fill("t", 10, on(c.on...))
		w.set("t", "replicas=2 "+setting)
		w.edit(drain, 1)
		w.says(w.settle(), "")
		w.want(c.want)
	}
}

func TestAReplacementGoesToTheTierThatLostAReplica(t *testing.T) {
	w := newWorld(t, "/hot", "/hot", "/cold", "/cold")
	w.fill("t", 10, func(i int) []serverID { return []serverID{serverID(i % 2), 2} })
	w.fill("other", 50, on(3))
	w.set("t", "replicas=2")
	w.edit(drain, 2)
	w.settle()
	w.want("+10 -10 [5 5 0 60]")
}

func TestADrainingServerKeepsWhatHasNowhereElseToGo(t *testing.T) {
	w := even(t, plain(2)...)
	w.join("")
	w.edit(outsider, 2)
	w.edit(drain, 0)
	w.says(w.settle(), "60 segments: too few servers")
	w.want("+0 -0 [60 60 0]")
}

func TestAnExternalServersWordNeverStandsInForACopy(t *testing.T) {
	w := even(t, plain(2)...)
	w.set("t", "replicas=1")
	w.edit(outsider, 1)
	w.edit(drain, 0)
	w.says(w.settle(), "the others are external")
	w.want("+0 -0 [60 60]")
}

func TestWhatAWriterSwitchedOffStaysOff(t *testing.T) {
	w := newWorld(t, plain(3)...)
	w.put("t",
		placement.Segment{Name: "hidden", End: 1, Offline: []serverID{0}, Disabled: []serverID{0}},
		placement.Segment{Name: "one off", End: 1, Online: []serverID{2}, Offline: []serverID{1}, Disabled: []serverID{1}})
	w.set("t", "replicas=2")
	w.says(w.settle(), "")
	w.want("+0 -0 [1 1 1]")
}

func TestAServerThatLoadsNothingIsGivenLittleAndThenPassedOver(t *testing.T) {
	w := even(t, plain(4)...)
	w.join("")
	w.broken[4] = true
	w.edit(drain, 0)
	p := NewPlanner(Limits{LostAfter: time.Minute, MaxLoading: 5, LoadTimeout: time.Minute})
	for range 50 {
		w.round(1, p)
		if got := w.weights(); got[4] > 5 || got[0] < got[4] {
			t.Fatalf("the servers have %v", got)
		}
	}
	w.says(w.settle(p), `server "s4" does not load`)
	if got := w.weights(); got[0]+got[4] > 0 {
		t.Errorf("the servers have %v", got)
	}
}

func TestASegmentThatNoServerCanLoadKeepsItsOldReplicaAndIsNotTriedEverywhere(t *testing.T) {
	w := newWorld(t, plain(8)...)
	w.fill("t", 1, on(0))
	w.set("t", "replicas=1")
	for id := range serverID(8) {
		w.broken[id] = true
	}
	w.edit(kill, 0)
	w.says(w.settle(), "1 segment: servers do not load them")
	w.want("+3 -0 [1 1 1 1 0 0 0 0]")
}

func TestTheMostEndangeredSegmentsComeFirst(t *testing.T) {
	w, p := newWorld(t, plain(4)...), newPlanner()
	w.fill("a", 5, on(0, 1, 2, 3))
	w.fill("b", 5, on(0, 1))
	w.fill("c", 5, on(2))
	for _, table := range []string{"a", "b", "c"} {
		w.set(table, "replicas=3")
	}
	p.Observe(w.head, 0)
	order := ""
	for _, step := range p.Next(15) {
		order += step.Table
	}
	w.says(order, "cccccbbbbbaaaaa")
}

func TestAStrictPartitionMovesWhole(t *testing.T) {
	w := newWorld(t, plain(4)...)
	w.fill("t", 400, ring(4, 1))
	w.set("t", "replicas=1 policy=strict_groups")
	w.join("")
	w.edit(drain, 0)
	w.says(w.settle(), "")
	w.want("+100 -100 [0 100 100 100 100]")
}

func TestReplicaGroupsPutEachShardWholeOnItsOwnServers(t *testing.T) {
	w := newWorld(t, "a", "a", "a", "a", "b", "b", "b", "b")
	w.fill("t", 280, ring(7, 2))
	w.set("t", "replicas=2 group_size=4")
	w.says(w.settle(), "")
	for partition := range int32(4) {
		if ids := w.head.Table("t").Holders(partition, nil); len(ids) != 2 || ids[0] > 3 || ids[1] < 4 {
			t.Errorf("partition %d is whole on %v", partition, ids)
		}
	}
	w.says(fmt.Sprint(w.weights()), "[70 70 70 70 70 70 70 70]")

	// A segment that a writer puts elsewhere joins its shard, and the shard stays.
	before := w.added
	w.fill("t", 1, on(without([]serverID{0, 1}, w.head.Table("t").Holders(0, nil))[0]))
	w.settle()
	if w.added-before != 2 || len(w.head.Table("t").Holders(0, nil)) != 2 {
		t.Errorf("%d replicas were added", w.added-before)
	}
}

func TestADryRunForetellsWhatIsDone(t *testing.T) {
	single := Defaults.Limits
	single.Once = true
	w, p := even(t, plain(4)...), NewPlanner(single)
	w.join("", "")
	w.edit(drain, 0)
	p.Observe(w.head, 0)
	add, remove := 0, 0
	for _, step := range p.Foretell() {
		add += len(step.Add)
		remove += len(step.Remove)
	}
	w.settle(NewPlanner(single))
	w.want(fmt.Sprintf("+%d -%d [0 25 24 25 23 23]", add, remove))
}

func TestAStepThatTheStoreKeepsRefusingIsSetAside(t *testing.T) {
	w, p := newWorld(t, plain(2)...), newPlanner()
	w.fill("t", 1, on(0))
	w.set("t", "replicas=2")
	for range maxStrikes {
		p.Observe(w.head, 0)
		p.Refused(p.Next(1)[0], "no")
	}
	w.says(w.settle(p), "the store refuses the change: no")
	p.RetryRefused()
	w.says(w.settle(p), "")
	w.want("+1 -0 [1 1]")
}

// Allocations stand in for work: reading a segment allocates, and so does queueing one.
func TestARoundCostsWhatHasChangedAndNotWhatThereIs(t *testing.T) {
	for _, settings := range []string{"replicas=2", "replicas=2 group_size=4"} {
		w, p := newWorld(t, plain(4)...), newPlanner()
		w.fill("t", 40_000, ring(4, 2))
		w.set("t", settings)
		w.settle(p)
		var versions []*placement.Snapshot
		for range 11 {
			w.fill("t", 1, on(0, 1))
			versions = append(versions, w.head)
		}
		allocations := testing.AllocsPerRun(10, func() {
			p.Observe(versions[0], time.Second)
			p.Next(50)
			versions = versions[1:]
		})
		if allocations > 150 {
			t.Errorf("with %s, a round allocates %v times", settings, allocations)
		}
	}
}
