package member_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/store/consensus/membertest"
	"github.com/tidemark/tidemark/internal/testkit"
)

// says waits until a member gives a reason with these words, and the metric for the cause is up.
func (s *scene) says(member *cluster.Node, cause, words string) {
	s.t.Helper()
	s.givesReason(member, words)
	clustertest.Eventually(s.t, clustertest.Patience, func() error {
		if clustertest.Metric(s.t, s.Cluster, member, `tidemark_member_trouble{cause="`+cause+`"}`) != 1 {
			return fmt.Errorf("%s has no metric up for %s", member.Name, cause)
		}
		return nil
	})
}

// post sends one change once, and returns the reply's status and body.
func (s *scene) post(member *cluster.Node, body string) (int, string) {
	resp := testkit.Must(s.HTTP().Post(member.URL+"/v1/changes", "application/json", strings.NewReader(body)))
	defer resp.Body.Close()
	return resp.StatusCode, string(testkit.Must(io.ReadAll(resp.Body)))
}

func TestFullStoreSaysSoAndKeepsRoutersFresh(t *testing.T) {
	s := newScene(t, clustertest.Options{StoreFlags: []string{"--quota-bytes=2000000"}})
	leader, others := s.leader()
	for round := 0; ; round++ {
		var ops []string
		for i := range 100 {
			ops = append(ops, fmt.Sprintf(`{"op":"add","table":"big","segment":"%d-%d-%0500d","replicas":["server-000"]}`, round, i, 0))
		}
		if status, reply := s.post(others[0], `{"ops":[`+strings.Join(ops, ",")+`]}`); status != http.StatusOK {
			if !strings.Contains(reply, "the store is full") {
				t.Errorf("the writer is told: %s", reply)
			}
			break
		}
	}
	for _, m := range s.members {
		s.says(m, "full", "--quota-bytes")
	}
	if out, _ := s.tidemark("status", "--stores", urls(s.members)); !strings.Contains(out, "the store is full") {
		t.Errorf("status says:\n%s", out)
	}

	terms := clustertest.Metric(t, s.Cluster, leader, "tidemark_store_terms_total")
	time.Sleep(2 * time.Second)
	if more := clustertest.Metric(t, s.Cluster, leader, "tidemark_store_terms_total") - terms; more > 1 {
		t.Errorf("the leader began %v more terms", more)
	}
	// Only a router that can still prove its copy comes back from a restart.
	router := s.Nodes(cluster.Router)[0]
	router.Kill()
	s.start(router)
	s.must(router.WaitReady(s.patient()))

	for _, m := range s.members {
		m.Kill()
		m.Configure(func(o *cluster.NodeOptions) { o.Flags = append(o.Flags, "--quota-bytes=8000000") })
		s.start(m)
		s.must(m.WaitReady(s.patient()))
	}
	s.add()
	s.hasEverything()
}

func TestExternalEtcdsOwnErrorIsPassedOn(t *testing.T) {
	start := func(t *testing.T) (*scene, *membertest.Etcd) {
		etcd := membertest.PlainEtcd(t, 1)[0]
		return newScene(t, clustertest.Options{Stores: 1, StoreFlags: []string{"--etcd=" + etcd.URL}}), etcd
	}
	t.Run("out of space", func(t *testing.T) {
		s, etcd := start(t)
		alarm := &pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE, MemberID: uint64(etcd.Server().MemberID()), Alarm: pb.AlarmType_NOSPACE}
		testkit.Must(etcd.Server().Alarm(t.Context(), alarm))
		s.says(s.members[0], "full", "database space exceeded")
		if _, reply := s.post(s.members[0], `{"ops":[{"op":"server","server":"probe","state":"up"}]}`); !strings.Contains(reply, "database space exceeded") {
			t.Errorf("the writer is told: %s", reply)
		}
		alarm.Action = pb.AlarmRequest_DEACTIVATE
		testkit.Must(etcd.Server().Alarm(t.Context(), alarm))
		s.add()
	})
	t.Run("wants a login", func(t *testing.T) {
		s, etcd := start(t)
		server, ctx := etcd.Server(), t.Context()
		testkit.Must(server.UserAdd(ctx, &pb.AuthUserAddRequest{Name: "root", Password: "test"}))
		testkit.Must(server.UserGrantRole(ctx, &pb.AuthUserGrantRoleRequest{User: "root", Role: "root"}))
		testkit.Must(server.AuthEnable(ctx, new(pb.AuthEnableRequest)))
		s.says(s.members[0], "refused", "user name is empty")
	})
	t.Run("denies compaction", func(t *testing.T) {
		etcd := membertest.PlainEtcdThatDenies(t, pb.KV_Compact_FullMethodName)
		s := newScene(t, clustertest.Options{Stores: 1, StoreFlags: []string{"--etcd=" + etcd.URL}})
		s.says(s.members[0], "uncompacted", "permission denied")
		s.add()
	})
}

