package store_test

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

func TestAnImportSwitchesOffAReplicaThatBeginsToLoadWhileItRuns(t *testing.T) {
	f := start(t, clustertest.Options{Servers: 2})
	f.apply(add(segment("t", "s", 1, server(0))))
	f.delayLoads(1, time.Hour)
	const line = `{"table":"t","segment":"s","rows":1,"replicas":["server-000"],"offline":["server-001"],"switched_off":true}` + "\n"
	finish := f.importSlowly([]byte(line))
	_, err := f.Store().Apply(f.ctx, client.Change{Background: true, Ops: []client.Op{put(segment("t", "s", 1, server(0), server(1)))}})
	f.must(err)
	f.same("offline while it loads", f.head()["t/s"].Offline, []string{server(1)})
	f.must(finish())

	export, err := f.Store().Export(f.ctx, nil)
	f.must(err)
	defer export.Close()
	switchedOff := map[string][]string{}
	for s, err := range export.All() {
		f.must(err)
		switchedOff[s.Name] = s.Offline
	}
	f.same("switched off", switchedOff["s"], []string{server(1)})
}
