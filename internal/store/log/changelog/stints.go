package changelog

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/tidemark/tidemark/internal/protocol/logentry"
)

const stintPrefix = "stint/"

func stintKey(first uint64) string { return fmt.Sprintf("%s%016x", stintPrefix, first) }

// recordStint returns what an append must also write, if it does not follow this Log's last.
func (l *Log) recordStint(after logentry.Position, first logentry.Entry) []clientv3.Op {
	if last := l.appended.Load(); last != nil && *last == after {
		return nil
	}
	return []clientv3.Op{l.put(stintKey(first.Version), first.Position())}
}

// Ancestry returns the log's, as of one moment. It reads only what is new since an earlier result, which may be zero.
func (l *Log) Ancestry(ctx context.Context, known logentry.Ancestry) (logentry.Ancestry, error) {
	var last logentry.Position
	if n := len(known.Stints); n > 0 {
		last = known.Stints[n-1]
	}
	stints := clientv3.OpGet(l.prefix+stintKey(last.Version), clientv3.WithRange(clientv3.GetPrefixRangeEnd(l.prefix+stintPrefix)))
	got, err := l.read(ctx, l.get(epochKey), l.get(headKey), stints)
	if err != nil {
		return logentry.Ancestry{}, err
	}
	began, err := decode[epoch](got[0])
	if err != nil {
		return logentry.Ancestry{}, err
	}
	head, err := decode[logentry.Position](got[1])
	if err != nil {
		return logentry.Ancestry{}, err
	}
	read := make([]logentry.Position, len(got[2].Kvs))
	for i, kv := range got[2].Kvs {
		if err := json.Unmarshal(kv.Value, &read[i]); err != nil {
			return logentry.Ancestry{}, fmt.Errorf("key %s: %w", kv.Key, err)
		}
	}
	if len(known.Stints) > 0 {
		if len(read) == 0 || read[0] != last { // An external etcd has gone back under this process.
			return l.Ancestry(ctx, logentry.Ancestry{})
		}
		read = append(slices.Clip(known.Stints), read[1:]...)
	}
	return logentry.Ancestry{Epoch: began.Version, Through: head.Version, Stints: read}, nil
}
