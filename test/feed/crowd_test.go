package feed

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/lab/run/follow"
	"github.com/tidemark/tidemark/internal/lab/run/scrape"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/test/sim/world"
)

// crowd runs followers in this process against the rig's store.
func (r *rig) crowd(o follow.Options) follow.Report {
	r.t.Helper()
	listener, err := r.Network().Listen("127.0.0.1:0")
	clustertest.Must(r.t, err)
	o.Store, o.Network, o.Listener, o.Advertise = r.Store(), r.Network(), listener, r.Network().URL(listener.Addr().String())
	report, err := follow.Run(r.t.Context(), o)
	clustertest.Must(r.t, err)
	return report
}

const quorumReads = "tidemark_feedserver_quorum_reads_total"

func TestFollowersAddNoQuorumReads(t *testing.T) {
	world.Run(t, world.Config{Servers: 1}, func(t *testing.T, w *world.World) {
		w.Routers[0].Kill() // The model knows nothing of the crowd's table.
		countReads := func() (total float64) {
			for _, url := range w.Store.URLs {
				reads, _ := testkit.Must(scrape.Get(t.Context(), w.Store.HTTP, url)).Sum(quorumReads) // A total of 0 fails below.
				total += reads
			}
			return total
		}
		const address = "crowd:70000"
		network := w.Network("crowd")
		began, reads := time.Now(), countReads()
		report := testkit.Must(follow.Run(t.Context(), follow.Options{
			Store: w.Store, Network: network, Listener: testkit.Must(network.Listen(address)), Advertise: network.URL(address),
			Followers: 20, Rate: 20, Duration: 3 * time.Second,
		}))
		if report.Violations > 0 || report.Changes != 60 || report.FromStore+report.FromPeers != 20 {
			t.Error(report)
		}
		// Each of the three members reads at most once in a tick of 50 ms.
		if reads = countReads() - reads; reads == 0 || reads > 3*(20*time.Since(began).Seconds()+2) {
			t.Errorf("%v quorum reads in %v", reads, time.Since(began))
		}
	})
}

// A run ends only when every follower has its last change.
func TestACrowdFollowsOverTLS(t *testing.T) {
	t.Parallel()
	r := &rig{Cluster: clustertest.Start(t, clustertest.Options{TLS: true}), t: t}
	report := r.crowd(follow.Options{Followers: 20, Rate: 20, Duration: 3 * time.Second})
	if report.Wrong > 0 || report.Changes != 60 || report.FromStore+report.FromPeers != 20 {
		t.Error(report)
	}
}

// BenchmarkCrowd times changes to the last of many followers, and what they cost
// the store. The followers share this process, which has not the cores for hundreds to
// apply 6,000 changes a second. Those cases show what slow followers cost writers,
// and that no change reaches one late.
//
//	go test ./test/feed -run - -bench Crowd -benchtime 1x
func BenchmarkCrowd(b *testing.B) {
	c := clustertest.Start(b, clustertest.Options{Binary: *binary})
	for _, load := range []struct {
		followers int
		rate      float64
	}{{1, 60}, {40, 60}, {300, 60}, {1000, 60}, {1, 6000}, {40, 6000}, {300, 6000}, {1000, 6000}} {
		b.Run(fmt.Sprintf("followers=%d/rate=%.0f", load.followers, load.rate), func(b *testing.B) {
			r := &rig{Cluster: c, t: b}
			members := float64(len(c.Nodes(cluster.Store)))
			for b.Loop() {
				time.Sleep(time.Second) // Writers wait a while for the last crowd to come back.
				metrics := map[string]string{
					"process_cpu_seconds_total": "cores/member", quorumReads: "reads/s/member", "tidemark_feedserver_session_bytes_total": "B/s/member",
				}
				began, before := time.Now(), map[string]float64{}
				for name := range metrics {
					before[name] = r.storeCounter(name)
				}
				report := r.crowd(follow.Options{Followers: load.followers, Rate: load.rate, Duration: 12 * time.Second})
				for name, unit := range metrics {
					b.ReportMetric((r.storeCounter(name)-before[name])/members/time.Since(began).Seconds(), unit)
				}
				b.ReportMetric(0, "ns/op")
				b.ReportMetric(report.AckP50MS, "ms-ack-p50")
				b.ReportMetric(report.AckP99MS, "ms-ack-p99")
				b.ReportMetric(report.LagP99MS, "ms-lag-p99")
				b.ReportMetric(report.LagMaxMS, "ms-lag-max")
				b.ReportMetric(float64(report.Violations), "violations")
			}
		})
	}
}
