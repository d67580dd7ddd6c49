package changelog_test

import (
	"context"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/tidemark/tidemark/internal/protocol/logentry"
	"github.com/tidemark/tidemark/internal/testkit"
)

// overQuota refuses every transaction, as a full etcd 3.4.16 does. It calls afterRead after each other request.
type overQuota struct {
	clientv3.KV
	afterRead func()
}

func (q overQuota) Txn(context.Context) clientv3.Txn { return noSpace{} }

func (q overQuota) Do(ctx context.Context, op clientv3.Op) (clientv3.OpResponse, error) {
	defer q.afterRead()
	return q.KV.Do(ctx, op)
}

type noSpace struct{ clientv3.Txn }

func (n noSpace) Then(...clientv3.Op) clientv3.Txn     { return n }
func (noSpace) Commit() (*clientv3.TxnResponse, error) { return nil, rpctypes.ErrNoSpace }

func TestAFullEtcdThatRefusesEveryTransactionIsStillReadAtOneRevision(t *testing.T) {
	f := newFixture(t)
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	entry := logentry.New(genesis, nil, []byte("change"))
	appended := false
	full := f.through(overQuota{f.etcd, func() {
		if !appended {
			appended = true
			testkit.Check(f.Append(ctx, genesis, []logentry.Entry{entry}))
		}
	}}, f.etcd)
	// This reads the oldest position and then the entries, and the entry comes between the two.
	if err := full.Passes(ctx, entry.Position()); err == nil || ctx.Err() != nil {
		t.Errorf("before the entry, its position gave %v", err)
	}
	if err := full.Passes(ctx, entry.Position()); err != nil {
		t.Errorf("after the entry, its position gave %v", err)
	}
}
