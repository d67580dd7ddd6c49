package feedwire_test

import (
	"crypto/rand"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/internal/feed/feedtest"
	"github.com/tidemark/tidemark/internal/protocol/feedwire"
	"github.com/tidemark/tidemark/internal/protocol/logentry"
	"github.com/tidemark/tidemark/placement"
)

// dawdler takes longer than an onlooker's turn over each write.
type dawdler struct{ *httptest.ResponseRecorder }

func (d dawdler) Write(p []byte) (int, error) {
	time.Sleep(2 * feedwire.OnlookerTurn)
	return len(p), nil
}

func TestASlowOnlookerLosesItsSlotOnlyToAnother(t *testing.T) {
	log := feedtest.NewLog("test")
	for range 4000 { // So that it takes several writes.
		log.Append(log.Put("t", rand.Text()+rand.Text()))
	}
	for _, wanted := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			s := &feedwire.Sender{Limit: 1, Current: func() (logentry.Position, *placement.Snapshot) { return log.Position, log.Snapshot }}
			request := httptest.NewRequest(http.MethodGet, feedwire.CheckpointPath, nil)
			request.Header.Set(feedwire.OnlookerHeader, "1")
			if wanted {
				time.AfterFunc(feedwire.OnlookerTurn, func() { s.ServeHTTP(httptest.NewRecorder(), request) })
			}
			s.ServeHTTP(dawdler{httptest.NewRecorder()}, request)
			if finished := s.Sent.Load() == 1; finished == wanted {
				t.Errorf("its slot was wanted: %v; it finished: %v", wanted, finished)
			}
		})
	}
}
