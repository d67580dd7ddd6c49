package router_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestTheRefusalOfAVersionThatEndsUnderAQueryHasNoResults(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Stores: 1, Routers: 1, StoreFlags: []string{"--grace=500ms"}})
	gate := make(chan struct{})
	open := sync.OnceFunc(func() { close(gate) })
	defer open()
	slow := declare(t, c, "slow", func(version uint64, ids []uint64, reply *scriptedReply) {
		holdsAll(version, ids, reply)
		reply.Long = func(w io.Writer) error {
			<-gate
			_, err := io.WriteString(w, "1")
			return err
		}
	})
	declare(t, c, "empty", func(_ uint64, ids []uint64, reply *scriptedReply) { reply.Missing = ids })
	add(t, c, append(segments("kept", 1, "slow"), segments("dropped", 1, "empty")...))
	version := nameCurrent(t, c)
	answered := hold(t, c, at(version, client.Query{Table: table, Payload: []byte("{}"), AllowPartial: true}))
	clustertest.Eventually(t, clustertest.Patience, func() error {
		if slow.asked.Load() == 0 {
			return errors.New("the query has yet to reach its server")
		}
		return nil
	})

	commit(t, c, client.Op{Op: client.OpDrop, Segment: client.Segment{Table: table, Name: "dropped-0"}})
	clustertest.Eventually(t, clustertest.Patience, func() error {
		commit(t, c, client.Op{Op: client.OpEndLeases}) // Within the grace period, the query takes a new one.
		if r := ask(t, c, at(version, client.Query{Table: table, Start: new(int64(5))})); r.Reason != "version_gone" {
			return fmt.Errorf("the version has yet to end: %+v", r)
		}
		return nil
	})
	open()
	r := <-answered
	if r.Reason != "version_gone" {
		t.Fatalf("got %+v", r)
	}
	testkit.KnownBug(t, "the refusal of a version that ends under a query has some of its results", len(r.Results) > 0)
}

func TestIdleClientsGiveWayToARoutersConnectionsToItsServers(t *testing.T) {
	t.Parallel()
	const descriptors, servers = 128, 64 // A quarter of the descriptors is kept from clients.
	few := cluster.NodeOptions{Env: []string{"GOMAXPROCS=2"}, Wrapper: []string{"sh", "-c", fmt.Sprint("ulimit -n ", descriptors, ` && exec "$@"`), "sh"}}
	c := clustertest.Start(t, clustertest.Options{Stores: 1, Routers: 1, Nodes: map[string]cluster.NodeOptions{"router": few}})
	var ops []client.Op
	for i := range servers {
		name := fmt.Sprint("server-", i)
		s := listen(t, c, "127.0.0.1:0", name, c.Identity(), holdsAll)
		ops = append(ops, client.Op{Op: client.OpServer, Server: name, State: client.Up, Address: s.address}, client.Op{Op: client.OpAdd, Segment: segments(name, 1, name)[0]})
	}
	url := c.Node("router:0").URL
	for range descriptors {
		idle := testkit.Must(net.Dial("tcp", strings.TrimPrefix(url, "http://")))
		defer idle.Close()
	}
	// Connections are accepted in order, so once this one is answered the router has all the others.
	active := &http.Client{Transport: new(http.Transport)}
	defer active.CloseIdleConnections()
	health := testkit.Must(active.Get(url + "/healthz"))
	testkit.Must(io.Copy(io.Discard, health.Body))
	testkit.Check(health.Body.Close())

	q := client.Query{Table: table, MinVersion: clustertest.Apply(t, c, ops...), TimeoutMS: clustertest.Patience.Milliseconds()}
	answer, err := (&client.Router{URL: url, HTTP: active}).Query(t.Context(), q)
	missing := string(testkit.Must(json.Marshal(answer.Missing)))
	t.Logf("got %v, and %.300s", err, missing)
	// On a very slow machine, the idle connections time out first.
	testkit.IntermittentBug(t, "idle clients leave a router no descriptors for its servers", strings.Contains(missing, "too many open files"))
}
