package router_test

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/router"
)

// hungStart is a router that is reading a floor that does not come.
type hungStart struct {
	url  string
	stop func()
	ran  chan error
}

func startOnAHungFolder(t *testing.T) hungStart {
	dir, pid := t.TempDir(), os.Getpid()
	floor := filepath.Join(dir, "floor")
	testkit.Check(syscall.Mkfifo(floor, 0o600))
	// It cannot yet say which port it has, so it gets an address that is this process's alone.
	address := fmt.Sprintf("127.%d.%d.%d:1791", 128|pid>>16, byte(pid>>8), byte(pid))
	ctx, stop := context.WithCancel(t.Context())
	s := hungStart{"http://" + address, stop, make(chan error, 1)}
	go func() {
		s.ran <- router.Run(ctx, router.Config{Name: "r", Identity: "test", Listen: address, Stores: []string{"http://127.0.0.1:1"}, Dir: dir})
	}()
	for {
		// This fails until the pipe has a reader, who then waits for its content.
		if pipe, err := os.OpenFile(floor, os.O_WRONLY|syscall.O_NONBLOCK, 0); err == nil {
			t.Cleanup(func() {
				pipe.Close()
				awaitFree(t, address)
			})
			return s
		}
		select {
		case err := <-s.ran:
			t.Fatalf("it did not wait for its floor: %v", err)
		case <-time.After(5 * time.Millisecond):
		}
	}
}

// awaitFree waits until a router that was stopped has given up its address.
func awaitFree(t *testing.T, address string) {
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(5 * time.Millisecond) {
		if listener, err := net.Listen("tcp", address); err == nil {
			listener.Close()
			return
		}
	}
	t.Error("it keeps its port once the disk has answered")
}

func TestARouterThatWaitsForItsFolderCanBeStopped(t *testing.T) {
	s := startOnAHungFolder(t)
	s.stop()
	select {
	case err := <-s.ran:
		if err != nil {
			t.Error(err)
		}
	case <-time.After(time.Minute):
		t.Error("Run waits for the disk")
	}
}

func TestARouterThatWaitsForItsFloorAnswersProbes(t *testing.T) {
	s := startOnAHungFolder(t)
	hc := &http.Client{Timeout: time.Minute, Transport: &http.Transport{DisableKeepAlives: true}}
	for path, want := range map[string]int{"/healthz": 200, "/readyz": 503, "/v1/status": 503, "/feed/status": 503} {
		resp := testkit.Must(hc.Get(s.url + path))
		resp.Body.Close()
		if resp.StatusCode != want {
			t.Errorf("%s gives %d, want %d", path, resp.StatusCode, want)
		}
	}
	answer, err := (&client.Router{URL: s.url, HTTP: hc}).Query(t.Context(), client.Query{Table: "t"})
	if answer.Status != client.Refused || answer.Reason != "not_ready" || answer.Version != nil {
		t.Errorf("a query gets %+v, %v", answer, err)
	}
}
