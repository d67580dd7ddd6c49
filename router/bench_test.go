package router

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/netx/httpx"
)

func BenchmarkDecode(b *testing.B) {
	body := []byte(`{"table":"table-003","start":1799146800000,"end":1799150400000,"partitions":[3,17]}`)
	var q requestBody
	for name, decode := range map[string]func() bool{
		"jx":            func() bool { return q.decode(body, false) == nil },
		"encoding-json": func() bool { return httpx.Strict(bytes.NewReader(body), new(client.Query)) == nil },
	} {
		b.Run(name, func(b *testing.B) {
			for b.ReportAllocs(); b.Loop(); {
				if !decode() {
					b.Fatal("refused")
				}
			}
		})
	}
}

// BenchmarkLeadAlone is what sharing costs a query that has a payload of 256 bytes, and no twin.
func BenchmarkLeadAlone(b *testing.B) {
	var all leaders
	b.ReportAllocs()
	b.RunParallel(func(pb *testing.PB) {
		j := new(job)
		j.body.Table, j.body.Payload = "table-003", make([]byte, 256)
		for j.query.Start = rand.Int64(); pb.Next(); j.query.Start++ {
			j.key = j.crowdKey()
			shard := &all[j.key%uint64(len(all))]
			shard.mu.Lock()
			if shard.byKey[j.key] == nil {
				j.takeLead(shard, time.Second, time.Time{})
			}
			shard.mu.Unlock()
			j.resign()
		}
	})
}
