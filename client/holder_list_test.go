package client_test

import (
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/protocol/holdings"
)

// stalledReader takes nothing of a reply until it is let go.
type stalledReader struct {
	*httptest.ResponseRecorder
	begun *atomic.Int32
	letGo chan struct{}
}

func (s stalledReader) Write(p []byte) (int, error) {
	s.begun.Add(1)
	<-s.letGo
	return s.ResponseRecorder.Write(p)
}

// holderOfOne returns a holder that is not running, and has segment 7.
func holderOfOne(t *testing.T) *client.Holder {
	storage := new(memory)
	storage.segments.Store(uint64(7), client.SegmentInfo{ID: 7, Table: "t", Name: "a"})
	holder, err := client.NewHolder(client.HolderConfig{
		Name: "b", Address: "127.0.0.1:1", Identity: "prod", Stores: []string{"http://127.0.0.1:1"}, Storage: storage, Dir: t.TempDir(),
	})
	check(err)
	return holder
}

func TestOnlyAFewListingsHoldMemoryAtOnce(t *testing.T) {
	holder := holderOfOne(t)
	synctest.Test(t, func(t *testing.T) {
		handler, begun, letGo := holder.Handler(), new(atomic.Int32), make(chan struct{})
		var readers sync.WaitGroup
		for range 50 {
			readers.Go(func() {
				reader := stalledReader{httptest.NewRecorder(), begun, letGo}
				handler.ServeHTTP(reader, httptest.NewRequest(http.MethodGet, client.HoldingsPath, nil))
				if !strings.Contains(reader.Body.String(), `"id":7`) {
					t.Errorf("got %d %q", reader.Code, reader.Body)
				}
			})
		}
		synctest.Wait()
		if n := begun.Load(); n > 8 {
			t.Errorf("%d listings are in memory", n)
		}
		close(letGo)
		readers.Wait()
	})
}

// Its engine may have lost any of them, and a restore or a drain would count on the list.
func TestASuspendedServerDoesNotClaimToHoldAnything(t *testing.T) {
	holder := holderOfOne(t)
	list := func() *httptest.ResponseRecorder {
		reply := httptest.NewRecorder()
		holder.Handler().ServeHTTP(reply, httptest.NewRequest(http.MethodGet, client.HoldingsPath, nil))
		return reply
	}
	holder.Suspend(errors.New("the engine is down"))
	if reply := list(); reply.Code != http.StatusServiceUnavailable || !strings.Contains(reply.Body.String(), "the engine is down") {
		t.Errorf("while suspended: %d %s", reply.Code, reply.Body)
	}
	holder.Resume()
	if reply := list(); !strings.Contains(reply.Body.String(), `"id":7`) {
		t.Errorf("afterwards: %d %s", reply.Code, reply.Body)
	}
}

// A restore takes that as word of an earlier one.
func TestAServerThatCrashedStillGivesTheEpochThatItRanUnder(t *testing.T) {
	dir := t.TempDir()
	check(os.WriteFile(dir+"/holder.json", []byte(`{"format":1,"identity":"prod","server":"b","epoch":900,"summary":{"Version":5}}`), 0o600))
	holder, err := client.NewHolder(client.HolderConfig{
		Name: "b", Address: "127.0.0.1:1", Identity: "prod", Stores: []string{"http://127.0.0.1:1"}, Storage: new(memory), Dir: dir,
	})
	check(err)
	reply := httptest.NewRecorder()
	holder.Handler().ServeHTTP(reply, httptest.NewRequest(http.MethodGet, client.HoldingsPath, nil))
	var got holdings.Summary
	check(json.Unmarshal([]byte(reply.Header().Get(holdings.SummaryHeader)), &got))
	if got != (holdings.Summary{Version: 900}) {
		t.Errorf("its summary is %+v", got)
	}
}
