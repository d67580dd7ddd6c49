package helm

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/client"
)

const noData = "no member in reach has any data"

func (s *scene) install() (identity string) {
	s.t.Helper()
	s.deploy()
	s.awaitReady("store", 5)
	s.addData()
	s.awaitWhole(s.identity())
	return s.identity()
}

// awaitBalancer asks for a second replica of the segment, and waits for it.
func (s *scene) awaitBalancer() {
	s.t.Helper()
	s.addServer("second", 31)
	_, err := s.exec(member(0), "tidemark", "table", "set", "orders", "replicas=2")
	must(s.t, err)
	s.eventually(func() error {
		found, err := s.store().Locate(s.t.Context(), "orders", "o1", nil)
		if err == nil && len(found.Segment.Replicas) != 2 {
			err = fmt.Errorf("the segment is %+v", found.Segment)
		}
		return err
	})
}

func TestTheBalancerHasTheNodesSecretUnlessItIsGivenOne(t *testing.T) {
	s := newScene(t, true)
	s.values = strings.Replace(s.values, ",balancer.tlsSecret=writer", "", 1)
	s.install()
	s.awaitBalancer()
}

func TestAStoreOutlivesUpgradesRollbacksAndLosses(t *testing.T) {
	s := newScene(t, true)
	identity := s.install()

	t.Log("commands work in a pod, and the balancer gives the segment a second replica")
	s.awaitBalancer()

	t.Log("one member may be evicted, and not a second")
	evict := func(i int) error {
		eviction := object{"apiVersion": "policy/v1", "kind": "Eviction", "metadata": object{"name": member(i)}}
		return s.call(http.MethodPost, core+"/pods/"+member(i)+"/eviction", eviction, nil)
	}
	s.hold(member(0))
	s.eventually(func() error { return evict(0) })
	if err := evict(1); err == nil || !strings.Contains(err.Error(), "disruption budget") {
		t.Fatalf("a second eviction: %v", err)
	}
	s.hold()
	s.awaitWhole(identity)

	t.Log("a member loses its disk")
	s.lose(true, 2)
	s.awaitLog(member(2), "has lost its disk")
	s.awaitWhole(identity)

	t.Log("an upgrade and a rollback restart each member in turn")
	s.deploy("store.extraArgs={--log-format=json}")
	s.awaitWhole(identity)
	s.awaitLog(member(0), `{"time":`)
	s.helm("rollback", release, "1")
	s.awaitWhole(identity)

	t.Log("every pod is lost, and the record too")
	s.remove("configmaps", record)
	s.lose(false, allMembers...)
	s.awaitWhole(identity)

	t.Log("the release is removed, and installed again")
	s.uninstall()
	s.deploy()
	s.awaitWhole(identity)
}

func TestLostDisksAreNeverTakenForANewStore(t *testing.T) {
	s := newScene(t, false)
	identity := s.install()
	backup := s.path("store.backup")
	_, err := s.exec(member(0), "tidemark", "backup", backup)
	must(t, err)

	t.Log("three disks of five are lost")
	s.lose(true, 0, 1, 2)
	s.lose(false, 3, 4)
	s.awaitWaiting("still has a log")

	t.Log("all five are lost, in the release's first revision")
	s.lose(true, allMembers...)
	s.awaitWaiting(noData)

	t.Log("the release is removed with its volumes, and installed again")
	s.uninstall()
	s.deleteVolumes()
	s.deploy()
	s.awaitWaiting(noData)
	s.restore(backup)
	s.awaitWhole(identity)

	t.Log("the record is lost too: the new store is another one, which the data server does not obey")
	wipe := func() {
		s.uninstall()
		s.deleteVolumes()
		s.remove("configmaps", record)
	}
	wipe()
	s.deploy()
	s.awaitReady("store", 5)
	s.awaitReady("router", 1)
	view, err := s.store().Cluster(t.Context())
	must(t, err)
	if view.Identity == identity || len(view.Servers) > 0 {
		t.Fatalf("the new store is %s, with the servers %+v", view.Identity, view.Servers)
	}

	t.Log("a store whose identity is given waits for its backup")
	wipe()
	s.deploy("identity=" + identity)
	s.awaitWaiting(noData)
	s.restore(backup)
	s.awaitWhole(identity)
}

func TestAMemberThatMissedTheFirstStartCannotFoundAnother(t *testing.T) {
	s := newScene(t, false)
	s.hold(member(4))
	s.deploy()
	s.awaitReady("store", 4)
	s.addData()
	s.lose(true, allMembers...)
	s.awaitWaiting("was run only for " + member(4))
}

func TestAMemberRefusesTheRecordOfAnotherStore(t *testing.T) {
	s := newScene(t, false)
	identity := s.install()

	// The record is lost, and the first member to start has an empty disk.
	s.remove("configmaps", record)
	s.lose(true, 0)
	s.eventually(func() error {
		status, err := client.NodeStatus(t.Context(), s.http, s.memberURL(0))
		if err == nil && (status.Identity == identity || status.Ready) {
			t.Fatalf("the member is %+v", status)
		}
		return err
	})
	s.lose(false, 1)
	s.awaitLog(member(1), "To keep this member's store, delete the ConfigMap")

	// That advice works.
	s.remove("configmaps", record)
	s.awaitReady("store", 4)
	s.lose(true, 0)
	s.awaitWhole(identity)
}

func TestTheChartRefusesUnsafeValues(t *testing.T) {
	t.Parallel()
	c := startControl(t)
	for values, want := range map[string]string{
		"insecure=true":                          "set image",
		"image=x":                                "set either tlsSecret",
		"image=x,insecure=true,tlsSecret=node":   "set either tlsSecret",
		"image=x,insecure=true,store.replicas=3": "replicas",
		"image=x,insecure=true,maintenance=5":    "maintenance",
		"image=x,tlsSecret=node,sql.data=s3://a": "tokenKeysSecret",
		"image=x,insecure=true,sql.data=/lake":   "sql.claim",
	} {
		if out, err := c.tryHelm("install", release, chart, "--set="+values); err == nil || !strings.Contains(out, want) {
			t.Errorf("%s: %v, want an error with %q\n%s", values, err, want, out)
		}
	}
}
