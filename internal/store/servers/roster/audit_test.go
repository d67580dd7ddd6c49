package roster

import (
	"fmt"
	"slices"
	"testing"
	"time"

	dto "github.com/prometheus/client_model/go"

	"github.com/tidemark/tidemark/placement"
)

func (m *member) scans() uint64 {
	var metric dto.Metric
	_ = m.metrics.scans.Write(&metric)
	return metric.GetHistogram().GetSampleCount()
}

func TestServerWithItsDiskIntactIsSettledByDigestAlone(t *testing.T) {
	run(t, 2, func(t *testing.T, g *rig) {
		g.put("a", 0)
		g.put("b", 0)
		g.put("b", 1) // A replica in its grace period does not spoil the digest.
		time.Sleep(time.Second)
		g.elect(1)
		time.Sleep(ample)
		before := g.version()
		g.servers[0].restartWith(g.servers[0].copyDisk())
		time.Sleep(ample)
		if g.wantVersions(before, 1); g.members[1].scans() != 0 { // It records the new run.
			t.Error("the placement was scanned")
		}
	})
}

func TestReturningServerIsOfflineForWhatItLacksBeforeItIsUp(t *testing.T) {
	run(t, 2, func(t *testing.T, g *rig) {
		s := g.servers[0]
		g.put("old", 0, 1)
		g.put("dropped", 0)
		disk := s.copyDisk()
		g.drop("dropped")
		g.put("new", 0, 1)
		s.kill()
		time.Sleep(ample)
		before := g.version()
		s.delay.Store(int64(time.Second))
		s.restartWith(disk)
		<-s.holder.Ready()
		g.wantVersions(before, 1)
		g.wantPlaced("old", "[0 1] []")
		if g.wantPlaced("new", "[1] [0]"); !g.alive(0) {
			t.Error("it is not up")
		}
		time.Sleep(ample)
		g.wantPlaced("new", "[0 1] []")
		s.wantHolds("new old")
	})
}

func TestWipedServerStaysDownUntilAllThatItLacksIsOffline(t *testing.T) {
	run(t, 1, func(t *testing.T, g *rig) {
		s := g.servers[0]
		s.kill()
		time.Sleep(ample)
		segments := make([]placement.Segment, 2*amendLimit+1)
		for i := range segments {
			segments[i] = placement.Segment{ID: g.nextID.Add(1), Name: fmt.Sprint(i), End: 1, Online: []placement.ServerID{0}}
		}
		g.write(func(*placement.Snapshot) *placement.Delta { return putDelta(segments...) })
		before := g.version()
		s.delay.Store(int64(time.Hour))
		s.start()
		<-s.holder.Ready()
		g.wantVersions(before, 3)
		for _, v := range g.logAfter(before) {
			for seg := range v.after.Table(table).All() {
				if v.after.ServerState(0) != placement.Down && len(seg.Online) > 0 {
					t.Fatalf("version %d lists %s online on a server that lacks it", v.after.Version(), seg.Name)
				}
			}
		}
	})
}

func TestServersThatReturnTogetherShareAScanAndAVersion(t *testing.T) {
	run(t, 12, func(t *testing.T, g *rig) {
		lost := g.servers[:4]
		before := g.version()
		for _, s := range lost {
			s.kill()
		}
		time.Sleep(ample)
		g.wantVersions(before, 1)
		g.put("a", 0, 1, 2, 3, 4)
		before = g.version()
		for _, s := range lost {
			s.start()
		}
		time.Sleep(ample)
		g.wantPlaced("a", "[0 1 2 3 4] []")
		if g.wantVersions(before, 1); g.members[0].scans() != 1 {
			t.Errorf("%d scans, want 1", g.members[0].scans())
		}
	})
}

func TestChangeDuringAnAuditIsNotMistakenForADifference(t *testing.T) {
	run(t, 1, func(_ *testing.T, g *rig) {
		s, m := g.servers[0], g.members[0]
		g.put("dropped", 0)
		g.put("lost", 0)
		s.restartWith(nil)
		time.Sleep(gatherReports / 2) // It has reported. Take the auditor's place.
		m.mu.Lock()
		l := m.lead
		m.mu.Unlock()
		sessions, byID, snapshot := m.takeReports(l)
		compare(snapshot, byID)
		g.drop("dropped")
		m.conclude(sessions[0])
		time.Sleep(ample)
		s.wantHolds("lost")
	})
}

func TestReplicaLostWhileRunningGoesOfflineAndIsReloaded(t *testing.T) {
	run(t, 2, func(_ *testing.T, g *rig) {
		s := g.servers[0]
		g.put("a", 0, 1)
		s.delay.Store(int64(2 * time.Second))
		s.mu.Lock()
		clear(s.disk)
		s.mu.Unlock()
		s.holder.Lost(g.segment("a").ID)
		time.Sleep(time.Second)
		g.wantPlaced("a", "[1] [0]")
		time.Sleep(2 * time.Second)
		g.wantPlaced("a", "[0 1] []")
	})
}

// disable sets a replica offline on a writer's word.
func (g *rig) disable(name string, id placement.ServerID) {
	g.write(func(head *placement.Snapshot) *placement.Delta {
		seg, _ := head.Table(table).Lookup(name)
		if !slices.Contains(seg.Online, id) {
			return nil
		}
		seg.Online, seg.Offline = transfer(id, seg.Online, seg.Offline)
		_, seg.Disabled = transfer(id, nil, seg.Disabled)
		return putDelta(seg)
	})
}

func TestReplicaSetOfflineByAnOperatorStaysOfflineAndLoaded(t *testing.T) {
	run(t, 2, func(_ *testing.T, g *rig) {
		g.put("a", 0, 1)
		g.disable("a", 0)
		time.Sleep(ample)
		for _, s := range g.servers {
			s.delay.Store(int64(time.Second))
			s.restartWith(nil)
		}
		g.elect(1)
		time.Sleep(ample)
		g.wantPlaced("a", "[1] [0]")
		g.servers[0].wantHolds("a")
	})
}

func TestAddBetweenAReportAndItsAuditIsNotTakenOffline(t *testing.T) {
	run(t, 1, func(t *testing.T, g *rig) {
		s := g.servers[0]
		g.put("lost", 0)
		before := g.version()
		s.restartWith(nil)
		time.Sleep(gatherReports / 2) // It has reported, and the scan is yet to start.
		g.put("new", 0)
		s.delay.Store(int64(time.Second))
		time.Sleep(ample)
		for _, v := range g.logAfter(before + 1) {
			for _, put := range v.delta.Tables[0].Put {
				if put.Name == "new" {
					t.Errorf("version %d lists it as %v %v", v.after.Version(), put.Online, put.Offline)
				}
			}
		}
		g.wantPlaced("lost", "[0] []")
	})
}
