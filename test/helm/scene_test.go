package helm

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/store/consensus"
)

const record = release + "-identity"

// scene is one release of the chart.
type scene struct {
	*kubelet
	scheme string
	values string
	epoch  uint64 // Of the last restore.
}

func newScene(t *testing.T, secure bool) *scene {
	t.Parallel()
	s := &scene{kubelet: startKubelet(startControl(t)), scheme: "http", values: "image=tidemark:test,router.replicas=1,router.drainSeconds=0,insecure=true"}
	if secure {
		s.scheme, s.values = "https", strings.Replace(s.values, "insecure=true", "tlsSecret=node,balancer.tlsSecret=writer", 1)
	}
	return s
}

func member(i int) string { return fmt.Sprint(release, "-store-", i) }

var allMembers = []int{0, 1, 2, 3, 4}

// deploy installs or upgrades the release, with the scene's values and any more.
func (s *scene) deploy(more ...string) {
	s.t.Helper()
	s.helm("upgrade", "--install", release, chart, "--set="+strings.Join(append(more, s.values), ","))
}

func (s *scene) eventually(check func() error) {
	s.t.Helper()
	clustertest.Eventually(s.t, patience, check)
}

func (s *scene) memberURL(i int) string { return s.scheme + "://" + s.addressOf(member(i)) + ":7400" }

func (s *scene) store() *client.Store {
	store := &client.Store{HTTP: s.http}
	for i := range allMembers {
		store.URLs = append(store.URLs, s.memberURL(i))
	}
	return store
}

func (s *scene) identity() string {
	s.t.Helper()
	data, err := s.configMap(record)
	must(s.t, err)
	return data["identity"]
}

// awaitReady waits until a StatefulSet has so many pods ready, all of its latest revision.
func (s *scene) awaitReady(component string, want int) {
	s.t.Helper()
	s.eventually(func() error {
		var set struct {
			Metadata struct{ Generation int }
			Status   struct{ ObservedGeneration, ReadyReplicas, UpdatedReplicas, Replicas int }
		}
		err := s.call(http.MethodGet, "/apis/apps/v1/namespaces/"+namespace+"/statefulsets/"+release+"-"+component, nil, &set)
		if got := set.Status; got.ObservedGeneration != set.Metadata.Generation || got.ReadyReplicas != want || got.UpdatedReplicas != got.Replicas {
			return errors.Join(err, fmt.Errorf("%s: %+v", component, set))
		}
		return err
	})
}

// addServer starts a data server outside the chart, as its notes say to.
func (s *scene) addServer(name string, address int) {
	s.t.Helper()
	security := map[string]string{"http": "--insecure", "https": "--tls-dir=" + s.path("certs/node")}[s.scheme]
	s.daemon(s.binary, "server", "--name="+name, "--dir="+s.path("data", name), "--listen="+s.address(address)+":7600", security,
		"--identity="+s.identity(), "--stores="+strings.Join(s.store().URLs, ","))
}

func (s *scene) addData() {
	s.t.Helper()
	s.addServer("server", 30)
	s.eventually(func() error {
		add := client.Op{Op: client.OpAdd, Segment: client.Segment{Table: "orders", Name: "o1", Rows: 7, Replicas: []string{"server"}}}
		_, err := s.store().Apply(s.t.Context(), client.Change{ID: "first", Ops: []client.Op{add}})
		return err
	})
}

// awaitWhole waits until every member, by itself, has the segment in this store, and a router answers with it.
func (s *scene) awaitWhole(identity string) {
	s.t.Helper()
	s.awaitReady("store", 5)
	for i := range allMembers {
		s.eventually(func() error {
			one := client.Store{URLs: []string{s.memberURL(i)}, HTTP: s.http}
			view, err := one.Cluster(s.t.Context())
			if err != nil || !view.Quorum {
				return errors.Join(err, fmt.Errorf("%s has no quorum", member(i)))
			}
			if view.Identity != identity || len(view.Tables) != 1 || view.Tables[0].Segments != 1 {
				s.t.Fatalf("%s serves store %s with the tables %+v, not %s with its segment", member(i), view.Identity, view.Tables, identity)
			}
			return nil
		})
	}
	s.eventually(func() error {
		router := client.Router{URL: s.scheme + "://" + s.addressOf(release+"-router-0") + ":7500", HTTP: s.http}
		answer, err := router.Query(s.t.Context(), client.Query{Table: "orders"})
		if err != nil || answer.Rows != 7 || answer.Stale {
			return errors.Join(err, fmt.Errorf("the router answers %+v", answer))
		}
		return nil
	})
}

