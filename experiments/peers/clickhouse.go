package main

import (
	_ "embed"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
)

const (
	clickHouseColumns = "(tenant UInt32, time Int64, page String, ms UInt32)"
	mergeTree         = " ENGINE = MergeTree ORDER BY (tenant, time) SETTINGS index_granularity = 1024"
)

// clickHouses takes queries at any of its URLs.
type clickHouses struct {
	name  string
	urls  []string
	roles roles
}

func (c clickHouses) system(questions func(n int) question) system {
	version := strings.TrimSpace(string(call(http.MethodPost, c.urls[0], "SELECT version() FORMAT TSV")))
	read := rowsIn("data")
	return system{fmt.Sprintf(c.name, version), c.roles, func(n int) (func() error, error) {
		q := questions(n)
		return askHTTP(c.urls[n%len(c.urls)], []byte(q.sql+" FORMAT JSONCompact"), read, q.check)
	}}
}

// startClickHouse starts four servers, and a fifth with a Distributed table over them.
func startClickHouse(v *views) clickHouses {
	c := clickHouses{name: "ClickHouse %s", roles: roles{}}
	var replicas [shards]string
	for i := range shards {
		url, port, pid := startClickHouseNode(serverCore(i), "")
		c.roles["servers"] = append(c.roles["servers"], pid)
		for _, s := range []int{i, (i + shards - 1) % shards} {
			call(http.MethodPost, url, fmt.Sprint("CREATE DATABASE s", s))
			call(http.MethodPost, url, fmt.Sprintf("CREATE TABLE s%d.events %s", s, clickHouseColumns+mergeTree))
			insert := fmt.Appendf(nil, "INSERT INTO s%d.events FORMAT TSV\n", s)
			for _, row := range v.shards[s] {
				insert = fmt.Appendf(insert, "%d\t%d\t%s\t%d\n", row.Tenant, row.Time, row.Page, row.MS)
			}
			call(http.MethodPost, url, string(insert))
			replicas[s] += fmt.Sprintf("<replica><host>127.0.0.1</host><port>%d</port><default_database>s%d</default_database><compression>false</compression></replica>", port, s)
		}
	}
	url, _, pid := startClickHouseNode(routerCores(), "<c><shard>"+strings.Join(replicas[:], "</shard><shard>")+"</shard></c>")
	call(http.MethodPost, url, "CREATE TABLE events "+clickHouseColumns+" ENGINE = Distributed(c, '', events)")
	c.urls, c.roles["router"] = []string{url}, []int{pid}
	return c
}

func startClickHouseNode(cores []int, remotes string) (url string, nativePort, pid int) {
	dir, httpPort, nativePort := folder("clickhouse"), freePort(), freePort()
	check(os.WriteFile(dir+"/users.xml", fmt.Appendf(nil, `<yandex>
<profiles><default>
	<max_threads>%d</max_threads><use_uncompressed_cache>1</use_uncompressed_cache>
	<max_replica_delay_for_distributed_queries>0</max_replica_delay_for_distributed_queries>
	<output_format_json_quote_64bit_integers>0</output_format_json_quote_64bit_integers>
</default></profiles>
<users><default><password></password><networks><ip>127.0.0.1</ip></networks><profile>default</profile><quota>default</quota></default></users>
<quotas><default/></quotas>
</yandex>`, len(cores)), 0o644))
	check(os.WriteFile(dir+"/config.xml", fmt.Appendf(nil, `<yandex>
<logger><level>warning</level><log>%[1]s/log</log></logger><path>%[1]s/data/</path><tmp_path>%[1]s/tmp/</tmp_path>
<listen_host>127.0.0.1</listen_host><http_port>%d</http_port><tcp_port>%d</tcp_port><remote_servers>%s</remote_servers>
<users_config>users.xml</users_config><default_profile>default</default_profile><timezone>UTC</timezone>
<mark_cache_size>5368709120</mark_cache_size><uncompressed_cache_size>1073741824</uncompressed_cache_size>
<max_connections>4096</max_connections><max_concurrent_queries>4000</max_concurrent_queries><keep_alive_timeout>10</keep_alive_timeout>
</yandex>`, dir, httpPort, nativePort, remotes), 0o644))
	libraries := append(must(filepath.Glob(*clickHouse+"/usr/lib/*-linux-gnu")), must(filepath.Glob(*clickHouse+"/lib/*-linux-gnu"))...)
	pid = spawn(dir, cores, "env", "LD_LIBRARY_PATH="+strings.Join(libraries, ":"), *clickHouse+"/usr/sbin/clickhouse-server", "--config-file="+dir+"/config.xml")
	url = "http://" + loopback(httpPort) + "/"
	waitFor(url)
	return url, nativePort, pid
}

//go:embed chdb.js
var chDBServer string

// startChDB shares the system's six cores among some processes. Each has every row, so none pays for a router or a merge.
func startChDB(lake string, processes int) clickHouses {
	c, threads := clickHouses{name: "chDB %s, unsharded", roles: roles{}}, len(systemCores())/processes
	for i := range processes {
		dir, port := folder("chdb"), freePort()
		pid := spawn(dir, systemCores()[i*threads:][:threads], "node", "-e", chDBServer, *chDB, dir+"/data", fmt.Sprint(port),
			"CREATE TABLE events "+strings.Replace(clickHouseColumns, "String", "LowCardinality(String)", 1)+mergeTree,
			"INSERT INTO events SELECT tenant, time, page, ms FROM file('"+lake+"/events/*.parquet')", "OPTIMIZE TABLE events FINAL",
			fmt.Sprint("SET use_uncompressed_cache = 1, use_query_condition_cache = 0, output_format_json_quote_64bit_integers = 0, max_threads = ", threads))
		c.roles["servers"] = append(c.roles["servers"], pid)
		c.urls = append(c.urls, "http://"+loopback(port)+"/")
	}
	for _, url := range c.urls {
		waitFor(url)
	}
	return c
}
