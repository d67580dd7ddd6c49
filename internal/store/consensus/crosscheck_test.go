package consensus_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"os"
	"sync"
	"testing"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/server/v3/storage/schema"

	"github.com/tidemark/tidemark/internal/testkit"
)

// damage edits a stopped member's database.
func (s *store) damage(i int, edit func(*bbolt.Tx) error) {
	db := testkit.Must(bbolt.Open(s.configs[i].Dir+"/etcd/member/snap/db", 0, nil))
	testkit.Check(errors.Join(db.Update(edit), db.Close()))
}

func skipEntries(n uint64) func(*bbolt.Tx) error {
	return func(tx *bbolt.Tx) error {
		meta, key := tx.Bucket(schema.Meta.Name()), schema.MetaConsistentIndexKeyName
		return meta.Put(key, binary.BigEndian.AppendUint64(nil, binary.BigEndian.Uint64(meta.Get(key))+n))
	}
}

func flipHead(tx *bbolt.Tx) error { return setHeadVersion(tx, "1") }

func setHeadVersion(tx *bbolt.Tx, digit string) error {
	keys := tx.Bucket(schema.Key.Name()).Cursor()
	for revision, record := keys.Last(); revision != nil; revision, record = keys.Prev() {
		if bytes.Contains(record, []byte("/head")) {
			return keys.Bucket().Put(revision, bytes.Replace(record, []byte(`"version":0`), []byte(`"version":`+digit), 1))
		}
	}
	return errors.New("the database has no head")
}

// aloneSetAside waits until one member has given up its data, and checks that no other has.
func (s *store) aloneSetAside(bad int) {
	s.t.Helper()
	aside := func(i int) error {
		_, err := os.Stat(s.configs[i].Dir + "/etcd.set-aside")
		return err
	}
	eventually(s.t, "setting the data aside", func(context.Context) error { return aside(bad) })
	for i := range s.configs {
		if i != bad && aside(i) == nil {
			s.t.Errorf("store-%d gave up sound data", i)
		}
	}
}

func TestAMemberThatReturnsWithAForkedDatabaseAnswersNothingFromIt(t *testing.T) {
	for name, c := range map[string]struct {
		edit   func(*bbolt.Tx) error
		missed int
	}{
		"it has skipped entries": {skipEntries(8), 20},
		"it will skip entries":   {skipEntries(1 << 20), 0},
		"its head is another":    {flipHead, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newStore(t, 3)
			s.write(2)
			s.stop(2)
			s.damage(2, c.edit)
			for range c.missed {
				s.write(0)
			}
			s.start(2)
			s.hasEverything(2)
			s.aloneSetAside(2)
			s.write(0)
			s.hasEverything(s.all()...)
		})
	}
}

func TestALeaderThatForksAsItRunsIsOutvotedAndFilledAgain(t *testing.T) {
	t.Parallel()
	s := newStore(t, 3)
	bad := s.leader(s.all()...)
	s.write(bad)
	s.members[bad].Corrupt("fork", "")
	s.aloneSetAside(bad)
	s.write(bad)
	s.hasEverything(s.all()...)
}

func TestTwoMembersThatDifferServeNothingAndRefillNobody(t *testing.T) {
	t.Parallel()
	s := newStore(t, 3)
	s.stop(2)
	// So many entries that only a whole database can bring the third up to date.
	var writers sync.WaitGroup
	for range 64 {
		writers.Go(func() {
			for written := 0; written < 90 && t.Context().Err() == nil; {
				if _, err := s.members[0].Client().Put(t.Context(), "filler", ""); err == nil {
					written++
				}
			}
		})
	}
	writers.Wait()
	s.write(0)
	bad := s.leader(0, 1)
	s.members[bad].Corrupt("fork", "")
	for i := range 2 {
		s.says(i, "one of them is damaged")
	}
	s.refuses(0, 1)

	s.start(2)
	s.refuses(s.all()...)
	// Neither can be shown right, so it falls to the operator.
	s.stop(s.all()...)
	s.wipe(bad)
	s.start(s.all()...)
	s.hasEverything(s.all()...)
}

func TestMembersThatAgreeWithNobodyOutvoteNobody(t *testing.T) {
	t.Parallel()
	s := newStore(t, 3)
	s.stop(s.all()...)
	s.damage(1, flipHead)
	s.damage(2, func(tx *bbolt.Tx) error { return setHeadVersion(tx, "2") })
	s.start(s.all()...)
	s.says(0, "differs from that of store-1, store-2")
	s.refuses(s.all()...)
	if _, err := os.Stat(s.configs[0].Dir + "/etcd.set-aside"); err == nil {
		t.Error("the one sound member gave up its data")
	}
}
