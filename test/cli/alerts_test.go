package cli

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/netx"
	"github.com/tidemark/tidemark/internal/store/consensus"
	"github.com/tidemark/tidemark/internal/store/consensus/membertest"
	"github.com/tidemark/tidemark/internal/synced"
)

// drill is a fault, and the alerts that it must fire.
type drill struct {
	alerts []string
	// fault happens once, and then during repeats until the alerts have fired.
	fault, during func(t *testing.T, c *cluster.Cluster)
	// untargeted, if set, is the role of which Prometheus loses one target.
	untargeted cluster.Role
}

func query(table string) func(*testing.T, *cluster.Cluster) {
	return func(t *testing.T, c *cluster.Cluster) {
		_, _ = c.Router(0).Query(t.Context(), client.Query{Table: table}) // Some are meant to be refused.
	}
}

func commit(op client.Op) func(*testing.T, *cluster.Cluster) {
	return func(t *testing.T, c *cluster.Cluster) { clustertest.Apply(t, c, op) }
}

func rewrite(t *testing.T, c *cluster.Cluster) {
	segment := lonely
	segment.Rows = time.Now().UnixNano()
	commit(client.Op{Op: client.OpPut, Segment: segment})(t, c)
}

// drills holds, for each cluster, the faults that it suffers in turn.
var drills = map[string][]drill{
	"queries": {
		{alerts: []string{"QueriesSlow"}, during: query("events"), fault: func(t *testing.T, c *cluster.Cluster) {
			request(t, c.HTTP(), http.MethodPost, c.Node(server(3)).URL+"/v1/delays", `{"reply_ms":400}`)
		}},
		{alerts: []string{"QueriesShed"}, during: query("orders"),
			fault: commit(client.Op{Op: client.OpTable, Segment: client.Segment{Table: "orders"}, Settings: map[string]string{"quota_qps": "1"}})},
		{alerts: []string{"ServersDown", "SegmentsUnavailable", "SegmentsShort", "IncompleteAnswers"}, during: query("events"),
			fault: func(_ *testing.T, c *cluster.Cluster) { c.Node(server(3)).Kill() }},
		{alerts: []string{"ChangesFailing"}, during: func(t *testing.T, c *cluster.Cluster) {
			request(t, c.HTTP(), http.MethodPost, c.Node("store:0").URL+"/v1/changes",
				`{"ops":[{"op":"move","table":"orders","segment":"o0","from":"server-000","to":"server-003"}]}`)
		}},
		{alerts: []string{"SegmentsVanished"}, fault: commit(client.Op{Op: client.OpDropTable, Segment: client.Segment{Table: "orders"}})},
		// This is what a watcher leaves behind when it dies: a lease that nobody renews.
		{alerts: []string{"TableBehind"}, fault: commit(client.Op{Op: client.OpTable, Segment: client.Segment{Table: "events"},
			Settings: map[string]string{synced.SettingMark: synced.Mark{Lease: synced.Lease{Watcher: "dead", From: 1000, Until: 2000}}.String()}})},
		{alerts: []string{"DateBehind"}, fault: commit(client.Op{Op: client.OpDate, To: "2020-01-01T00:00:00Z"})},
	},
	"routers": {
		{alerts: []string{"ServerDiskLow"}, fault: func(t *testing.T, c *cluster.Cluster) { restartKeepingFree(t, c.Node(server(0)), overAnyDisk) }},
		{alerts: []string{"RouterLagging", "RouterStale"}, fault: func(t *testing.T, c *cluster.Cluster) { must(t, c.Node("router:0").Cut("stores")) }},
		{alerts: []string{"NodeDown"}, fault: func(t *testing.T, c *cluster.Cluster) { must(t, c.Node("router:0").Terminate(t.Context())) }},
		{alerts: []string{"RouterNotReady", "CopyCorrupt"}, fault: func(t *testing.T, c *cluster.Cluster) {
			files, _ := filepath.Glob(filepath.Join(c.Node("router:0").Dir, "checkpoint*"))
			for _, path := range files {
				data, err := os.ReadFile(path)
				must(t, err)
				data[len(data)/2] ^= 1
				must(t, os.WriteFile(path, data, 0o600))
			}
			must(t, c.Node("router:0").Start())
		}},
		{alerts: []string{"RouterDiskFailing"}, during: rewrite, fault: func(t *testing.T, c *cluster.Cluster) {
			dir := c.Node("router:0").Dir
			must(t, errors.Join(os.RemoveAll(dir), os.WriteFile(dir, nil, 0o600), c.Node("router:0").Heal()))
		}},
	},
	"store": {
		{alerts: []string{"FrequentElections"}, during: func(t *testing.T, c *cluster.Cluster) {
			_, err := c.Inject(t.Context(), cluster.Pause, "store:leader", 1500*time.Millisecond)
			must(t, err)
		}},
		{alerts: []string{"StoreUnavailable", "MemberNotReady"}, fault: func(_ *testing.T, c *cluster.Cluster) {
			c.Node("store:0").Kill()
			c.Node("store:1").Kill()
		}},
		{alerts: []string{"MembersMissing"}, fault: func(t *testing.T, c *cluster.Cluster) { must(t, c.Node("store:0").Start()) }, untargeted: cluster.Store},
	},
	"quota": {
		{alerts: []string{"StoreNearlyFull", "StoreFull"}, during: func(t *testing.T, c *cluster.Cluster) {
			var change client.Change
			for i := range 100 {
				name := fmt.Sprint(time.Now().UnixNano(), i, strings.Repeat("x", 500))
				change.Ops = append(change.Ops, client.Op{Op: client.OpAdd, Segment: client.Segment{Table: "big", Name: name, Replicas: lonely.Replicas}})
			}
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			_, _ = c.Store().Apply(ctx, change) // In the end, the store is full.
		}},
	},
	"external": {
		{alerts: []string{"CheckpointsFailing"}, during: rewrite, fault: func(t *testing.T, c *cluster.Cluster) {
			must(t, os.RemoveAll(c.Node("store:0").Dir))
		}},
		{alerts: []string{"MemberInTrouble", "ConnectionsTurnedAway"}, fault: func(t *testing.T, c *cluster.Cluster) {
			etcd := membertest.PlainEtcdThatDenies(t, pb.KV_Compact_FullMethodName)
			member := c.Node("store:0")
			member.Kill()
			member.Configure(func(o *cluster.NodeOptions) {
				o.Flags = []string{"--etcd=" + etcd.URL}
				o.Wrapper = []string{"sh", "-c", `ulimit -n 128; exec "$@"`, "sh"}
			})
			must(t, errors.Join(consensus.Init(member.Dir, member.Name, c.Identity()), member.Start()))
		}, during: func(t *testing.T, c *cluster.Cluster) {
			// The member may not be listening yet.
			if conn, err := net.Dial("tcp", strings.TrimPrefix(c.Node("store:0").URL, "http://")); err == nil {
				t.Cleanup(func() { conn.Close() })
			}
		}},
	},
	"TLS": {
		{alerts: []string{"CertificateExpiring"}, fault: func(t *testing.T, c *cluster.Cluster) {
			certs := c.Manifest().Certs
			c.Node("store:0").Kill()
			must(t, errors.Join(os.RemoveAll(certs), netx.WriteTrialCerts(certs, nil, 24*time.Hour), c.Node("store:0").Start()))
		}},
		{alerts: []string{"CertificateNotReloaded"}, fault: func(t *testing.T, c *cluster.Cluster) {
			must(t, os.WriteFile(netx.FilesIn(filepath.Join(c.Manifest().Certs, "node")).Cert, []byte("junk"), 0o600))
		}},
	},
}

