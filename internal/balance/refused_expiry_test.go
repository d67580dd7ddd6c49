package balance

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/tidemark/tidemark/client"
)

// The store blames the last op on a table for what a change does to it as a whole. That is the one that restates the period.
func TestARefusalOfATablesDropsAsAWholeCountsAgainstEach(t *testing.T) {
	store := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var change client.Change
		if err := json.NewDecoder(r.Body).Decode(&change); err != nil {
			t.Error(err)
		}
		w.WriteHeader(http.StatusConflict)
		fmt.Fprintf(w, `{"error":"no","code":"needs_force","op":%d}`, len(change.Ops)-1)
	}))
	defer store.Close()

	w := newWorld(t, plain(2)...)
	w.fill("t", 2, on(0))
	w.set("t", "retention=48h")
	r := &runner{Options: Options{Store: &client.Store{URLs: []string{store.URL}}}, planner: newPlanner()}
	r.planner.Observe(w.head, 0)
	var drops []Step
	for s := range w.head.Table("t").All() {
		drops = append(drops, Step{Table: "t", Segment: s.Name, Drop: true})
	}
	if err := r.commit(t.Context(), drops); err != nil || len(r.planner.strikes) != 2 {
		t.Errorf("%d of 2 drops count as refused, and the rest would be sent for ever: %v", len(r.planner.strikes), err)
	}
}
