package main

import (
	"context"
	"encoding/json"
	"errors"
	"iter"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/go-faster/jx"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/dataserver"
	"github.com/tidemark/tidemark/internal/protocol/datawire"
)

// serve runs a data server as an engine would: a Storage and a QueryFunc, with default
// settings. It answers the same requests over gRPC, at the next loopback address.
func (n *node) serve(ctx context.Context) error {
	second, err := n.network.Listen(grpcAddress(n.listen))
	if err != nil {
		return err
	}
	m := &memory{replicas: map[uint64]replica{}}
	go serveGRPC(second, m)
	err = dataserver.Run(ctx, dataserver.Config{
		Name: n.name, Identity: n.identity, Stores: n.stores, Dir: n.dir, Listen: n.listen, Storage: m, Query: m.query,
	})
	return errors.Join(err, second.Close())
}

// memory is a client.Storage that keeps nothing on disk.
type memory struct {
	mu       sync.RWMutex
	replicas map[uint64]replica
}

type replica struct {
	info client.SegmentInfo
	sums dataserver.Sums
}

func (m *memory) IDs() iter.Seq[uint64] {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return slices.Values(slices.Collect(maps.Keys(m.replicas)))
}

func (m *memory) Lookup(id uint64) (client.SegmentInfo, bool) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	r, ok := m.replicas[id]
	return r.info, ok
}

func (m *memory) Load(_ context.Context, replicas []client.SegmentInfo) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, info := range replicas {
		m.replicas[info.ID] = replica{info, datawire.SumsOf(info.Name, info.Rows)}
	}
	return nil
}

func (m *memory) Unload(ids []uint64) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, id := range ids {
		delete(m.replicas, id)
	}
	return nil
}

// query gives the rows that a stub would, so that the lab can check them.
func (m *memory) query(_ context.Context, result *dataserver.Result, request *dataserver.Request) error {
	var asked struct{ Buckets, Pad int }
	if len(request.Payload) > 0 {
		if err := json.Unmarshal(request.Payload, &asked); err != nil {
			return dataserver.Reject(err.Error())
		}
	}
	var sums dataserver.Sums
	buckets := make([]dataserver.Sums, max(asked.Buckets, 1))
	m.mu.RLock()
	defer m.mu.RUnlock()
	for _, id := range request.IDs {
		r, held := m.replicas[id]
		if !held {
			result.Lack(id)
			continue
		}
		sums.Add(r.sums)
		buckets[r.sums.Checksum%uint64(len(buckets))].Add(r.sums)
	}
	result.SetSums(sums)
	if len(request.Payload) == 0 {
		return nil
	}
	_, err := result.Write(appendBuckets(make([]byte, 0, 48*len(buckets)+asked.Pad+16), buckets, asked.Pad))
	return err
}

// appendBuckets writes a row for each bucket. The first also has the padding.
func appendBuckets(dst []byte, buckets []dataserver.Sums, pad int) []byte {
	var e jx.Encoder
	e.SetBytes(dst)
	e.ArrStart()
	for i, bucket := range buckets {
		e.ObjStart()
		e.FieldStart("bucket")
		e.Int(i)
		e.FieldStart("segments")
		e.UInt64(bucket.Segments)
		e.FieldStart("rows")
		e.UInt64(bucket.Rows)
		if i == 0 && pad > 0 {
			e.FieldStart("pad")
			e.Str(strings.Repeat("x", pad))
		}
		e.ObjEnd()
	}
	e.ArrEnd()
	return e.Bytes()
}
