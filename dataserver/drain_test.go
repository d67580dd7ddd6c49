package dataserver_test

import (
	"context"
	"testing"
	"time"

	"github.com/tidemark/tidemark/dataserver"
	"github.com/tidemark/tidemark/internal/protocol/datawire"
)

func TestAStoppingServerSendsTheResultsThatItHasFinished(t *testing.T) {
	const queries = 500 // Their results are more than the sockets hold.
	body, began, finish := make([]byte, 60_000), make(chan struct{}, queries), make(chan struct{})
	r := start(t, dataserver.Config{Workers: queries}, func(_ context.Context, result *dataserver.Result, _ *dataserver.Request) error {
		began <- struct{}{}
		<-finish
		return write(result, body)
	})
	c := r.connect()
	for tag := range uint32(queries) {
		c.send(tag+1, request("", 1))
		receive(t, began)
	}
	close(finish)
	stopped := make(chan error, 1)
	go func() { stopped <- r.stop() }()
	select {
	case err := <-stopped:
		t.Fatalf("the server stopped, with error %v, before its router had read anything", err)
	case <-time.After(2 * time.Second):
	}
	for range queries {
		if f := c.next(); f.Kind != datawire.Result {
			t.Fatalf("got kind %d for tag %d", f.Kind, f.tag)
		}
	}
	if err := receive(t, stopped); err != nil {
		t.Error(err)
	}
}
