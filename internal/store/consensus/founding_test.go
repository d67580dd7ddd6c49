package consensus_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/protocol/logentry"
	"github.com/tidemark/tidemark/internal/store/consensus"
	"github.com/tidemark/tidemark/internal/store/consensus/membertest"
	"github.com/tidemark/tidemark/internal/store/log/changelog"
	"github.com/tidemark/tidemark/internal/testkit"
)

func (s *store) seed(i int, founders ...string) {
	folder := testkit.Must(consensus.OpenOffline(s.configs[i].Dir, "", ""))
	testkit.Check(errors.Join(folder.SetFounders(founders), folder.Seed(1000, 1, strings.NewReader("placement")), folder.Close()))
}

// join is for members whose change log has no version.
func (s *store) join(which ...int) {
	for _, i := range which {
		folder := testkit.Must(consensus.OpenOffline(s.configs[i].Dir, "", ""))
		testkit.Must(folder.Join(s.t.Context(), 1000, 0))
		testkit.Check(folder.Close())
	}
}

func TestAFreshSnapshotOfARestoredDiskDoesNotFoundItsEpochAgain(t *testing.T) {
	t.Parallel()
	s := newStore(t, 3)
	s.stop(s.all()...)
	s.seed(0, "store-1")
	s.join(1, 2)
	rewind := s.copyDisk(0)
	// A disk's snapshot gives back the very same file, as a hard link does.
	seed, link := filepath.Join(s.configs[0].Dir, "seed"), filepath.Join(t.TempDir(), "seed")
	testkit.Check(os.Link(seed, link))
	s.start(0, 1)
	s.ready(0, 1)
	s.write(0)
	s.hasEverything(0, 1)
	s.stop(0, 1)

	rewind()
	testkit.Check(os.Rename(link, seed))
	s.start(0, 2)
	s.refuses(0, 2)
	s.start(1)
	s.refuses(s.all()...)
}

func TestARestoreWithNoFoundersStartsOnceEveryMemberShowsThatItHasNotBegun(t *testing.T) {
	t.Parallel()
	s := newStore(t, 3)
	s.stop(s.all()...)
	s.seed(0)
	s.join(1, 2)
	s.copyDisk(0)()
	s.start(0, 2)
	s.refuses(0, 2)
	s.start(1)
	s.ready(s.all()...)
}

func TestRestoreOnAnExternalEtcdGivesWayToAChangeMadeAsItIsLoaded(t *testing.T) {
	t.Parallel()
	etcd := membertest.PlainEtcd(t, 1)
	s := newStore(t, 2, func(cfg *consensus.Config) { cfg.Peers, cfg.External = nil, []string{etcd[0].URL} })
	s.stop(0, 1)
	s.seed(0)

	// A pipe in the seed's place holds the member up as it opens that, until the other has made its change.
	dir := s.configs[0].Dir
	seed, saved, pipe := filepath.Join(dir, "seed"), filepath.Join(dir, "saved"), filepath.Join(dir, "pipe")
	testkit.Check(errors.Join(os.Rename(seed, saved), syscall.Mkfifo(pipe, 0o600), os.Link(pipe, seed)))
	s.start(0)
	time.Sleep(time.Second) // If it comes later, it only has an easier task.
	s.start(1)
	s.leader(1)
	log, genesis := changelog.Open(s.members[1].Client(), membertest.Identity), logentry.Genesis(membertest.Identity, 0)
	change := logentry.New(genesis, nil, []byte("change"))
	testkit.Check(errors.Join(log.Append(t.Context(), genesis, []logentry.Entry{change}), os.Rename(saved, seed)))
	testkit.Check(testkit.Must(os.OpenFile(pipe, os.O_RDWR, 0)).Close())

	s.keeps(log, change)
}

func TestMemberHearsNoOlderPeerBeforeItsMessagesAreScreened(t *testing.T) {
	t.Parallel()
	s := newStore(t, 3)
	i := (s.leader(s.all()...) + 1) % 3
	s.stop(i)
	s.write((i + 1) % 3)
	if lead := s.members[i].LeaderHeardUnscreenedFromOlderPeers(t.Context(), 2*time.Second); lead != 0 {
		t.Errorf("raft took in a message from %x", lead)
	}
}

func TestRestoreOnAnExternalEtcdGivesWayToAnotherHistoryOfItsOwnLength(t *testing.T) {
	t.Parallel()
	etcd := membertest.PlainEtcd(t, 1)
	s := newStore(t, 2, func(cfg *consensus.Config) { cfg.Peers, cfg.External = nil, []string{etcd[0].URL} })
	s.stop(0)
	log, genesis := changelog.Open(s.members[1].Client(), membertest.Identity), logentry.Genesis(membertest.Identity, 0)
	folder := testkit.Must(consensus.OpenOffline(s.configs[0].Dir, "", ""))
	folder.Source.From = logentry.New(genesis, nil, []byte("only a router has this")).Position()
	testkit.Check(errors.Join(folder.Seed(1000, 1, strings.NewReader("placement")), folder.Close()))

	change := logentry.New(genesis, nil, []byte("change"))
	testkit.Check(log.Append(t.Context(), genesis, []logentry.Entry{change}))
	s.start(0)
	s.keeps(log, change)
}

// keeps waits for the first member to refuse its restore, and fails if the change is no longer the log's last.
func (s *store) keeps(log *changelog.Log, change logentry.Entry) {
	eventually(s.t, "the restore's end", func(ctx context.Context) error {
		if head, err := log.Head(ctx); err == nil && head != change.Position() {
			s.t.Fatalf("the change was undone: the head is %v", head)
		}
		if why := s.members[0].Waiting(); !strings.Contains(why, "the restore is not applied") {
			return errors.New(why)
		}
		return nil
	})
}
