package client_test

import (
	"context"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/testkit"
)

var threeMembers = []string{"http://a.test", "http://b.test", "http://c.test"}

// downStore refuses every connection until it is back, and then takes every change.
type downStore struct {
	back  atomic.Bool
	dials atomic.Int64
	last  sync.Map // when each member was last tried
}

func (s *downStore) RoundTrip(r *http.Request) (*http.Response, error) {
	if s.back.Load() {
		return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(`{"version":1,"ready":true,"digest":"d"}`))}, nil
	}
	s.dials.Add(1)
	s.last.Store(r.URL.Host, time.Now())
	return nil, syscall.ECONNREFUSED
}

// dialsIn returns the dials in a stretch of the outage, once its first second is over.
func (s *downStore) dialsIn(d time.Duration) int64 {
	time.Sleep(time.Second)
	before := s.dials.Load()
	time.Sleep(d)
	return s.dials.Load() - before
}

func TestWritersTakeTurnsAtAStoreThatIsDownAndReturnTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		down := new(downStore)
		store := &client.Store{URLs: threeMembers, HTTP: &http.Client{Transport: down}}
		var writers sync.WaitGroup
		for range 200 {
			writers.Go(func() {
				if _, err := store.Apply(t.Context(), client.Change{}); err != nil {
					t.Error(err)
				}
			})
		}
		if n := down.dialsIn(30 * time.Second); n > 30*8 {
			t.Errorf("%d dials in 30 s", n)
		}
		down.back.Store(true)
		began := time.Now()
		writers.Wait()
		if took := time.Since(began); took > 250*time.Millisecond {
			t.Errorf("the last change went through %v after the store's return", took)
		}
	})
}

func TestAServerDialsAStoreThatIsDownRarelyYetTriesEveryMember(t *testing.T) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		down := new(downStore)
		holder := testkit.Must(client.NewHolder(client.HolderConfig{
			Name: "a", Address: "127.0.0.1:1", Identity: "test", Stores: threeMembers, Dir: dir,
			Storage: new(memory), HTTP: &http.Client{Transport: down},
		}))
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		go holder.Run(ctx)
		if n := down.dialsIn(30 * time.Second); n > 30*2 {
			t.Errorf("%d dials in 30 s", n)
		}
		for _, url := range threeMembers {
			if at, ok := down.last.Load(strings.TrimPrefix(url, "http://")); !ok || time.Since(at.(time.Time)) > 3*time.Second {
				t.Errorf("%s was last tried at %v", url, at)
			}
		}
	})
}
