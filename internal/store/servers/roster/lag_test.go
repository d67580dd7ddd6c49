package roster

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/protocol/holdings"
	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

const growing = "growing"

func (s *dataServer) trail(by time.Duration) {
	s.consumer.Store(new(consumer(func(now int64) int64 { return now - by.Milliseconds() })))
}

func (s *dataServer) stall() {
	at := time.Now().UnixMilli()
	s.consumer.Store(new(consumer(func(int64) int64 { return at })))
}

// wantAlways checks the growing segment's listing in every version after v, and in v.
func (g *rig) wantAlways(v placement.Version, want string) {
	g.t.Helper()
	for _, version := range g.logAfter(v - 1) {
		if seg, _ := version.after.Table(table).Lookup(growing); fmt.Sprint(seg.Online, seg.Offline) != want {
			g.t.Fatalf("version %d places it %v %v, want %s", version.after.Version(), seg.Online, seg.Offline, want)
		}
	}
}

func (g *rig) wantProblem(server placement.ServerID, want string) {
	g.t.Helper()
	if got := g.leader.Load().Problem(server, g.segment(growing).ID); !strings.Contains(got, want) {
		g.t.Errorf("the problem of server %d is %q, want %q", server, got, want)
	}
}

func TestLaggardGoesOfflineAndReturnsInOneVersionEach(t *testing.T) {
	run(t, 3, func(t *testing.T, g *rig) {
		g.put(growing, 0, 1, 2)
		v := g.version()
		time.Sleep(time.Minute)
		g.servers[1].stall()
		time.Sleep(plan.DefaultMaxLag - time.Second)
		g.wantAlways(v, "[0 1 2] []")
		time.Sleep(2 * time.Second)
		g.wantPlaced(growing, "[0 2] [1]")

		// Either side of the limit by turns.
		for i := range 20 {
			g.servers[1].trail(plan.DefaultMaxLag + time.Duration(i%2*4-2)*time.Second)
			time.Sleep(2 * time.Second)
		}
		g.wantProblem(1, "behind the furthest replica")
		if row := g.leader.Load().Servers()[1]; row.Lagging != 1 || row.Failing != 0 {
			t.Errorf("its server's status is %+v", row)
		}
		g.servers[1].trail(0)
		time.Sleep(time.Second)
		g.wantPlaced(growing, "[0 1 2] []")
		if got := g.version() - v; got != 2 || g.servers[1].loads != 1 {
			t.Errorf("it took %d versions and %d loads, want 2 and 1", got, g.servers[1].loads)
		}
	})
}

// A wiped server's repairs fill versions of thousands of replicas, which are slow to reach routers.
func TestALaggardGoesOfflineAheadOfRepairs(t *testing.T) {
	for wipeAt := plan.DefaultMaxLag; wipeAt < plan.DefaultMaxLag+3*tick; wipeAt += gatherNews {
		run(t, 3, func(t *testing.T, g *rig) {
			g.put(growing, 0, 1)
			g.put("sealed", 0, 2)
			v := g.version()
			g.servers[1].stall()
			g.servers[2].delay.Store(int64(time.Second))
			time.Sleep(wipeAt)
			g.servers[2].restartWith(nil)
			time.Sleep(5 * time.Second)
			g.wantPlaced(growing, "[0] [1]")
			g.wantPlaced("sealed", "[0 2] []")
			for _, version := range g.logAfter(v) {
				if tables := version.delta.Tables; len(tables) > 0 && len(tables[0].Put) > 1 {
					t.Fatalf("with a wipe at %v, the laggard shares a version with a repair", wipeAt)
				}
			}
		})
	}
}

func TestMaxLagIsTheTables(t *testing.T) {
	run(t, 2, func(_ *testing.T, g *rig) {
		g.put(growing, 0, 1)
		g.servers[1].trail(3 * time.Second)
		time.Sleep(time.Minute)
		g.wantPlaced(growing, "[0 1] []")
		g.write(func(*placement.Snapshot) *placement.Delta {
			return &placement.Delta{Tables: []placement.TableDelta{{Name: table, Settings: placement.Attrs{plan.SettingMaxLag: "2s"}}}}
		})
		time.Sleep(time.Second)
		g.wantPlaced(growing, "[0] [1]")
	})
}

