package backlog_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/query/backlog"
	"github.com/tidemark/tidemark/internal/query/fair"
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
	s := newServer(4)
	s.run(5*time.Second, streams...)
	if dashboard.done != dashboard.sent || dashboard.longest > 100*ms {
		t.Errorf("the dashboard: %+v", dashboard)
	}
	s.run(2*time.Minute, dashboard)
	for _, tenant := range streams[1:] {
		if tenant.done != 1 {
			t.Errorf("a tenant: %+v", tenant)
		}
	}
}

func TestATenantsQueueTakesNoMoreWorkersAsItsRequestsEnd(t *testing.T) {
	s, dashboard := newServer(4), &stream{flow: of("t", 0), takes: ms, every: 5 * ms}
	tenant := &stream{flow: of("t", 1), client: "acme", takes: 300 * ms, every: 100 * ms}
	s.run(time.Second, dashboard, tenant)
	tenant.evicted = 0
	s.run(10*time.Second, dashboard, tenant)
	burst := &stream{flow: func(n int) fair.Flow { return of(fmt.Sprint(n), 1)(0) }, client: "acme", takes: 300 * ms, every: 10 * ms}
	s.run(10*time.Second, dashboard, burst)
	if dashboard.longest > 0 || tenant.evicted+burst.evicted > 0 || burst.done < 50 {
		t.Errorf("the dashboard waited %v, beside %+v and %+v", dashboard.longest, tenant, burst)
	}
}

func TestATenantThatTookEveryWorkerGivesUpAllBeyondItsShare(t *testing.T) {
	s, dashboard := newServer(16), &stream{flow: of("t", 0), takes: 8 * ms, every: ms}
	tenant := &stream{flow: of("t", 1), client: "acme", takes: 20 * time.Second, every: ms}
	s.run(16*ms, tenant)
	s.run(5*time.Second, dashboard)
	if dashboard.refused > 0 || tenant.evicted != 8 {
		t.Errorf("%+v beside %+v", dashboard, tenant)
	}
}

func TestRoomIsLeftForRequestsThatAreOnlyQuickByComparison(t *testing.T) {
	for _, workers := range []int{2, 4} {
		for _, takes := range []time.Duration{150 * ms, 400 * ms} {
			s, dashboard := newServer(workers), &stream{flow: of("t", 0), takes: takes, expect: takes, every: time.Second}
			tenant := &stream{flow: of("t", 1), client: "acme", takes: 20 * time.Second, every: 200 * ms}
			s.run(30*time.Second, tenant)
			s.run(time.Minute, dashboard, tenant)
			if dashboard.done < 59 || dashboard.longest > 10*ms || tenant.done < 3*workers/2 {
				t.Errorf("%d workers: %+v beside %+v", workers, dashboard, tenant)
			}
		}
	}
}

func TestASlowTenantsQueueIsNotReportedAsOthersWaitAndYetSteersRouters(t *testing.T) {
	s, dashboard := newServer(4), &stream{flow: of("t", 0), takes: ms, expect: ms, every: 200 * ms}
	s.run(5*time.Second, dashboard, &stream{flow: of("t", 1), client: "acme", takes: 500 * ms, expect: 20 * ms, every: 100 * ms})
	if load := s.Load(s.now); load.Requests <= 4 || load.Wait > 0 || s.Pace() > 1.5 || load.Pace < 2*s.Pace() {
		t.Errorf("it reports %+v", load)
	}
}

func TestANewClientGetsEveryWorkerOnlyOnceItHasBeenQuick(t *testing.T) {
	s := newServer(4)
	s.run(time.Second, &stream{flow: of("t", 0), takes: ms, every: 50 * ms})
	newcomer := &stream{flow: of("t", 1), client: "acme", takes: 20 * ms, every: ms}
	for _, want := range []int{2, 4} {
		if s.run(15*ms, newcomer); len(s.running) != want {
			t.Errorf("it has %d workers, want %d", len(s.running), want)
		}
	}
}
