package helm

import (
	"errors"
	"net/http"
	"os/exec"
	"strings"
	"testing"
	"time"
)

func (s *scene) uidOf(name string) string {
	var p pod
	_ = s.call(http.MethodGet, core+"/pods/"+name, nil, &p) // One that is gone has none.
	return p.Metadata.UID
}

func TestAnUpgradeWaitsWhileMembersAreDown(t *testing.T) {
	s := newScene(t, false)
	identity := s.install()

	// Kubernetes' own rollout begins with the last pod, and never looks at those before it.
	s.hold(member(0), member(1))
	s.remove("pods", member(0))
	s.remove("pods", member(1))
	s.awaitReady("store", 3)
	running := map[string]string{}
	for _, i := range allMembers[2:] {
		running[member(i)] = s.uidOf(member(i))
	}
	s.deploy("store.extraArgs={--log-format=json}")
	for end := time.Now().Add(10 * time.Second); time.Now().Before(end); time.Sleep(lookEvery) {
		for name, uid := range running {
			if s.uidOf(name) != uid {
				t.Fatalf("%s was restarted with two members down", name)
			}
		}
	}
	s.hold()
	s.awaitWhole(identity)
	s.awaitLog(member(4), `{"time":`)
}

func TestHelmWaitsForTheMembersOfAnUpgrade(t *testing.T) {
	s := newScene(t, false)
	s.install()
	before := map[string]string{}
	for _, i := range allMembers {
		before[member(i)] = s.uidOf(member(i))
	}
	s.helm("upgrade", release, chart, "--reuse-values", "--set=store.extraArgs={--log-format=json}", "--wait", "--timeout=3m")
	for name, uid := range before {
		if now := s.uidOf(name); now == uid || now == "" {
			t.Errorf("Helm did not wait for %s", name)
		}
	}
}

func TestAnUpgradeThatFailsStopsAtOneMemberAndCanBeRolledBack(t *testing.T) {
	s := newScene(t, false)
	identity := s.install()
	s.deploy("store.extraArgs={--no-such-flag}")
	s.awaitLog(member(4), "no-such-flag")
	for end := time.Now().Add(5 * time.Second); time.Now().Before(end); time.Sleep(lookEvery) {
		for _, i := range allMembers[:4] {
			if log := s.read(s.path("logs", member(i)+".log")); strings.Contains(string(log), "no-such-flag") {
				t.Fatalf("the rollout went on to %s", member(i))
			}
		}
	}
	s.helm("rollback", release, "1")
	s.awaitWhole(identity)
}

func TestEveryPodHasATemporaryFolder(t *testing.T) {
	s := newScene(t, false)
	s.deploy()
	s.awaitReady("store", 5)
	makeFiles := func() {
		var list struct{ Items []pod }
		must(t, s.call(http.MethodGet, core+"/pods", nil, &list))
		for _, p := range list.Items {
			_, err := s.exec(p.Metadata.Name, "mktemp")
			if err != nil && s.uidOf(p.Metadata.Name) != "" {
				t.Errorf("%s: %v", p.Metadata.Name, err)
			}
		}
	}
	makeFiles()
	s.deploy("maintenance=0")
	s.eventually(func() error {
		if s.uidOf(member(0)) != "" {
			return errors.New("the members still run")
		}
		return nil
	})
	makeFiles()
}

// Under the Parallel policy, Kubernetes' own rollout looks only at the pods that it has replaced. So it stops the last ready one.
func TestNoSetIsRolledWithoutRegardToItsPodsThatAreDown(t *testing.T) {
	if _, err := exec.LookPath("helm"); err != nil {
		t.Skip("helm is not on PATH")
	}
	heedless := func(set string) bool {
		out, err := exec.CommandContext(t.Context(), "helm", "template", release, chart, "--show-only=templates/"+set+".yaml",
			"--set=image=tidemark:test,tlsSecret=node,sql.data=s3://lake/v1,gateway.tokenKeysSecret=keys").CombinedOutput()
		text := string(out)
		if err != nil || !strings.Contains(text, "kind: StatefulSet") {
			t.Fatalf("%s: %v\n%s", set, err, text)
		}
		if idle := strings.Contains(text, `tidemark/idle-while-unready: "true"`); idle == (set == "server") {
			t.Errorf("that a %s is idle while it is unready is %t", set, idle)
		}
		return strings.Contains(text, "podManagementPolicy: Parallel") && !strings.Contains(text, "type: OnDelete")
	}
	if heedless("store") {
		t.Fatal("the members are left to Kubernetes' own rollout")
	}
	for _, set := range []string{"gateway", "server", "router"} {
		if heedless(set) {
			t.Errorf("with one %s down, an upgrade stops another", set)
		}
	}
}

func TestAnUpgradeWaitsWhileARouterIsDown(t *testing.T) {
	const first, second = release + "-router-0", release + "-router-1"
	s := newScene(t, false)
	s.values = strings.Replace(s.values, "router.replicas=1", "router.replicas=2", 1)
	s.hold(first)
	s.deploy()
	s.awaitReady("router", 1)
	ready, pending := s.uidOf(second), s.uidOf(first)
	s.deploy("router.extraArgs={--log-format=json}")
	s.eventually(func() error {
		if s.uidOf(first) == pending {
			return errors.New("the router that is down is out of date")
		}
		return nil
	})
	for end := time.Now().Add(3 * time.Second); time.Now().Before(end); time.Sleep(lookEvery) {
		if s.uidOf(second) != ready {
			t.Fatal("the last ready router was restarted")
		}
	}
	s.hold()
	s.awaitReady("router", 2)
	s.awaitLog(second, `{"time":`)
}