// awaitWaiting waits until all five members run, see each other, and give this reason for not starting.
func (s *scene) awaitWaiting(reason string) {
	s.t.Helper()
	s.eventually(func() error {
		infos, err := consensus.List(s.t.Context(), s.http, s.memberURL(0))
		if err != nil {
			return err
		}
		for _, info := range infos {
			if !strings.Contains(info.Waiting, reason) || strings.Contains(info.Waiting, "cannot reach") {
				return fmt.Errorf("the members are %+v", infos)
			}
		}
		return nil
	})
	// Kubernetes must not restart a member for waiting.
	var p pod
	must(s.t, s.call(http.MethodGet, core+"/pods/"+member(0), nil, &p))
	if probes := p.Spec.Containers[0]; !s.passes(s.t.Context(), p, probes.LivenessProbe) || s.passes(s.t.Context(), p, probes.ReadinessProbe) {
		s.t.Fatal("a member that waits must be alive and not ready")
	}
}

func (s *scene) remove(kind, name string) {
	s.t.Helper()
	var before struct{ Metadata metadata }
	must(s.t, s.call(http.MethodDelete, core+"/"+kind+"/"+name, nil, &before))
	s.eventually(func() error {
		var now struct{ Metadata metadata }
		if s.call(http.MethodGet, core+"/"+kind+"/"+name, nil, &now) == nil && now.Metadata == before.Metadata {
			return fmt.Errorf("%s is still there", name)
		}
		return nil
	})
}

// lose takes away some members' pods, all at once, and their volumes too if disks is set.
func (s *scene) lose(disks bool, members ...int) {
	s.t.Helper()
	var names []string
	for _, i := range members {
		names = append(names, member(i))
	}
	s.losePods(disks, names...)
}

func (s *scene) losePods(disks bool, names ...string) {
	s.t.Helper()
	s.hold(names...)
	defer s.hold()
	for _, name := range names {
		if disks {
			s.remove("persistentvolumeclaims", "data-"+name)
		}
		s.remove("pods", name)
	}
	s.awaitStopped(names...)
}

func (s *scene) awaitStopped(names ...string) {
	s.t.Helper()
	s.eventually(func() error {
		s.mu.Lock()
		defer s.mu.Unlock()
		if slices.ContainsFunc(names, func(name string) bool { return s.pods[name] != nil }) {
			return fmt.Errorf("some of %q still run", names)
		}
		return nil
	})
}

func (s *scene) uninstall() {
	s.t.Helper()
	s.helm("uninstall", release)
	s.awaitStopped(member(0), member(1), member(2), member(3), member(4), release+"-router-0")
}

func (s *scene) deleteVolumes() {
	for i := range allMembers {
		s.remove("persistentvolumeclaims", "data-"+member(i))
	}
}

// restore follows the manual, for a store that has lost every volume.
func (s *scene) restore(backup string) {
	s.t.Helper()
	s.helm("upgrade", release, chart, "--reuse-values", "--set=maintenance=2")
	s.awaitStopped(member(0), member(1), member(2), member(3), member(4))
	out, err := s.exec(member(2)+"-maintenance", "tidemark", "restore", backup, "--dir=/data/store", "--name="+member(2), fmt.Sprint("--above=", max(s.epoch, 1)))
	must(s.t, err)
	_, printed, _ := strings.Cut(out, "a new epoch, from version ")
	_, err = fmt.Sscanf(printed, "%d", &s.epoch)
	must(s.t, err)
	s.helm("upgrade", release, chart, "--reuse-values", "--set=alone=true")
	s.eventually(func() error {
		_, err := s.exec(member(2), "tidemark", "member", "list")
		return err
	})
	s.helm("upgrade", release, chart, "--reuse-values", "--set=maintenance=-1,alone=false")
}

func (s *scene) awaitLog(pod, want string) {
	s.t.Helper()
	s.eventually(func() error {
		if log, _ := os.ReadFile(s.path("logs", pod+".log")); !strings.Contains(string(log), want) {
			return fmt.Errorf("%s has not logged %q", pod, want)
		}
		return nil
	})
}
