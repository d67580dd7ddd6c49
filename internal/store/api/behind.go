package api

import (
	"cmp"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/synced"
	"github.com/tidemark/tidemark/placement"
)

// tablesBehind adds what sync's marks say to the tables whose streams have stalled. The longest behind come first.
func tablesBehind(head *placement.Snapshot, now time.Time, stalled []client.Behind) []client.Behind {
	all := slices.Clone(stalled)
	leaseIn := func(table string) synced.Lease { return synced.LeaseIn(head.Table(table).Settings()) }
	for t := range head.Tables() {
		if trouble := synced.Judge(t.Settings(), now, leaseIn); trouble.State != "" {
			all = append(all, client.Behind{Table: t.Name(), State: string(trouble.State), Since: trouble.Since, Why: trouble.Why})
		}
	}
	slices.SortFunc(all, func(a, b client.Behind) int {
		return cmp.Or(cmp.Compare(a.Since, b.Since), cmp.Compare(a.Table, b.Table))
	})
	return all
}

var behindSince = prometheus.NewDesc("tidemark_store_table_behind_since_seconds",
	"When a table fell behind its source, as a Unix time, or 0 if that is not known. A current table has no series.", []string{"table", "state"}, nil)

func (b breakdown) collectBehind(head *placement.Snapshot, out chan<- prometheus.Metric) {
	all, seen := tablesBehind(head, time.Now(), b.Roster.Stalled()), map[string]bool{}
	for _, t := range all[:min(len(all), mostTableSeries)] {
		// Any writer may set a mark, and a repeated or invalid series would fail the whole scrape.
		if metric, err := prometheus.NewConstMetric(behindSince, prometheus.GaugeValue, float64(t.Since)/1000, t.Table, t.State); err == nil && !seen[t.Table] {
			seen[t.Table] = true
			out <- metric
		}
	}
}
