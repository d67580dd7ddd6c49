package consensus

import (
	"context"
	"errors"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
)

// ErrNoQuorum is the error of a call made, or in flight, while the member has
// no leader. A write that was in flight may have been committed.
var ErrNoQuorum = errors.New("this member is not part of a working quorum")

// backend is one way to reach etcd.
type backend struct {
	kv      pb.KVClient
	watcher clientv3.Watcher
}

// proxy is the one etcd client that callers keep while backends come and go.
type proxy struct {
	mu      sync.Mutex
	to      *backend        // Nil while there is no quorum.
	current context.Context // Ends at the next route.
	barred  bool            // No call is taken, whatever the route.
	cancel  context.CancelFunc
	calls   sync.WaitGroup
}

func (p *proxy) client() *clientv3.Client {
	c := clientv3.NewCtxClient(context.Background())
	c.KV, c.Watcher = clientv3.NewKVFromKVClient(p, c), p
	return c
}

// route ends the calls and watches in flight, and sends later ones to b. Raft
// drops a proposal in silence when its leader goes, so waiting would be futile.
func (p *proxy) route(b *backend) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.reroute(b)
}

// bar says whether to refuse all calls. Those in flight end when it begins to.
func (p *proxy) bar(barred bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if barred && !p.barred {
		p.reroute(p.to)
	}
	p.barred = barred
}

func (p *proxy) reroute(b *backend) {
	if p.to != nil {
		p.cancel()
	}
	if p.to = b; b != nil {
		p.current, p.cancel = context.WithCancel(context.Background())
	}
}

// drain follows route(nil), and returns when no call is using the old backend.
func (p *proxy) drain() { p.calls.Wait() }

// enter returns the backend, or nil, with a context that also ends when it is
// withdrawn. Unless it is nil, the caller owes calls.Done.
func (p *proxy) enter(ctx context.Context) (*backend, context.Context, context.CancelFunc) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.to == nil || p.barred {
		return nil, nil, nil
	}
	p.calls.Add(1)
	ctx, cancel := context.WithCancel(ctx)
	stop := context.AfterFunc(p.current, cancel)
	return p.to, ctx, func() { stop(); cancel() }
}

func forward[In, Out any](ctx context.Context, p *proxy, in In, method func(pb.KVClient, context.Context, In, ...grpc.CallOption) (Out, error)) (out Out, err error) {
	b, routed, release := p.enter(ctx)
	if b == nil {
		return out, ErrNoQuorum
	}
	defer p.calls.Done()
	defer release()
	if out, err = method(b.kv, routed, in); err != nil && routed.Err() != nil && ctx.Err() == nil {
		err = ErrNoQuorum
	}
	return out, err
}

func (p *proxy) Range(ctx context.Context, in *pb.RangeRequest, _ ...grpc.CallOption) (*pb.RangeResponse, error) {
	return forward(ctx, p, in, pb.KVClient.Range)
}

func (p *proxy) Put(ctx context.Context, in *pb.PutRequest, _ ...grpc.CallOption) (*pb.PutResponse, error) {
	return forward(ctx, p, in, pb.KVClient.Put)
}

func (p *proxy) DeleteRange(ctx context.Context, in *pb.DeleteRangeRequest, _ ...grpc.CallOption) (*pb.DeleteRangeResponse, error) {
	return forward(ctx, p, in, pb.KVClient.DeleteRange)
}

func (p *proxy) Txn(ctx context.Context, in *pb.TxnRequest, _ ...grpc.CallOption) (*pb.TxnResponse, error) {
	return forward(ctx, p, in, pb.KVClient.Txn)
}

func (p *proxy) Compact(ctx context.Context, in *pb.CompactionRequest, _ ...grpc.CallOption) (*pb.CompactionResponse, error) {
	return forward(ctx, p, in, pb.KVClient.Compact)
}

func (*proxy) RangeStream(context.Context, *pb.RangeRequest, ...grpc.CallOption) (grpc.ServerStreamingClient[pb.RangeStreamResponse], error) {
	return nil, errors.ErrUnsupported
}

// Watch's channel is closed when the backend is withdrawn.
func (p *proxy) Watch(ctx context.Context, key string, opts ...clientv3.OpOption) clientv3.WatchChan {
	b, routed, release := p.enter(ctx)
	if b == nil {
		closed := make(chan clientv3.WatchResponse)
		close(closed)
		return closed
	}
	defer p.calls.Done()
	context.AfterFunc(routed, release)
	return b.watcher.Watch(routed, key, opts...)
}

func (*proxy) RequestProgress(context.Context) error { return errors.ErrUnsupported }

func (*proxy) Close() error { return nil }
