package bulk

import (
	"bytes"
	"context"
	"fmt"
	"regexp"
	"sync"
	"testing"
)

func TestASpoolGivesEveryOpOnceAndMixesTables(t *testing.T) {
	const tables, perTable = 12, 500
	s := spool{dir: t.TempDir()}
	defer s.close()
	for i := range tables * perTable {
		table := fmt.Sprint("t", i/perTable)
		if err := s.add(table, []byte("<"+table), fmt.Appendf(nil, "/%d>", i)); err != nil {
			t.Fatal(err)
		}
	}
	var mu sync.Mutex
	var bodies [][]byte
	b := &batcher{maxBytes: 512, write: func(_ context.Context, body []byte) (uint64, error) {
		mu.Lock()
		defer mu.Unlock()
		bodies = append(bodies, body)
		return 1, nil
	}}
	if err := b.run(t.Context(), s.replay); err != nil {
		t.Fatal(err)
	}
	op := regexp.MustCompile(`<(t\d+)/\d+>`)
	distinct := func(bodies [][]byte, part int) int {
		seen := map[string]bool{}
		for _, match := range op.FindAllSubmatch(bytes.Join(bodies, nil), -1) {
			seen[string(match[part])] = true
		}
		return len(seen)
	}
	if committed, _ := b.progress(); committed != tables*perTable || distinct(bodies, 0) != committed {
		t.Errorf("committed %d ops, %d of them distinct, want %d", committed, distinct(bodies, 0), tables*perTable)
	}
	// Those hold under a table's worth.
	if got := distinct(bodies[:8], 1); got < 2 {
		t.Errorf("the first changes are all to %d table", got)
	}
}
