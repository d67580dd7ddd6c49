package member_test

import (
	"fmt"
	"hash/crc32"
	"maps"
	"os"
	"path/filepath"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/testkit"
)

// describeTree notes the time and content of everything under a path, through any links.
func describeTree(path string, into map[string]string) map[string]string {
	info := testkit.Must(os.Stat(path))
	if into[path] = info.ModTime().String(); !info.IsDir() {
		into[path] += fmt.Sprint(" ", crc32.ChecksumIEEE(testkit.Must(os.ReadFile(path))))
		return into
	}
	for _, entry := range testkit.Must(os.ReadDir(path)) {
		describeTree(filepath.Join(path, entry.Name()), into)
	}
	return into
}

func TestNoDryRunWritesToAMembersFolder(t *testing.T) {
	s := newScene(t, clustertest.Options{})
	file, member := s.backup(), s.members[0]
	s.hasEverything()
	kill(s.members...)
	for _, name := range []string{"etcd/member/wal", "etcd/member/snap/db", "etcd"} {
		path, elsewhere := filepath.Join(member.Dir, name), filepath.Join(s.Dir(), "linked-"+filepath.Base(name))
		s.must(os.Rename(path, elsewhere))
		s.must(os.Symlink(elsewhere, path))
	}
	s.must(os.WriteFile(filepath.Join(member.Dir, "seed.next-7"), nil, 0o600)) // A real run tidies it away.
	before := describeTree(member.Dir, map[string]string{})

	join := []string{"restore", "--join=1000000", "--dir", member.Dir}
	_, refusal := s.tidemark(append(join, "--dry-run")...)
	for _, command := range [][]string{
		{"recover", "--dir", member.Dir, lost(s.membersBut(member)...), s.above()},
		{"restore", file, "--dir", member.Dir, s.above()},
		{"restore", file, "--dir", filepath.Join(member.Dir, "absent"), "--name", member.Name, s.above()},
		append(join, discardAdvice(refusal.Error())...),
	} {
		_, err := s.discardingOwnLog(append(command, "--dry-run")...)
		s.must(err)
		if after := describeTree(member.Dir, map[string]string{}); !maps.Equal(before, after) {
			t.Fatalf("%v changed the folder from\n%v\nto\n%v", command, before, after)
		}
	}
	s.start(s.members...)
	s.add(member)
	s.hasEverything()
}

func TestNoDryRunMakesAVersionOrLoadsAReplica(t *testing.T) {
	s := newScene(t, clustertest.Options{Stores: 1})
	stores, added := "--stores="+urls(s.members), s.latest
	testkit.Must(s.tidemark("table", "set", table, "replicas=1", stores))
	s.hasEverything()
	file := filepath.Join(t.TempDir(), "placement.jsonl")
	s.must(os.WriteFile(file, []byte(`{"table":"other","segment":"a","rows":1,"replicas":["server-000"]}`+"\n"), 0o600))
	mark := func() uint64 {
		return s.apply(nil, client.Op{Op: client.OpServer, Server: fmt.Sprint("mark-", s.latest), State: client.Up})
	}
	held := func() string {
		return fmt.Sprint(len(s.holdings(s.Node("server:0"))), len(s.holdings(s.Node("server:1"))))
	}
	for _, command := range [][]string{{"import", file}, {"revert", fmt.Sprint(added)}, {"balance"}} {
		for _, force := range []string{"--force=false", "--force"} {
			version, had := mark(), held()
			_, err := s.tidemark(append(command, stores, force, "--dry-run")...)
			s.must(err)
			if next := mark(); next != version+1 || held() != had {
				t.Errorf("%v %s made %d versions, and the servers went from %s replicas to %s", command, force, next-version-1, had, held())
			}
		}
	}
}
