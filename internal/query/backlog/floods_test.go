package backlog_test

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/query/backlog"
	"github.com/tidemark/tidemark/internal/query/choice"
	"github.com/tidemark/tidemark/internal/query/fair"
)

func TestOnlyAFloodsOwnRequestsAreToldOfItsQueue(t *testing.T) {
	for name, quiet := range map[string]func(int) fair.Flow{"another table": of("quiet", 0), "another client": of("t", 2)} {
		s := newServer(4)
		flood := &stream{flow: of("t", 1), takes: 2 * ms, expect: 2 * ms, every: ms / 4}
		bystander := &stream{flow: quiet, takes: 2 * ms, expect: 2 * ms, every: 50 * ms}
		s.run(time.Second, flood, bystander)
		told := func(from *stream) time.Duration {
			wait, _ := s.Add(s.now, &backlog.Item[*stream]{Flow: from.flow(0), Terms: choice.Terms{Expect: from.expect}})
			return wait
		}
		if wait := told(bystander); wait > 2*ms || bystander.longest > 2*ms {
			t.Errorf("%s is told of %v, and has waited up to %v", name, wait, bystander.longest)
		}
		if wait := told(flood); wait < flood.longest/2 {
			t.Errorf("beside %s, the flood is told of %v, and has waited up to %v", name, wait, flood.longest)
		}
	}
}

func TestATenantIsKeptApartBeforeAnyOfItsRequestsHasEnded(t *testing.T) {
	s, dashboard := newServer(4), &stream{flow: of("t", 0), takes: ms, expect: ms, every: 50 * ms}
	s.run(time.Second, dashboard)
	s.run(200*ms, dashboard, &stream{flow: of("t", 1), client: "acme", takes: time.Second, expect: 5 * ms, every: 30 * ms})
	if load := s.Load(s.now); load.Requests < 6 || load.Wait > 0 || load.Workers != 2 {
		t.Errorf("it reports %+v", load)
	}
	s.run(10*time.Second, dashboard)
	if load := s.Load(s.now); load.Requests > 0 || load.Workers != 4 {
		t.Errorf("once the tenant has gone, it reports %+v", load)
	}
}
