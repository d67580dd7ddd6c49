package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"github.com/go-faster/jx"
)

// searchCluster is OpenSearch: a manager, a coordinating node, which is its router, and four data nodes. Or one node is all of those.
type searchCluster struct {
	shards          int
	name            string
	manager, router searchNode
	servers         []searchNode
	// holders names the data nodes of each shard.
	holders [shards][]string
}

type searchNode struct {
	name, url string
	pid       int
	cores     []int
}

func startOpenSearch(v *views) *searchCluster {
	c, managerPort := &searchCluster{shards: shards}, freePort()
	c.manager = startSearchNode("manager", `["cluster_manager"]`, loadCores(), managerPort, managerPort)
	c.router = startSearchNode("router", `[]`, routerCores(), freePort(), managerPort)
	for i := range shards {
		c.servers = append(c.servers, startSearchNode(fmt.Sprint("n", i), `["data"]`, serverCore(i), freePort(), managerPort))
	}
	c.fill(v)
	return c
}

// startSingleSearch gives one node the six cores, and every row in one shard. So it pays for no router, merge or replica.
func startSingleSearch(v *views) *searchCluster {
	port := freePort()
	node := startSearchNode("manager", `["cluster_manager","data"]`, systemCores(), port, port)
	c := &searchCluster{shards: 1, manager: node, router: node, servers: []searchNode{node}}
	c.fill(v)
	c.name += ", one node"
	return c
}

func (c *searchCluster) isSingle() bool { return c.shards == 1 }

// startSearchNode leaves the node free to use any core, until it is warm.
func startSearchNode(name, nodeRoles string, cores []int, transportPort, managerPort int) searchNode {
	dir, port := folder("opensearch-"+name), freePort()
	config := filepath.Join(dir, "config")
	check(os.CopyFS(config, os.DirFS(filepath.Join(*openSearch, "config"))))
	check(os.MkdirAll(filepath.Join(*openSearch, "plugins"), 0o755))
	options := strings.NewReplacer("=logs/", "="+dir+"/", "-Xms1g", "-Xms2g", "-Xmx1g", "-Xmx2g").Replace(string(must(os.ReadFile(config + "/jvm.options"))))
	check(os.WriteFile(config+"/jvm.options", fmt.Appendf(nil, "%s\n-XX:ActiveProcessorCount=%d\n", options, len(cores)), 0o644))
	check(os.WriteFile(config+"/opensearch.yml", fmt.Appendf(nil, `
cluster.name: peers-%[1]d
discovery.seed_hosts: ["127.0.0.1:%[1]d"]
cluster.initial_cluster_manager_nodes: [manager]
cluster.routing.allocation.disk.threshold_enabled: false
network.host: 127.0.0.1
node.name: %s
node.roles: %s
http.port: %d
transport.port: %d
path.data: %s/data
path.logs: %[6]s
`, managerPort, name, nodeRoles, port, transportPort, dir), 0o644))
	command := []string{"env", "OPENSEARCH_PATH_CONF=" + config, "OPENSEARCH_TMPDIR=" + dir, filepath.Join(*openSearch, "bin/opensearch")}
	if os.Getuid() == 0 { // It must run as an ordinary user.
		check(exec.Command("chown", "-R", "65534:65534", dir).Run())
		command = append([]string{"setpriv", "--reuid=65534", "--regid=65534", "--clear-groups"}, command...)
	}
	return searchNode{name, "http://" + loopback(port), spawn(dir, nil, command...), cores}
}

func (c *searchCluster) settle() {
	nodes := 2 + len(c.servers)
	if c.isSingle() {
		nodes = 1
	}
	waitFor(fmt.Sprint(c.router.url, "/_cluster/health?wait_for_status=green&wait_for_no_relocating_shards=true&timeout=5s&wait_for_nodes=", nodes))
}

// fill gives each shard the rows of one of Tidemark's files, in one Lucene segment with the same order.
func (c *searchCluster) fill(v *views) {
	c.settle()
	var about struct{ Version struct{ Number string } }
	check(json.Unmarshal(call(http.MethodGet, c.router.url+"/", ""), &about))
	c.name = "OpenSearch " + strings.TrimSuffix(about.Version.Number, "-SNAPSHOT")
	index, order := c.router.url+"/events", `,"sort.field":["tenant","time"]`
	if *shuffled {
		order = ""
	}
	call(http.MethodPut, index, `{"settings":{"number_of_shards":`+fmt.Sprint(c.shards)+`,"number_of_replicas":0,"refresh_interval":-1,"requests.cache.enable":false,
		"queries.cache.enabled":false,"search.concurrent_segment_search.mode":"none"`+order+`},
		"mappings":{"properties":{"tenant":{"type":"keyword"},"time":{"type":"long"},"page":{"type":"keyword"},"ms":{"type":"integer"},
		"ts":{"type":"date"},"visitor":{"type":"integer","index":false},"url":{"type":"keyword"}}}}`)
	routings := c.routings()
	inParallel(shards, func(s int) {
		for batch := range slices.Chunk(v.shards[s], 20_000) {
			var lines strings.Builder
			for _, row := range batch {
				fmt.Fprintf(&lines, "{\"index\":{}}\n%s\n", must(json.Marshal(row)))
			}
			if reply := call(http.MethodPost, index+"/_bulk?filter_path=errors&routing="+routings[s%c.shards], lines.String()); string(reply) != `{"errors":false}` {
				exit(fmt.Errorf("OpenSearch did not take some rows: %s", reply))
			}
		}
	})
	for _, step := range []string{"_refresh", "_forcemerge?max_num_segments=1", "_refresh", "_flush"} {
		call(http.MethodPost, index+"/"+step, "")
	}
	if !c.isSingle() {
		call(http.MethodPut, index+"/_settings", `{"number_of_replicas":1}`)
	}
	c.settle()
	// The placement that Tidemark is given must stay true.
	call(http.MethodPut, c.router.url+"/_cluster/settings", `{"persistent":{"cluster.routing.rebalance.enable":"none","search.default_allow_partial_results":false,
		"task_resource_tracking.enabled":false,"search_backpressure.mode":"disabled"}}`)
	c.settle()
	var copies []struct {
		Shard int `json:",string"`
		Node  string
	}
	check(json.Unmarshal(call(http.MethodGet, c.router.url+"/_cat/shards/events?format=json", ""), &copies))
	for _, one := range copies {
		c.holders[one.Shard] = append(c.holders[one.Shard], one.Node)
	}
}