func TestAStalledStreamOrAClockAheadTakesNothingOffline(t *testing.T) {
	run(t, 2, func(_ *testing.T, g *rig) {
		g.put(growing, 0, 1)
		v := g.version()
		g.servers[0].trail(-time.Hour)
		time.Sleep(time.Minute)
		g.servers[0].stall()
		g.servers[1].stall()
		time.Sleep(time.Minute)
		g.wantAlways(v, "[0 1] []")
	})
}

func TestLagNeverTakesTheLastOnlineReplica(t *testing.T) {
	run(t, 3, func(_ *testing.T, g *rig) {
		g.put(growing, 0, 1, 2)
		seg := g.segment(growing)
		seg.Online, seg.Offline, seg.Disabled = []placement.ServerID{0, 1}, []placement.ServerID{2}, []placement.ServerID{2}
		g.write(func(*placement.Snapshot) *placement.Delta { return putDelta(seg) })
		g.servers[0].trail(2 * time.Minute)
		g.servers[1].trail(time.Minute)
		time.Sleep(time.Minute)
		g.wantPlaced(growing, "[1] [0 2]")

		g.servers[1].kill()
		time.Sleep(deadAfter)
		g.wantPlaced(growing, "[0 1] [2]")
	})
}

func TestLagNeverTakesTheLastReplicaThatSomeRoutersMayAsk(t *testing.T) {
	for _, zone := range []string{"west", plan.LocalZone} {
		run(t, 3, func(_ *testing.T, g *rig) {
			g.put(growing, 0, 1, 2)
			g.write(func(head *placement.Snapshot) *placement.Delta {
				d := &placement.Delta{Tables: []placement.TableDelta{{Name: table, Settings: placement.Attrs{plan.SettingRequireZone: zone}}}}
				for s := range head.Servers() {
					s.Attrs = placement.Attrs{"zone": []string{"east", "west", "west"}[s.ID]}
					d.Servers = append(d.Servers, s)
				}
				return d
			})
			g.servers[1].trail(2 * time.Minute)
			g.servers[2].trail(time.Minute)
			time.Sleep(time.Minute)
			g.wantPlaced(growing, "[0 2] [1]")
			g.servers[1].trail(0)
			time.Sleep(time.Second)
			g.wantPlaced(growing, "[0 1] [2]")
		})
	}
}

// strictPartition makes one partition of these segments, in a table that reads it from one server.
func (g *rig) strictPartition(names ...string) {
	g.write(func(*placement.Snapshot) *placement.Delta {
		d := putDelta()
		d.Tables[0].Settings = placement.Attrs{plan.SettingPolicy: plan.StrictGroups}
		for _, name := range names {
			seg := g.segment(name)
			seg.Partition = 7
			d.Tables[0].Put = append(d.Tables[0].Put, seg)
		}
		return d
	})
}

func (g *rig) wantWholeSince(v placement.Version) {
	g.t.Helper()
	for _, version := range g.logAfter(v - 1) {
		if len(version.after.Table(table).Holders(7, nil)) == 0 {
			g.t.Fatalf("no server has the whole partition in version %d", version.after.Version())
		}
	}
}

func TestLagNeverSplitsAStrictPartition(t *testing.T) {
	run(t, 3, func(_ *testing.T, g *rig) {
		g.put("sealed", 1, 2)
		g.put(growing, 0, 1, 2)
		g.put("growing too", 0, 1, 2)
		g.strictPartition("sealed", growing, "growing too")
		v := g.version()
		g.servers[1].trail(2 * time.Minute)
		g.servers[2].trail(time.Minute)
		time.Sleep(time.Minute)
		g.wantPlaced(growing, "[0 2] [1]")
		g.servers[1].trail(0)
		time.Sleep(time.Second)
		g.wantPlaced(growing, "[0 1] [2]")
		g.wantWholeSince(v)

		g.servers[1].kill()
		time.Sleep(deadAfter)
		g.wantPlaced(growing, "[0 1 2] []")
		g.wantPlaced("growing too", "[0 1 2] []")
	})
}

