package consensus_test

import (
	"context"
	"errors"
	"fmt"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/tidemark/tidemark/internal/testkit"
)

// The leader compacts again only once no member reports a backlog.
func TestBacklogEndsThoughASnapshotInterruptedTheCompaction(t *testing.T) {
	t.Parallel()
	m := newStore(t, 1).members[0]
	puts := make([]clientv3.Op, 128)
	for i := range puts {
		puts[i] = clientv3.OpPut(fmt.Sprint("key-", i), "value")
	}
	var revision int64
	for range 400 { // etcd's pauses alone make this over a second of compacting.
		revision = testkit.Must(m.Client().Txn(t.Context()).Then(puts...).Commit()).Header.Revision
	}
	testkit.Must(m.Client().Compact(t.Context(), revision))
	backlog := func(want bool) func(context.Context) error {
		return func(context.Context) error {
			if (m.Backlog() > 0) != want {
				return errors.New(m.Backlog().String())
			}
			return nil
		}
	}
	eventually(t, "a backlog", backlog(true))
	testkit.Check(m.ReloadDatabase())
	eventually(t, "its end", backlog(false))
}