// routings finds a key that leads to each shard.
func (c *searchCluster) routings() map[int]string {
	keys := map[int]string{}
	for key := 0; len(keys) < c.shards; key++ {
		var found struct{ Shards [][]struct{ Shard int } }
		check(json.Unmarshal(call(http.MethodGet, fmt.Sprint(c.router.url, "/events/_search_shards?routing=", key), ""), &found))
		keys[found.Shards[0][0].Shard] = fmt.Sprint(key)
	}
	return keys
}

func (c *searchCluster) pin() {
	for _, node := range append([]searchNode{c.manager, c.router}, c.servers...) {
		pin(node.pid, node.cores)
	}
}

func (c *searchCluster) serverPIDs() (pids []int) {
	for _, node := range c.servers {
		pids = append(pids, node.pid)
	}
	return pids
}

func (c *searchCluster) roles() roles {
	if c.isSingle() {
		return roles{"servers": c.serverPIDs()}
	}
	return roles{"store": {c.manager.pid}, "router": {c.router.pid}, "servers": c.serverPIDs()}
}

func (c *searchCluster) system(panels func(int) *panel) system {
	read := func(reply []byte) (got rows, _ error) {
		err := readBuckets(reply, c.shards, func(page, views, total []byte) { got = append(got, [][]byte{page, views, total}) })
		return got, err
	}
	return system{c.name, c.roles(), func(n int) (func() error, error) {
		return askHTTP(c.router.url+"/events/_search", panels(n).search(10), read, panels(n).check)
	}}
}

// search is exact, since each shard gives all of its pages.
func (p *panel) search(size int) []byte {
	return fmt.Appendf(nil, `{"size":0,"track_total_hits":false,"query":%s,`+
		`"aggs":{"p":{"terms":{"field":"page","size":%d,"shard_size":100},"aggs":{"t":{"sum":{"field":"ms"}}}}}}`, p.query(""), size)
}

// query takes any further filters, each after a comma.
func (p *panel) query(filters string) string {
	return fmt.Sprintf(`{"bool":{"filter":[{"term":{"tenant":"%d"}},{"range":{"time":{"gte":%d,"lt":%d}}}%s]}}`, p.tenant, p.start, p.end, filters)
}

var errPartial = errors.New("OpenSearch did not read every shard")

func readBuckets(reply []byte, asked int, each func(page, views, total []byte)) error {
	return readSearch(reply, asked, []string{"aggregations", "p", "buckets"}, func(d *jx.Decoder) error { return readBucket(d, each) })
}

// readSearch reads each item of a list in the reply to a search of so many shards.
func readSearch(reply []byte, asked int, path []string, each func(*jx.Decoder) error) error {
	read, timedOut, found := 0, true, false
	err := jx.DecodeBytes(reply).ObjBytes(func(d *jx.Decoder, field []byte) (err error) {
		switch string(field) {
		case "timed_out":
			timedOut, err = d.Bool()
			return err
		case "_shards":
			return inside(d, []string{"successful"}, func(d *jx.Decoder) error {
				read, err = d.Int()
				return err
			})
		case path[0]:
			found = true
			return inside(d, path[1:], func(d *jx.Decoder) error { return d.Arr(each) })
		}
		return d.Skip()
	})
	if err == nil && (timedOut || read != asked || !found) {
		return errPartial
	}
	return err
}

func readBucket(d *jx.Decoder, each func(page, views, total []byte)) error {
	var page, views, total []byte
	err := d.ObjBytes(func(d *jx.Decoder, field []byte) (err error) {
		switch string(field) {
		case "key":
			page, err = textOf(d)
		case "doc_count":
			views, err = d.Raw()
		case "t":
			err = d.ObjBytes(func(d *jx.Decoder, _ []byte) error {
				total, err = d.Raw()
				return err
			})
		default:
			err = d.Skip()
		}
		return err
	})
	if err != nil {
		return err
	}
	// A sum is a float, such as 123.0 or 1.2345678E7. Percentiles are an object.
	whole, plain := bytes.CutSuffix(total, []byte(".0"))
	if !plain && !bytes.HasPrefix(total, []byte("{")) {
		var sum float64
		sum, err = jx.DecodeBytes(total).Float64()
		whole = fmt.Appendf(nil, "%.0f", sum)
	}
	each(page, views, whole)
	return err
}
