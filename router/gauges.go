package router

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tidemark/tidemark/placement"
)

// gauges exports, at each scrape, the figures that other parts keep.
type gauges struct{ *Router }

// Describe implements prometheus.Collector.
func (g gauges) Describe(out chan<- *prometheus.Desc) { prometheus.DescribeByCollect(g, out) }

// Collect implements prometheus.Collector.
func (g gauges) Collect(out chan<- prometheus.Metric) {
	of := func(kind prometheus.ValueType) func(name, help string, value float64) {
		return func(name, help string, value float64) {
			out <- prometheus.MustNewConstMetric(prometheus.NewDesc("tidemark_"+name, help, nil, nil), kind, value)
		}
	}
	gauge, counter := of(prometheus.GaugeValue), of(prometheus.CounterValue)

	f, connected := g.feed.Stats(), 0.0
	for _, member := range f.Members {
		connected += number(member.Connected)
	}
	gauge("feed_ready", "1 once the feed has caught up, and 0 while it repairs itself.", number(f.Ready))
	gauge("feed_stale", "1 while answers are marked stale.", number(f.Stale))
	gauge("feed_age_seconds", "Time since the view was last proved fresh.", f.Age.Seconds())
	gauge("feed_version", "The version being served.", float64(f.Version))
	gauge("feed_lag_versions", "Versions that a connected member has and this router does not yet.", float64(max(f.Head, f.Version)-f.Version))
	gauge("feed_members_connected", "Members of the store that the feed is connected to.", connected)
	counter("feed_deltas_total", "Deltas applied.", float64(f.Deltas))
	counter("feed_delta_bytes_total", "Bytes of deltas applied.", float64(f.DeltaBytes))
	counter("feed_apply_seconds_total", "Time spent applying deltas.", f.ApplyTime.Seconds())
	counter("feed_switches_total", "Changes of the member that deltas come from.", float64(f.Switches))
	counter("feed_repairs_total", "Times that the served copy missed its digest.", float64(f.Repairs))
	counter("feed_rejected_total", "Copies thrown away as wrong.", float64(f.Rejected))
	counter("feed_checkpoints_sent_total", "Checkpoints handed to other routers.", float64(f.Sent))
	counter("feed_checkpoint_sent_bytes_total", "Bytes of checkpoints handed to other routers.", float64(f.SentBytes))
	counter("feed_checkpoints_saved_total", "Checkpoints saved to disk.", float64(f.Saved))
	counter("feed_disk_failures_total", "Failed writes of the checkpoint or the floor.", float64(f.DiskFailures))
	loaded := prometheus.NewDesc("tidemark_feed_checkpoints_loaded_total", "Checkpoints loaded, by where they came from.", []string{"from"}, nil)
	for from, n := range map[string]uint64{"disk": f.FromDisk, "router": f.FromPeers, "store": f.FromStore} {
		out <- prometheus.MustNewConstMetric(loaded, prometheus.CounterValue, float64(n), from)
	}

	built := placement.ReadStats()
	builds := prometheus.NewDesc("tidemark_placement_index_builds_total", "Lazy indexes built, whole or by updating an earlier version's.", []string{"index", "how"}, nil)
	for labels, n := range map[[2]string]uint64{
		{"spans", "update"}: built.Spans,
		{"name", "whole"}:   built.NameIndex.Builds, {"name", "update"}: built.NameIndex.Updates,
		{"time", "whole"}: built.TimeIndex.Builds, {"time", "update"}: built.TimeIndex.Updates,
	} {
		out <- prometheus.MustNewConstMetric(builds, prometheus.CounterValue, float64(n), labels[:]...)
	}

	segments := 0
	if snapshot := g.feed.View().Snapshot; snapshot != nil {
		for table := range snapshot.Tables() {
			segments += table.Len()
		}
	}
	gauge("router_segments", "Segments in the snapshot.", float64(segments))
	gauge("router_queries_in_flight", "Queries under way.", float64(g.inFlight.Used()))
	gauge("router_query_memory_bytes", "Memory reserved for large queries.", float64(g.memory.Used()))
	gauge("router_resting_servers", "Servers that plans avoid because they lately failed or were late.", float64(g.coordinator.Resting()))
	gauge("router_neighbours", "Other routers that this one calls and hears, to compare itself with them.", float64(min(len(*g.neighbours.urls.Load()), g.panel.Standing(time.Now()).Neighbours)))
	gauge("router_hedge_delay_seconds", "How long a small request waits before it is hedged.", g.coordinator.HedgeDelay().Seconds())
}

func number(b bool) float64 {
	if b {
		return 1
	}
	return 0
}
