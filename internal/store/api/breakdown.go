package api

import (
	"cmp"
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/store/log/lines"
	"github.com/tidemark/tidemark/internal/store/servers/roster"
	"github.com/tidemark/tidemark/placement"
)

// The most tables and servers that get series. Those in trouble come first.
const mostTableSeries, mostServerSeries = 200, 1000

// breakdown exports the metrics by table and by server. Only the sequencing
// member does, so that a store has each series once and not once for each member.
type breakdown struct{ *API }

// Describe implements prometheus.Collector. It names nothing, as the series come and go with leadership.
func (breakdown) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (b breakdown) Collect(out chan<- prometheus.Metric) {
	_, head := b.History.Head()
	if head == nil || !b.Status().Leader {
		return
	}
	count := b.count(head)
	gauges := func(label string) func(name, help, of string, value float64) {
		return func(name, help, of string, value float64) {
			desc := prometheus.NewDesc("tidemark_store_"+label+"_"+name, help, []string{label}, nil)
			out <- prometheus.MustNewConstMetric(desc, prometheus.GaugeValue, value, of)
		}
	}

	gauge := gauges("table")
	for _, t := range worstTables(count.tables) {
		gauge("segments", "Segments, for the 200 tables that are most in trouble, then largest.", t.Name, float64(t.Segments))
		gauge("unavailable_segments", "Segments with no usable replica, by table.", t.Name, float64(t.Unavailable))
		gauge("short_segments", "Segments that are short of replicas, by table.", t.Name, float64(t.Short))
	}

	b.collectBehind(head, out)

	gauge = gauges("server")
	for _, s := range worstServers(b.serverRows(head, count)) {
		gauge("up", "1 unless the server is down, for the 1,000 servers that are most in trouble.", s.Name, usable(s))
		gauge("replicas", "Replicas listed online, by server.", s.Name, float64(s.Replicas))
		gauge("offline_replicas", "Replicas listed and not online, by server.", s.Name, float64(s.Offline))
		if s.Disk.Size > 0 {
			gauge("disk_free_bytes", "Room on the disk of the server's replicas, if it says.", s.Name, float64(s.Disk.Free))
			gauge("disk_keep_free_bytes", "With less room than this, the server is passed over for new replicas.", s.Name, float64(s.Disk.KeepFree))
		}
		if s.Load == nil {
			continue
		}
		gauge("wait_seconds", "How long a request waits for a worker, as the server says.", s.Name, s.Load.WaitMS/1000)
		gauge("busy_ratio", "The share of the server's workers' time that was lately in use.", s.Name, s.Load.Busy)
		gauge("pace_ratio", "The time that the server's requests took over what routers expected; 0 if it is idle.", s.Name, s.Load.Pace)
	}
}

func (b breakdown) serverRows(head *placement.Snapshot, count *count) (rows []client.ClusterServer) {
	sessions := map[string]roster.Status{}
	for _, s := range b.Roster.Servers() {
		sessions[s.Name] = s
	}
	for s := range head.Servers() {
		row := client.ClusterServer{Server: lines.Server(s), Load: sessions[s.Name].Load, Disk: sessions[s.Name].Disk}
		if int(s.ID) < len(count.online) {
			row.Replicas, row.Offline = count.online[s.ID], count.offline[s.ID]
		}
		rows = append(rows, row)
	}
	return rows
}

func usable(s client.ClusterServer) float64 {
	if s.State == client.Down {
		return 0
	}
	return 1
}

func roomy(s client.ClusterServer) int {
	if s.Disk.Low() {
		return 0
	}
	return 1
}

func worstTables(tables []client.Table) []client.Table {
	worst := slices.SortedStableFunc(slices.Values(tables), func(a, b client.Table) int {
		return cmp.Or(b.Unavailable-a.Unavailable, b.Short-a.Short, b.Segments-a.Segments)
	})
	return worst[:min(len(worst), mostTableSeries)]
}

// worstServers does not go by load, which would change the set of series at every scrape.
func worstServers(servers []client.ClusterServer) []client.ClusterServer {
	slices.SortStableFunc(servers, func(a, b client.ClusterServer) int {
		return cmp.Or(cmp.Compare(usable(a), usable(b)), cmp.Compare(roomy(a), roomy(b)), b.Offline-a.Offline)
	})
	return servers[:min(len(servers), mostServerSeries)]
}
