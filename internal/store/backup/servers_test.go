package backup

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/netx"
	"github.com/tidemark/tidemark/internal/protocol/holdings"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

// holder serves a data server's status and holdings, and returns its URL.
func holder(t *testing.T, name string, held ...client.Holding) string {
	return holderAt(t, lastVersion, name, held...)
}

func holderAt(t *testing.T, version uint64, name string, held ...client.Holding) string {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != client.HoldingsPath {
			fmt.Fprintf(w, `{"name":%q,"identity":"store","ready":true}`, name)
			return
		}
		w.Header().Set(holdings.SummaryHeader, string(testkit.Must(json.Marshal(summaryOf(version, held...)))))
		for _, h := range held {
			_ = json.NewEncoder(w).Encode(h)
		}
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func held(id uint64, name string, state client.HoldingState) client.Holding {
	return client.Holding{ID: id, Segment: client.Segment{Table: "t", Name: name}, State: state, Committed: true}
}

func listed(id uint64, name string, online ...placement.ServerID) placement.Segment {
	return placement.Segment{ID: id, Name: name, End: 1, Online: online}
}

func TestReportNamesEveryDisagreementAndOffersOnlyLostSegmentsAsOrphans(t *testing.T) {
	const a, b, c, away = 0, 1, 2, 3
	staged := held(30, "staged", client.Kept)
	staged.Table = "next"
	lost := held(20, "lost", client.Kept)
	lost.Table = "other" // In t, it might have replaced the one that nobody keeps.
	urls := []string{
		holder(t, "a", held(10, "untouched", client.Kept), held(5, "compacted", client.Kept), staged, held(21, "source", client.Released)),
		holder(t, "b", held(10, "untouched", client.Kept), held(11, "moved", client.Kept), held(12, "dropped", client.Kept), lost),
		holder(t, "c", held(11, "moved", client.Kept), held(13, "last", client.Released), held(10, "untouched", client.Released), held(4, "earlier", client.Orphan)),
	}
	s := testkit.Must(placement.Empty(0).Seal(&placement.Delta{
		Servers: []placement.Server{
			{ID: a, Name: "a", Address: urls[a]}, {ID: b, Name: "b", Address: urls[b]}, {ID: c, Name: "c", Address: urls[c]},
			{ID: away, Name: "away", Address: urls[c]}, // Its address has passed to another.
		},
		Tables: []placement.TableDelta{
			{Name: "t", Put: []placement.Segment{listed(10, "untouched", a, b), listed(11, "moved", a, b, away), listed(12, "dropped", a, b), listed(13, "last", a)}},
		},
	}))
	s = testkit.Must(s.Seal(&placement.Delta{Tables: []placement.TableDelta{{Name: placement.StagedName("next"), Put: []placement.Segment{listed(30, "staged", a)}}}}))

	r := &Report{Unasked: map[string]string{}}
	r.askServers(t.Context(), new(netx.Network), "store", s, slices.Clone(urls), nil)
	var lists map[string][]json.RawMessage
	testkit.Check(json.Unmarshal(testkit.Must(json.Marshal(r.Holdings)), &lists))
	line := func(name string, replicas ...string) string {
		return string(testkit.Must(json.Marshal(client.Segment{Table: "t", Name: name, Replicas: replicas})))
	}
	for list, want := range map[string][]string{
		"orphans":  {strings.Replace(line("lost", "b"), `"t"`, `"other"`, 1)},
		"doubtful": {line("earlier", "c"), line("compacted", "a"), line("source", "a")},
		"staged":   {`"next/staged"`},
		"moved":    {line("moved", "away", "b", "c"), line("last", "c")},
		"released": {`"t/dropped"`},
		"unheld":   nil,
		"dropped":  nil,
	} {
		if got := fmt.Sprintf("%s", lists[list]); got != fmt.Sprint(want) {
			t.Errorf("%s: got %s, want %s", list, got, want)
		}
	}
	if !strings.Contains(r.Unasked[urls[c]], `"away"`) {
		t.Errorf("the server that did not answer is not named: %v", r.Unasked)
	}
}

func TestReportDoesNotOfferTheLoadsOfATableThatWasBeingStaged(t *testing.T) {
	s := testkit.Must(sample(t).Seal(&placement.Delta{Tables: []placement.TableDelta{{Name: placement.StagedName("t"), Put: []placement.Segment{listed(2, "staged", 0)}}}}))
	r := &Report{Unasked: map[string]string{}}
	r.askServers(t.Context(), new(netx.Network), "store", s, []string{holder(t, "b", held(3, "next to be staged", client.Kept))}, nil)
	if len(r.Orphans) != 0 || len(r.Doubtful) != 1 {
		t.Errorf("the report is %+v", r.Holdings)
	}
}

func TestReportNamesTheTablesWhoseSettingsHaveChanged(t *testing.T) {
	set := func(s *placement.Snapshot, table, policy string) *placement.Snapshot {
		return testkit.Must(s.Seal(&placement.Delta{Tables: []placement.TableDelta{{Name: table, Settings: placement.Attrs{"policy": policy}}}}))
	}
	before := set(set(sample(t), "same", "balanced"), "changed", "balanced")
	var n Newer
	if n.compare(before, set(set(before, "changed", "strict_groups"), "t", "balanced")); fmt.Sprint(n.Settings) != "[changed t]" {
		t.Errorf("it names %v", n.Settings)
	}
}

func TestAServerThatSawAnEarlierRestoreShowsThatAboveIsOutOfDate(t *testing.T) {
	first, _, err := restoreIn(t, t.TempDir(), backedUp(), Options{})
	testkit.Check(err)
	_, _, err = restoreIn(t, t.TempDir(), backedUp(), Options{Servers: []string{holderAt(t, first.Epoch, "a")}})
	if err == nil || !strings.Contains(err.Error(), fmt.Sprint("give --above ", first.Epoch)) {
		t.Errorf("the second restore gave %v", err)
	}
}
