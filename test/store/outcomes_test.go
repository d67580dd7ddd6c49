package store_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/testkit"
)

// detour keeps a client's first post from the member, as a stalled link would, until it is delivered by hand.
type detour struct {
	next http.RoundTripper
	held *http.Request
}

func (d *detour) RoundTrip(r *http.Request) (*http.Response, error) {
	if d.held != nil || r.Method != http.MethodPost {
		return d.next.RoundTrip(r)
	}
	body := testkit.Must(io.ReadAll(r.Body))
	d.held = r.Clone(context.WithoutCancel(r.Context()))
	d.held.Body = io.NopCloser(bytes.NewReader(body))
	<-r.Context().Done()
	return nil, r.Context().Err()
}

func (d *detour) deliver(f fleet) {
	resp, err := d.next.RoundTrip(d.held)
	f.must(err)
	f.must(resp.Body.Close())
}

func (f fleet) detoured() (*client.Store, *detour) {
	store, d := f.Store(), &detour{next: f.HTTP().Transport}
	store.HTTP, store.Patience = &http.Client{Transport: d}, time.Second
	return store, d
}

func TestARefusedChangeIsNotCommittedByAnEarlierRun(t *testing.T) {
	refuseAfterAnEarlierRun(t, start(t, clustertest.Options{Stores: 1}))
}

func TestARefusedChangeIsNotCommittedByAnEarlierRunUnderThePreviousRelease(t *testing.T) {
	refuseAfterAnEarlierRun(t, start(t, clustertest.Options{Stores: 1, Binary: clustertest.Release(t, clustertest.Release06)}))
}

func refuseAfterAnEarlierRun(t *testing.T, f fleet) {
	f.apply(declare("x"), add(segment("t", "a", 1, "x")), add(segment("t", "b", 1, "x")))
	change := client.Change{ID: "ingest", Ops: []client.Op{add(segment("t", "a", 99, "x"))}}
	firstRun, stalled := f.detoured()
	ctx, cancel := context.WithTimeout(f.ctx, 500*time.Millisecond)
	defer cancel()
	if _, err := firstRun.Apply(ctx, change); !errors.Is(err, client.ErrOutcomeUnknown) || !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("the first run ended with %v", err)
	}
	_, err := f.Store().Apply(f.ctx, change)
	f.expectError(err, http.StatusBadRequest, "already has")

	f.apply(drop("t", "a"))
	stalled.deliver(f)
	if s, ok := f.head()["t/a"]; ok {
		t.Fatalf("the refused change was committed: %+v", s)
	}
	// The id is not used up.
	_, err = f.Store().Apply(f.ctx, change)
	f.must(err)
	f.same("rows", f.head()["t/a"].Rows, int64(99))
}

func TestALateAttemptAtADrainChangesNothing(t *testing.T) {
	for _, name := range []string{"refused", "undone"} {
		t.Run(name, func(t *testing.T) {
			f := start(t, clustertest.Options{Stores: 1, Servers: 2})
			f.apply(add(segment("t", "a", 1, server(0))))
			spare := func() { f.apply(put(segment("t", "a", 1, server(0), server(1)))) }
			if name == "undone" {
				spare()
			}
			store, stalled := f.detoured()
			_, err := store.Drain(f.ctx, client.Drain{Server: server(0)})
			if name == "undone" {
				f.must(err)
				f.apply(declare(server(0)))
			} else {
				f.expectError(err, http.StatusConflict)
				spare()
			}
			stalled.deliver(f)
			servers, _, err := collect(f.Store().Servers(f.ctx, nil))
			f.must(err)
			for _, s := range servers {
				f.same("the state of "+s.Name, s.State, client.Up)
			}
		})
	}
}

func TestAWriterPassesOverWhateverElseIsAtAMembersAddress(t *testing.T) {
	f := start(t, clustertest.Options{Routers: 1})
	other := fleet{clustertest.Start(t, clustertest.Options{Stores: 1}), t, f.ctx}
	own := f.Nodes(cluster.Store)
	for name, url := range map[string]string{"store": other.Node("store:0").URL, "router": f.Node("router:0").URL} {
		store := &client.Store{URLs: []string{url, own[1].URL, own[2].URL}, HTTP: f.HTTP()}
		_, err := store.Apply(f.ctx, ops(declare("x"), add(segment("t", name, 1, "x"))))
		f.must(err)
		if _, ok := f.head()["t/"+name]; !ok {
			t.Errorf("with a %s at its first URL, a writer's own store lacks its change", name)
		}
	}
	// With no majority, nothing tells which store is meant.
	ctx, cancel := context.WithTimeout(f.ctx, time.Second)
	defer cancel()
	torn := &client.Store{URLs: []string{other.Node("store:0").URL, own[0].URL}, HTTP: f.HTTP()}
	if _, err := torn.Apply(ctx, ops(declare("x"), add(segment("t", "torn", 1, "x")))); err == nil {
		t.Error("a change was made through the URLs of two stores")
	}
	// Nor does one URL speak for a silent one, unless its store has a member there.
	own[0].Kill()
	ctx, cancel = context.WithTimeout(f.ctx, 2*time.Second)
	defer cancel()
	if _, err := torn.Apply(ctx, ops(declare("x"), add(segment("t", "torn", 1, "x")))); err == nil {
		t.Error("another store took the change of a writer whose own member was down")
	}
	_, err := (&client.Store{URLs: []string{own[0].URL, own[1].URL}, HTTP: f.HTTP()}).Apply(f.ctx, ops(declare("y")))
	f.must(err)
	f.same("the other store", other.head(), listing{})
}

func TestPickedServersFollowEarlierOpsOfTheChange(t *testing.T) {
	f := start(t, clustertest.Options{Stores: 1, Servers: 2})
	list := []client.Op{
		add(segment("t", "first", 1)),
		{Op: client.OpTable, Segment: client.Segment{Table: "t"}, Settings: map[string]string{"replicas": "1"}},
		{Op: client.OpServer, Server: server(0), State: client.Draining},
	}
	later := many("t", 10)
	// The first may be put on the server that is then drained, which takes force.
	_, err := f.Store().Apply(f.ctx, client.Change{Ops: append(list, each(later, add)...), Force: true})
	f.must(err)
	head := f.head()
	for _, s := range later {
		f.same("the replicas of "+s.Name, head["t/"+s.Name].Replicas, []string{server(1)})
	}
}
