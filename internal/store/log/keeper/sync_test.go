package keeper

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/internal/store/log/changelog"
)

const slowRead = 3900 * time.Millisecond

// slowEtcd answers every read with a head of version 7.
type slowEtcd struct{ pb.KVClient }

func (slowEtcd) Txn(ctx context.Context, _ *pb.TxnRequest, _ ...grpc.CallOption) (*pb.TxnResponse, error) {
	backoff.Sleep(ctx, slowRead)
	head := &pb.RangeResponse{Kvs: []*mvccpb.KeyValue{{Value: []byte(`{"version":7}`)}}}
	return &pb.TxnResponse{Responses: []*pb.ResponseOp{{Response: &pb.ResponseOp_ResponseRange{ResponseRange: head}}}}, ctx.Err()
}

func TestSlowQuorumReadsSucceedAndDoNotWaitForEachOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		etcd := clientv3.NewCtxClient(t.Context())
		etcd.KV = clientv3.NewKVFromKVClient(slowEtcd{}, etcd)
		k := &Keeper{cfg: Config{Log: changelog.Open(etcd, "test")}}
		k.setFault(nil)
		read := func() {
			began := time.Now()
			if head, err := k.Head(t.Context()); err != nil || head.Version != 7 || time.Since(began) > slowRead+time.Second {
				t.Errorf("after %v: version %d, %v", time.Since(began), head.Version, err)
			}
		}
		go read()
		time.Sleep(time.Millisecond)
		read()
	})
}
