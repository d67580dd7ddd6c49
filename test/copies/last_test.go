package copies

import (
	"net/http"
	"testing"

	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

const addS = `{"op":"add","table":"t","segment":"s","rows":5,"replicas":["A"]}`

func TestTheOnlyCopyIsKeptForAnOfflineReplicaOnAnExternalServer(t *testing.T) {
	s := start(t, clustertest.Options{Stores: 1, Servers: 1})
	s.apply(`{"op":"server","server":"ext","state":"down"}`, addS)
	s.change(http.StatusConflict, false, `{"op":"put","table":"t","segment":"s","rows":5,"offline":["ext"]}`)
	s.change(http.StatusOK, true, `{"op":"put","table":"t","segment":"s","rows":5,"offline":["ext"]}`)
	s.must(is(s.afterUnloading(a), "[s]"))

	// Nor can the writer's word be slipped in afterwards, without force.
	s.apply(`{"op":"server","server":"ext","state":"up"}`, `{"op":"replica","table":"t","segment":"s","server":"ext","state":"online"}`)
	s.must(is(s.afterUnloading(a), "[s]"))
}

func TestOldContentIsKeptUntilSomeServerHasTheNew(t *testing.T) {
	s := start(t, clustertest.Options{Stores: 1, Servers: 2})
	s.apply(`{"op":"server","server":"ext","state":"down"}`, addS)
	s.change(http.StatusConflict, false, `{"op":"put","table":"t","segment":"s","rows":6,"offline":["ext"]}`)
	s.change(http.StatusOK, true, `{"op":"put","table":"t","segment":"s","rows":6,"offline":["ext"]}`)
	s.must(is(s.afterUnloading(a), "[s]"))
	s.apply(`{"op":"put","table":"t","segment":"s","rows":6,"replicas":["B"]}`)
	s.eventually(func() error { return is(s.holds(a), "[]") })
}

func TestASoleReplicaMovesToAMistypedServerOnlyWithForce(t *testing.T) {
	s := start(t, clustertest.Options{Stores: 1, Servers: 1})
	s.apply(`{"op":"server","server":"sevrer-001","state":"up"}`, addS)
	const move = `{"op":"move","table":"t","segment":"s","from":"A","to":"sevrer-001"}`
	s.change(http.StatusConflict, false, move)
	s.must(is(s.afterUnloading(a), "[s]"))

	// The force is remembered by a sequencer that never saw the change.
	s.Node(a).Kill()
	s.change(http.StatusOK, true, move)
	s.Node("store:0").Kill()
	s.must(s.Node("store:0").Start())
	s.must(s.Node(a).Start())
	s.must(s.Node(a).WaitReady(t.Context()))
	s.eventually(func() error { return is(s.holds(a), "[]") })
}

func TestACopyIsKeptIfItsStandInDiesAndLeavesOnlyAWord(t *testing.T) {
	s := start(t, clustertest.Options{Stores: 1, Servers: 2})
	s.apply(`{"op":"server","server":"ext","state":"up"}`, `{"op":"add","table":"t","segment":"s","replicas":["A","B","ext"]}`)
	// A is away while it is released, so it asks only once B has gone.
	s.must(s.Node(a).Terminate(t.Context()))
	s.apply(`{"op":"put","table":"t","segment":"s","replicas":["B","ext"]}`)
	s.must(s.Node(b).Terminate(t.Context()))
	s.must(s.Node(a).Start())
	s.must(s.Node(a).WaitReady(t.Context()))
	s.must(is(s.afterUnloading(a), "[s]"))
}
