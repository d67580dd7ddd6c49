package consensus

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/internal/netx"
	"github.com/tidemark/tidemark/internal/testkit"
)

func encodedSeat(id uint64, name, url string) []byte {
	return testkit.Must(json.Marshal(votingSeat(types.ID(id), name, Address{PeerURL: url})))
}

func voterChange(index uint64, kind raftpb.ConfChangeType, id uint64, url string) *raftpb.Entry {
	change := &raftpb.ConfChange{Type: &kind, NodeId: &id, Context: encodedSeat(id, "a", url)}
	return &raftpb.Entry{Index: &index, Data: testkit.Must(proto.Marshal(change))}
}

// writeDatabase writes one that has applied ten entries. Its only member is a, with id 1.
func writeDatabase(path, url string, removed ...types.ID) {
	testkit.Check(os.MkdirAll(filepath.Dir(path), 0o700))
	db := testkit.Must(bbolt.Open(path, 0o600, nil))
	testkit.Check(errors.Join(db.Update(func(tx *bbolt.Tx) error {
		gone := testkit.Must(tx.CreateBucket(schema.MembersRemoved.Name()))
		for _, id := range removed {
			testkit.Check(gone.Put(schema.BackendMemberKey(id), []byte("removed")))
		}
		return errors.Join(
			testkit.Must(tx.CreateBucket(schema.Meta.Name())).Put(schema.MetaConsistentIndexKeyName, binary.BigEndian.AppendUint64(nil, 10)),
			testkit.Must(tx.CreateBucket(schema.Members.Name())).Put(schema.BackendMemberKey(1), encodedSeat(1, "a", url)),
		)
	}), db.Close()))
}

func TestALogsVotersAreThoseOfItsLastEntry(t *testing.T) {
	const add, remove = raftpb.ConfChangeAddNode, raftpb.ConfChangeRemoveNode
	replacement := []*raftpb.Entry{voterChange(11, remove, 1, ""), voterChange(12, add, 2, "http://new:1")}
	for name, test := range map[string]struct {
		removed  []types.ID
		changes  []*raftpb.Entry
		received bool
		want     string
	}{
		"none was ever removed":      {},
		"applied":                    {removed: []types.ID{7}, want: "http://old:1"},
		"not yet applied":            {changes: replacement, want: "http://new:1"},
		"an id that is in use":       {changes: append(slices.Clone(replacement), voterChange(13, add, 2, "http://other:1")), want: "http://new:1"},
		"an id that was removed":     {changes: append(slices.Clone(replacement), voterChange(13, add, 1, "http://old:1")), want: "http://new:1"},
		"refused when it was tried":  {removed: []types.ID{7}, changes: []*raftpb.Entry{voterChange(9, add, 2, "http://other:1")}, want: "http://old:1"},
		"the leader's is not in use": {received: true, want: "http://received:1"},
	} {
		dir := t.TempDir()
		writeDatabase(datadir.ToBackendFileName(dir), "https://old:1", test.removed...)
		if test.received {
			writeDatabase(filepath.Join(datadir.ToSnapDir(dir), "000000000000000a.snap.db"), "http://received:1", 7)
		}
		var want []voter
		if test.want != "" {
			want = []voter{{Name: "a", PeerURL: test.want, ID: 1}}
		}
		if test.want == "http://new:1" {
			want[0].ID = 2
		}
		log := raftLog{logEnd: logEnd{Term: 2}, snapshot: 10, voterChanges: test.changes}
		if got, err := log.voters(dir, "", new(netx.Network)); err != nil || !slices.Equal(got, want) {
			t.Errorf("%s: got %v and %v, want %v", name, got, err, want)
		}
	}
}

func TestADamagedDatabaseGivesNoVotersAndNoPanic(t *testing.T) {
	dir, page := t.TempDir(), os.Getpagesize()
	path := datadir.ToBackendFileName(dir)
	writeDatabase(path, "http://old:1", 7)
	whole := testkit.Must(os.ReadFile(path))
	for name, content := range map[string][]byte{
		"text":        []byte(strings.Repeat("no database\n", page)),
		"cut short":   whole[:2*page],
		"overwritten": slices.Concat(whole[:2*page], bytes.Repeat([]byte{0xff}, len(whole)-2*page)),
	} {
		testkit.Check(os.WriteFile(path, content, 0o600))
		log := raftLog{logEnd: logEnd{Term: 2}}
		if got, err := log.voters(dir, "", new(netx.Network)); err == nil {
			t.Errorf("%s: got %v", name, got)
		}
	}
}

func TestAnotherMembersComparisonCountsOnlyMembersThatHaveTheirSeats(t *testing.T) {
	member := func(name string, id, index uint64) report {
		return report{Name: name, Stay: name + types.ID(id).String(), Log: logEnd{ID: id, Term: 5, LastTerm: 5, LastIndex: index}}
	}
	a, b, oldC, newC := member("a", 1, 20), member("b", 2, 10), member("c", 3, 10), member("c", 4, 20)
	seen := []report{a, b, newC}
	seen[0].At, seen[1].At, seen[2].At = "a:1", "b:1", "c:2"
	seen[0].Voters = []voter{{"a", "a:1", 1, true}, {"b", "b:1", 2, true}, {"c", "c:2", 4, false}}
	if _, v, _ := new(seats).judge(3, firstHand([]report{a, b, oldC}, seen)); v != nil {
		t.Error("the replaced machine counts")
	}
	if _, v, why := new(seats).judge(3, firstHand([]report{a, b, newC}, seen)); v == nil {
		t.Errorf("the new machine does not count: %s", why)
	}
	// With its old flags, a member has not seen the new machine itself.
	if _, v, why := new(seats).judge(3, firstHand([]report{a, b, newC}, seen[:2])); v == nil {
		t.Errorf("the new machine's id does not count: %s", why)
	}
}
