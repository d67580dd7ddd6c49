package tally

import (
	"slices"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/check/recording"
)

func TestTheReportCountsRefusalsByFullServerAndByTable(t *testing.T) {
	all := sound()
	refuse := func(machine int, at recording.Micros, table, why string) {
		all[machine].Refusals.Add(&recording.Exchange{Due: at, Query: client.Query{Table: table}, Answer: client.Answer{Error: why}})
	}
	const full = " is full, and no other replica could take its part of the query"
	refuse(load, 7*second, "trips", "server s-1"+full)
	refuse(member, 3*second, "trips", "server s-1"+full)
	refuse(load, 9*second, "ads", "server s-1"+full)
	refuse(load, 5*second, "trips", "server s-2"+full)
	refuse(load, 5*second, "trips", "the router is full")

	var report strings.Builder
	if err := Join(all).Print(&report, false); err != nil {
		t.Fatal(err)
	}
	var lines []string
	for line := range strings.Lines(report.String()) {
		lines = append(lines, strings.Join(strings.Fields(line), " "))
	}
	want := []string{
		"Refusals by full server, of 2 queries first second last tables most by queries", "s-1 3 3 9 2 trips 2", "s-2 1 5 5 1 trips 1", "",
		"Refusals by table, of 2 queries first second last full servers most by queries", "trips 3 3 7 2 s-1 2", "ads 1 9 9 1 s-1 1", "",
	}
	if at := slices.Index(lines, want[0]); at < 0 || !slices.Equal(lines[at:][:len(want)], want) {
		t.Errorf("the report is:\n%s", &report)
	}
}