func TestEveryAlertFiresOnARealFault(t *testing.T) {
	t.Parallel()
	needPrometheus(t)
	options := map[string]clustertest.Options{
		"queries":  {Stores: 1, Routers: 1, StoreFlags: []string{"--confirm-timeout=1s"}},
		"routers":  {Stores: 1, Routers: 1, Faults: true},
		"store":    {Stores: 3, Routers: 1},
		"quota":    {Stores: 1, Routers: 1, StoreFlags: []string{"--quota-bytes=4000000"}},
		"external": {Stores: 1, Routers: 1, StoreFlags: []string{"--log-keep=2", "--etcd=" + membertest.PlainEtcd(t, 1)[0].URL}},
		"TLS":      {Stores: 1, Routers: 1, TLS: true},
	}
	for name, drills := range drills {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, _ := start(t, options[name])
			p := watch(t, c)
			for range 20 { // Long enough for a rule that is always true to fire.
				query("orders")(t, c)
				time.Sleep(100 * time.Millisecond)
			}
			clustertest.Eventually(t, patience, func() error {
				if query("orders")(t, c); len(p.firing()) > 0 {
					return fmt.Errorf("with no fault, %q fire", p.firing())
				}
				return nil
			})
			for _, d := range drills {
				d.run(t, c, p)
			}
		})
	}
}

func (d drill) run(t *testing.T, c *cluster.Cluster, p prometheus) {
	if d.fault != nil {
		d.fault(t, c)
	}
	if d.untargeted != "" {
		p.dropTarget(d.untargeted)
	}
	silent := slices.Clone(d.alerts)
	clustertest.Eventually(t, patience, func() error {
		if d.during != nil {
			d.during(t, c)
		}
		firing := p.firing()
		if silent = slices.DeleteFunc(silent, func(name string) bool { return slices.Contains(firing, "Tidemark"+name) }); len(silent) > 0 {
			return fmt.Errorf("%q did not fire; %q do", silent, firing)
		}
		return nil
	})
}

func TestEveryAlertHasADrillAndAnEntryInTheManual(t *testing.T) {
	var drilled []string
	for _, all := range drills {
		for _, d := range all {
			drilled = append(drilled, d.alerts...)
		}
	}
	manual := deployed(t, "alerts.md")
	for _, rule := range regexp.MustCompile(`alert: Tidemark(\w+)`).FindAllStringSubmatch(deployed(t, "alerts.yml"), -1) {
		if name := rule[1]; !slices.Contains(drilled, name) || !strings.Contains(manual, "`Tidemark"+name+"`") {
			t.Errorf("%s lacks a drill here, or an entry in deploy/alerts.md", name)
		}
	}
}
