package router_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/synced"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestAnAnswerSaysSinceWhenAndWhyItsTableIsBehind(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Stores: 1, Routers: 1})
	declare(t, c, "only", holdsAll)
	add(t, c, segments("s", 2, "only"))
	stuck := synced.Mark{Trouble: synced.Trouble{State: synced.Stuck, Since: 1000, Why: `"a.parquet" cannot be read`}}
	watched := synced.Mark{Lease: synced.Lease{Watcher: "w", From: 1000, Until: time.Now().Add(time.Hour).UnixMilli()}}
	for _, step := range []struct {
		mark synced.Mark
		want []client.Behind
	}{{stuck, []client.Behind{{Table: table, State: "stuck", Since: 1000, Why: stuck.Why}}}, {watched, nil}} {
		version := clustertest.Apply(t, c, client.Op{Op: client.OpTable, Segment: client.Segment{Table: table}, Settings: map[string]string{synced.SettingMark: step.mark.String()}})
		q := client.Query{Table: table, MinVersion: version, TimeoutMS: clustertest.Patience.Milliseconds()}
		for _, got := range []client.Answer{testkit.Must(c.Router(0).Query(t.Context(), q)), testkit.Must(c.Router(0).Route(t.Context(), client.RouteQuery{Query: q}))} {
			if got.Status != client.Complete || !slices.Equal(got.Behind, step.want) {
				t.Errorf("under the mark %s the answer is %+v", step.mark, got)
			}
		}
	}
}

func TestQueriesThatShareARunAreToldOfTheirOwnVersionsTrouble(t *testing.T) {
	s := newTurnstile(t, false)
	mark := func(m synced.Mark) {
		commit(t, s.Cluster, client.Op{Op: client.OpTable, Segment: client.Segment{Table: table}, Settings: map[string]string{synced.SettingMark: m.String()}})
	}
	mark(synced.Mark{Trouble: synced.Trouble{State: synced.Stuck, Since: 1000, Why: "a bad file"}})
	version := nameCurrent(t, s.Cluster)
	mark(synced.Mark{})
	first := s.send(t.Context(), 1, at(version, panel))
	s.await(1)
	joiner := s.send(t.Context(), 1, at(version, panel))
	s.inFlight(2)
	s.pass(1)
	for _, answers := range []<-chan result{first, joiner} {
		if r := s.from(1, answers); !slices.Equal(r.Behind, []client.Behind{{Table: table, State: "stuck", Since: 1000, Why: "a bad file"}}) {
			t.Errorf("version %d was stuck, and its answer is %+v", version, r.Answer)
		}
	}
}