func TestMembersOutliveMoreIdleConnectionsThanTheyHaveDescriptors(t *testing.T) {
	const limit = 256
	openings := map[string]string{
		"silent":          "",
		"half a request":  "GET /healthz HT",
		"after a request": "GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n",
	}
	for name, opening := range openings {
		t.Run(name, func(t *testing.T) {
			s := newScene(t, clustertest.Options{})
			for _, m := range s.members {
				m.Kill()
				m.Configure(func(o *cluster.NodeOptions) {
					o.Wrapper = []string{"sh", "-c", fmt.Sprint("ulimit -n ", limit, `; exec "$@"`), "sh"}
				})
			}
			s.start(s.members...)
			s.add()
			for _, m := range s.members {
				for _, url := range []string{m.URL, m.PeerURL} {
					for range 2 * limit {
						conn := testkit.Must(net.Dial("tcp", strings.TrimPrefix(url, "http://")))
						t.Cleanup(func() { conn.Close() })
						_, _ = io.WriteString(conn, opening) // It may have been turned away.
					}
				}
			}
			// Refilling a member takes new files and new connections on every one.
			s.must(s.members[0].Wipe())
			s.start(s.members[0])
			s.must(s.members[0].WaitReady(s.patient()))
			s.add()
			s.hasEverything()
			if clustertest.Metric(t, s.Cluster, s.members[1], "tidemark_member_connections_turned_away_total") == 0 {
				t.Error("no connection was turned away")
			}
		})
	}
}

func TestMemberStartsAsItsOwnUserAfterRootHasRecoveredIt(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("it takes root to run as two users")
	}
	t.Parallel()
	const user = 54321
	top := testkit.Must(os.MkdirTemp("", "tidemark-owner-"))
	t.Cleanup(func() { os.RemoveAll(top) })
	cfg, dir, binary := membertest.Configs(t, 1)[0], filepath.Join(top, "member"), filepath.Join(top, "tidemark")
	// Were it written here, a process that another test forks would have it open, and it could not be run.
	testkit.Check(exec.Command("install", "-m", "755", clustertest.Binary(t), binary).Run())
	testkit.Check(os.Chmod(top, 0o755))
	command := func(uid uint32, args ...string) *exec.Cmd {
		cmd := exec.CommandContext(t.Context(), binary, append(args, "--dir", dir)...)
		cmd.Dir, cmd.SysProcAttr = top, &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: uid, Gid: uid}}
		return cmd
	}
	who := []string{"--name", cfg.Name, "--identity", cfg.Identity}
	initialise := append([]string{"init"}, who...)
	member := append([]string{"store", "--members", cfg.Name + "=" + cfg.Members[cfg.Name], "--peers", cfg.Name + "=" + cfg.Peers[cfg.Name]}, who...)
	serveOnce := func() {
		cmd := command(user, member...)
		cmd.Stderr = t.Output()
		testkit.Check(cmd.Start())
		defer func() { _, _ = cmd.Process.Kill(), cmd.Wait() }()
		ctx, cancel := context.WithTimeout(t.Context(), clustertest.Patience)
		defer cancel()
		store := &client.Store{URLs: []string{cfg.Members[cfg.Name]}}
		_, err := store.Apply(ctx, client.Change{Ops: []client.Op{{Op: client.OpServer, Server: "probe", State: client.Up}}})
		clustertest.Must(t, err)
	}
	advisesChown := func(args []string) {
		if out, err := command(user, args...).CombinedOutput(); err == nil || !strings.Contains(string(out), "chown -R") || strings.Contains(string(out), "empty") {
			t.Errorf("%s gave %v: %s", args[0], err, out)
		}
	}

	advisesChown(initialise) // Before the folder is made.
	testkit.Check(os.Mkdir(dir, 0o700))
	testkit.Check(os.Chown(dir, user, user))
	for _, args := range [][]string{initialise, {"recover", "--above=1"}} {
		if out, err := command(0, args...).CombinedOutput(); err != nil {
			t.Fatalf("%s: %v: %s", args[0], err, out)
		}
		serveOnce()
	}
	testkit.Check(os.Chown(filepath.Join(dir, "member.json"), 0, 0))
	advisesChown(member)
}