func TestALaggardStaysOfflineThroughElectionsAndRestarts(t *testing.T) {
	run(t, 2, func(_ *testing.T, g *rig) {
		g.put(growing, 0, 1)
		g.servers[1].stall()
		time.Sleep(time.Minute)
		v := g.version()
		for i := range 6 {
			g.members[i%3].Reset(g.head.Load())
			g.elect(i % 3)
			time.Sleep(5 * time.Second)
			s := g.servers[i%2]
			s.restartWith(s.copyDisk())
			time.Sleep(5 * time.Second)
		}
		g.wantAlways(v, "[0] [1]")
		g.servers[1].trail(0)
		time.Sleep(time.Second)
		g.wantPlaced(growing, "[0 1] []")
	})
}

func TestANewSequencerWaitsToHearTheFurthestReplica(t *testing.T) {
	run(t, 2, func(_ *testing.T, g *rig) {
		g.put(growing, 0, 1)
		g.servers[1].stall()
		time.Sleep(time.Minute)
		v := g.version()
		g.servers[0].kill()
		g.elect(1)
		time.Sleep(2 * time.Second)
		g.servers[0].start()
		time.Sleep(time.Minute)
		g.wantAlways(v, "[0] [1]")
	})
}

func TestAServerIsNotMarkedUpWithAReplicaThatFellBehind(t *testing.T) {
	run(t, 2, func(t *testing.T, g *rig) {
		g.put(growing, 0, 1)
		g.servers[1].stall()
		g.servers[1].kill()
		time.Sleep(time.Minute)
		g.wantPlaced(growing, "[0 1] []")
		v := g.version()
		g.servers[1].start()
		time.Sleep(time.Second)
		if !g.alive(1) {
			t.Error("it is not up")
		}
		g.wantAlways(v+1, "[0] [1]")
	})
}

func TestAWipedReplicaIsOfflineUntilItHasCaughtUp(t *testing.T) {
	run(t, 2, func(_ *testing.T, g *rig) {
		g.put(growing, 0, 1)
		g.servers[1].trail(time.Hour)
		g.servers[1].restartWith(nil)
		time.Sleep(2 * time.Second)
		v := g.version()
		time.Sleep(time.Minute)
		g.servers[1].wantHolds(growing)
		g.wantAlways(v, "[0] [1]")
		g.servers[1].trail(0)
		time.Sleep(time.Second)
		g.wantPlaced(growing, "[0 1] []")
	})
}

func TestANewReplicaIsNotOnlineBeforeItHasCaughtUp(t *testing.T) {
	run(t, 3, func(_ *testing.T, g *rig) {
		g.servers[1].trail(time.Minute)
		g.servers[2].earlier = true
		g.servers[2].restartWith(nil)
		time.Sleep(time.Minute)
		g.put(growing, 0, 1, 2)
		v := g.version()
		time.Sleep(time.Minute)
		g.wantAlways(v, "[0] [1 2]")
		g.wantProblem(2, noProgress)
	})
}

func TestAMoveWaitsUntilTheNewReplicaIsAsFarAlong(t *testing.T) {
	run(t, 2, func(t *testing.T, g *rig) {
		g.put(growing, 0)
		g.servers[1].stall()
		time.Sleep(time.Second)
		c := g.begin(growing, 1)
		time.Sleep(time.Second) // It is still well within max_lag.
		if why := c.member.Report(1, c.segment.ID).Problem; !strings.Contains(why, "stand in for") {
			t.Errorf("the writer is told %q", why)
		}
		if err := c.commit(); !errors.Is(err, errUnconfirmed) {
			t.Fatalf("the move gave %v", err)
		}

		// One that keeps pace is never level, and takes over all the same.
		g.servers[1].trail(time.Second)
		g.put(growing, 1)
		time.Sleep(ample)
		g.servers[0].wantHolds("")
	})
}

