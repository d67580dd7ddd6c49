package backlog_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/query/backlog"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestSlowTenantsLeaveRoomBeforeAnyOfTheirRequestsHasEnded(t *testing.T) {
	for _, table := range []string{"shared", "own"} {
		for _, workers := range []int{4, 16} {
			for tenants := range uint32(2) {
				dashboard := &stream{flow: of("shared", 0), takes: ms, every: 50 * ms}
				streams := []*stream{dashboard}
				for tenant := range tenants + 1 {
					streams = append(streams, &stream{flow: of(table, tenant+1), takes: 20 * time.Second, every: 200 * ms})
				}
				s := newServer(workers)
				s.run(10*time.Second, streams...)
				// Two that come together both start before either is known to be long, so one must be evicted.
				if dashboard.done != dashboard.sent || dashboard.longest > time.Duration(tenants)*100*ms || len(s.running) != 3*workers/4 {
					t.Errorf("%d on the %s table have %d of %d workers: %+v", tenants+1, table, len(s.running), workers, dashboard)
				}
			}
		}
	}
}

func TestClientsThatAreAllSlowUseEveryWorker(t *testing.T) {
	s := newServer(4)
	s.run(5*time.Second, &stream{flow: of("t", 1), takes: time.Second, every: 200 * ms}, &stream{flow: of("t", 2), takes: time.Second, every: 200 * ms})
	if len(s.running) != 4 || s.Evict(s.now.Add(200*ms)) != nil {
		t.Errorf("%d run, or one is evicted", len(s.running))
	}
}

func TestATenantGainsNoWorkerByAskingManyTables(t *testing.T) {
	s := newServer(4)
	s.run(time.Second, &stream{flow: of("dashboard", 0), takes: ms, every: 50 * ms})
	for table := range uint32(6) {
		it := &backlog.Item[*stream]{Client: "acme", Flow: of(fmt.Sprint(table), table)(0)}
		if s.Add(s.now.Add(time.Duration(table)*200*ms), it); it.Running() != (table < 2) {
			t.Errorf("request %d runs: %v", table, it.Running())
		}
	}
}

func TestASlowTenantsQueueGetsNoBurstOfAnothersRefused(t *testing.T) {
	s, dashboard := newServer(4), &stream{flow: of("t", 0), takes: ms, every: 50 * ms}
	s.run(5*time.Second, dashboard, &stream{flow: of("t", 1), takes: 2 * time.Second, every: 400 * ms})
	for panel := range 12 {
		if _, accepted := s.Add(s.now, &backlog.Item[*stream]{Flow: dashboard.flow(0)}); !accepted {
			t.Fatalf("panel %d was refused", panel)
		}
	}
}

func TestAsManySlowTenantsAsWorkersLeaveRoom(t *testing.T) {
	dashboard := &stream{flow: of("t", 0), takes: ms, every: 50 * ms}
	streams := []*stream{dashboard}
	for tenant := range uint32(4) {
		streams = append(streams, &stream{flow: of("t", tenant+1), takes: time.Minute, every: time.Minute})
	}
	newServer(4).run(5*time.Second, streams...)
	testkit.KnownBug(t, "slow tenants with one worker each shut out a quick one", dashboard.done < dashboard.sent/2)
}
