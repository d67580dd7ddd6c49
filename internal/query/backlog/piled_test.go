package backlog_test

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/query/backlog"
)

func TestAFloodPilesUpLittleWorkBehindAnotherTablesHungRequest(t *testing.T) {
	const each, maxWait = 2 * ms, 500 * ms
	q, now := backlog.New[string](backlog.Config{Workers: 1, MaxWait: maxWait}), t0
	for range 30 {
		it := request("", 1, each)
		q.Add(now, it)
		now = now.Add(each)
		q.Remove(now, it, true)
	}
	q.Add(now, request("hung", 2, each))
	var work time.Duration
	for range 2000 {
		now = now.Add(ms)
		if _, accepted := q.Add(now, request("", 1, each)); accepted {
			work += each
		}
	}
	if work < maxWait || work > 3*maxWait {
		t.Errorf("the server took %v of work", work)
	}
}
