package balance

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/client"
)

func TestATableWhoseStepsAreRefusedHoldsUpNoOther(t *testing.T) {
	store := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var change client.Change
		if err := json.NewDecoder(r.Body).Decode(&change); err != nil {
			t.Error(err)
		}
		if at := slices.IndexFunc(change.Ops, func(op client.Op) bool { return op.Table == "a" }); at >= 0 {
			w.WriteHeader(http.StatusConflict)
			fmt.Fprintf(w, `{"error":"no","code":"needs_force","op":%d}`, at)
			return
		}
		fmt.Fprint(w, `{"version":1}`)
	}))
	defer store.Close()

	w := newWorld(t, plain(2)...)
	for _, table := range []string{"a", "b"} {
		w.fill(table, 10, on(0))
		w.set(table, "replicas=2")
	}
	r := &runner{Options: Options{Store: &client.Store{URLs: []string{store.URL}}}, planner: newPlanner()}
	r.planner.Observe(w.head, 0)
	if err := r.commit(t.Context(), r.planner.Next(20)); err != nil || r.result.Added != 10 {
		t.Errorf("one round added %d of table b's 10 replicas: %v", r.result.Added, err)
	}
}

// atOnce is a transport with no network, so that a change can be made before the next is sent.
type atOnce http.HandlerFunc

func (serve atOnce) RoundTrip(r *http.Request) (*http.Response, error) {
	w := httptest.NewRecorder()
	serve(w, r)
	return w.Result(), nil
}

// The race detector sees the fault here: a change that is made edits the orders, by which the others are named.
func TestEveryChangeOfARoundForHeatIsNamedSoAndStruckOff(t *testing.T) {
	const segments = maxChanges * stepsPerChange
	store := &client.Store{URLs: []string{"http://127.0.0.1"}, HTTP: &http.Client{Transport: atOnce(func(w http.ResponseWriter, r *http.Request) {
		var change client.Change
		if err := json.NewDecoder(r.Body).Decode(&change); err != nil || !strings.HasPrefix(change.ID, HeatIDPrefix) {
			t.Errorf("a change has the id %q: %v", change.ID, err)
		}
		fmt.Fprint(w, `{"version":1}`)
	})}}
	w := newWorld(t, plain(2)...)
	w.fill("t", segments, on(0))
	for range 10 {
		r := &runner{Options: Options{Store: store}, planner: newPlanner()}
		p := r.planner
		p.Observe(w.head, 0)
		var steps []Step
		for s := range w.head.Table("t").All() {
			at, add := ref{"t", s.Name}, []serverID{1}
			p.orders[at], p.issued[at] = order{add: add}, projection{add: add}
			steps = append(steps, Step{Table: "t", Segment: s.Name, Add: p.fleet.names(add)})
		}
		if err := r.commit(t.Context(), steps); err != nil || r.result.Added != segments || slices.ContainsFunc(steps, p.isForHeat) {
			t.Fatalf("one round added %d of %d replicas, or some are still ordered: %v", r.result.Added, segments, err)
		}
	}
}
