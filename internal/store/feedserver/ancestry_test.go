package feedserver_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/internal/feed/feedtest"
	"github.com/tidemark/tidemark/internal/protocol/logentry"
	"github.com/tidemark/tidemark/internal/store/feedserver"
	"github.com/tidemark/tidemark/internal/store/log/history"
)

func TestAReadOfTheStintsThatHangsDelaysNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log := feedtest.NewLog("test")
		var reads atomic.Int64
		s := feedserver.New(feedserver.Config{
			Source:     history.New(log.Position, log.Snapshot),
			QuorumHead: func(context.Context) (logentry.Position, error) { return log.Position, nil },
			Ancestry: func(ctx context.Context, known logentry.Ancestry) (logentry.Ancestry, error) {
				if reads.Add(1) == 2 {
					<-ctx.Done()
				}
				return known, ctx.Err()
			},
		})
		go func() { _ = s.Run(t.Context()) }()
		time.Sleep(time.Second / 2)
		if n := reads.Load(); n != 3 {
			t.Errorf("%d reads in half a second, want 3", n)
		}
	})
}