func TestAGrowingReplicaIsKeptUntilAnotherIsAsFarAlong(t *testing.T) {
	run(t, 2, func(_ *testing.T, g *rig) {
		g.put(growing, 0)
		g.put(growing, 1)
		g.servers[1].stall()
		time.Sleep(5 * ample)
		g.servers[0].wantHolds(growing)
		g.servers[1].trail(0)
		time.Sleep(ample)
		g.servers[0].wantHolds("")
	})
}

func TestAfterAnyTroubleJustTheReplicasThatKeepUpAreOnline(t *testing.T) {
	for seed := range uint64(20) {
		run(t, 3, func(t *testing.T, g *rig) {
			random := rand.New(rand.NewPCG(seed, 0))
			g.put(growing, 0, 1, 2)
			v := g.version()
			for range 40 {
				switch s := g.servers[random.IntN(3)]; random.IntN(6) {
				case 0:
					s.stall()
				case 1, 2:
					s.trail(time.Duration(random.IntN(30)) * time.Second)
				case 3:
					g.elect(random.IntN(3))
				case 4:
					s.kill()
				default:
					s.restartWith(s.copyDisk())
				}
				time.Sleep(time.Duration(random.IntN(6000)) * time.Millisecond)
			}
			for i, s := range g.servers {
				s.trail(time.Duration(i%2) * time.Minute)
				s.restartWith(s.copyDisk())
			}
			time.Sleep(10 * time.Second)
			g.wantPlaced(growing, "[0 2] [1]")
			if slices.ContainsFunc(g.logAfter(v), func(v version) bool {
				seg, _ := v.after.Table(table).Lookup(growing)
				return len(seg.Online) == 0
			}) {
				t.Errorf("seed %d: a version has no replica online", seed)
			}
		})
	}
}

// growingFleet has 10,000 growing segments, each on 3 of 30 servers that keep up.
func growingFleet(b *testing.B) *Roster {
	delta := putDelta()
	for id := range placement.ServerID(30) {
		delta.Servers = append(delta.Servers, placement.Server{ID: id, Name: fmt.Sprint("server-", id), Alive: true})
	}
	for i := range 10_000 {
		first := placement.ServerID(i % 28)
		delta.Tables[0].Put = append(delta.Tables[0].Put, placement.Segment{
			ID: uint64(i + 1), Name: fmt.Sprint(i), Start: placement.NoStart, End: placement.NoEnd, Growing: true,
			Online: []placement.ServerID{first, first + 1, first + 2},
		})
	}
	snapshot, err := placement.Empty(0).Seal(delta)
	if err != nil {
		b.Fatal(err)
	}
	r := New(Config{})
	r.Reset(snapshot)
	for _, s := range r.servers {
		s.session = &session{server: s, hearing: hearing{heard: true, weighed: true}}
		s.progress = map[placement.SegmentID]int64{}
	}
	for _, g := range r.growing {
		for _, replica := range g.replicas {
			r.numbered(replica.server).progress[g.id] = time.Now().UnixMilli()
		}
	}
	return r
}

func BenchmarkWeighGrowing(b *testing.B) {
	r := growingFleet(b)
	r.mu.Lock()
	for b.Loop() {
		r.weighGrowing(new(lead))
	}
}

// BenchmarkReadProgress reads one report of every server.
func BenchmarkReadProgress(b *testing.B) {
	var reports []holdings.Message
	size := 0
	for _, s := range growingFleet(b).servers {
		reports = append(reports, holdings.ProgressOf(s.progress))
		size += len(reports[len(reports)-1].Text)
	}
	for b.Loop() {
		for _, m := range reports {
			if _, err := holdings.ReadProgress(m, time.Now()); err != nil {
				b.Fatal(err)
			}
		}
	}
	b.ReportMetric(float64(size), "bytes")
}
