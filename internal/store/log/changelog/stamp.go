package changelog

import (
	"bytes"
	"context"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// Stamp is what one etcd member's database has at one moment, in brief. A write that one
// member skips and the others apply shows in the revision, whichever key it was to.
type Stamp struct {
	Cluster  uint64 `json:"cluster,string"` // etcd's id for it.
	Revision int64  `json:"revision"`
	Head     []byte `json:"head"` // As stored, since it may be damaged.
}

// MayPrecede reports whether a sound database can have had s, and then or later the other.
func (s Stamp) MayPrecede(later Stamp) bool {
	return s.Revision < later.Revision || s.Revision == later.Revision && bytes.Equal(s.Head, later.Head)
}

// Stamp returns the database's, once it has applied all that is committed. Unlike other reads, it is tried once.
func (l *Log) Stamp(ctx context.Context) (Stamp, error) { return l.stamp(ctx) }

// LocalStamp is [Log.Stamp] of whatever the database has applied, with no quorum asked.
func (l *Log) LocalStamp(ctx context.Context) (Stamp, error) {
	return l.stamp(ctx, clientv3.WithSerializable())
}

func (l *Log) stamp(ctx context.Context, options ...clientv3.OpOption) (Stamp, error) {
	got, err := l.etcd.Get(ctx, l.prefix+headKey, options...)
	if err != nil {
		return Stamp{}, err
	}
	s := Stamp{Cluster: got.Header.ClusterId, Revision: got.Header.Revision}
	if len(got.Kvs) > 0 {
		s.Head = got.Kvs[0].Value
	}
	return s, nil
}
