package changelog

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"sort"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/tidemark/tidemark/internal/protocol/logentry"
)

const stintPrefix, pagePrefix = "stint/", "page/"

func stintKey(first uint64) string { return fmt.Sprintf("%s%016x", stintPrefix, first) }

func pageKey(first uint64) string { return fmt.Sprintf("%s%016x", pagePrefix, first) }

// extendStint returns this Log's stint once entries are appended, and what that append must also write.
func (l *Log) extendStint(entries []logentry.Entry) (stint logentry.Stint, records []clientv3.Op) {
	if last := l.appended.Load(); last != nil {
		stint = *last
	}
	stint, pageChanged := stint.Extend(entries)
	if stint.First == entries[0].Position() {
		records = append(records, l.put(stintKey(stint.First.Version), stint.First))
	}
	if pageChanged {
		records = append(records, l.put(pageKey(stint.Page.First), stint.Page))
	}
	return stint, records
}

// getFrom reads the keys with a prefix, from one on.
func (l *Log) getFrom(key, prefix string) clientv3.Op {
	return clientv3.OpGet(l.prefix+key, clientv3.WithRange(clientv3.GetPrefixRangeEnd(l.prefix+prefix)))
}

func decodeEach[T any](kvs []*mvccpb.KeyValue) ([]T, error) {
	values := make([]T, len(kvs))
	for i, kv := range kvs {
		if err := json.Unmarshal(kv.Value, &values[i]); err != nil {
			return nil, fmt.Errorf("key %s: %w", kv.Key, err)
		}
	}
	return values, nil
}

// Ancestry returns the log's, as of one moment. It reads only from the last stint of an earlier result, which may be zero.
func (l *Log) Ancestry(ctx context.Context, known logentry.Ancestry) (logentry.Ancestry, error) {
	var last logentry.Position
	if n := len(known.Stints); n > 0 {
		last = known.Stints[n-1]
	}
	got, err := l.read(ctx, l.get(epochKey), l.get(headKey),
		l.getFrom(stintKey(last.Version), stintPrefix), l.getFrom(pageKey(last.Version), pagePrefix))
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
	read, err := decodeEach[logentry.Position](got[2].Kvs)
	if err != nil {
		return logentry.Ancestry{}, err
	}
	pages, err := decodeEach[logentry.Page](got[3].Kvs)
	if err != nil {
		return logentry.Ancestry{}, err
	}
	if len(known.Stints) > 0 {
		if len(read) == 0 || read[0] != last { // An external etcd has gone back under this process.
			return l.Ancestry(ctx, logentry.Ancestry{})
		}
		read = append(slices.Clip(known.Stints), read[1:]...)
		earlier := sort.Search(len(known.Pages), func(i int) bool { return known.Pages[i].First >= last.Version })
		pages = slices.Concat(known.Pages[:earlier], pages)
	}
	return logentry.Ancestry{Epoch: began.Version, Through: head.Version, Stints: read, Pages: pages}, nil
}
