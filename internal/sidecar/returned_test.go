package sidecar

import (
	"context"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/sidecar/enginetest"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

func TestACopyThatIsListedAgainDoesNotWaitForItsReload(t *testing.T) {
	t.Parallel()
	e := enginetest.Start(t, "s1")
	r := start(t, e, t.TempDir())
	must(t, r.load(t.Context(), 1, "a"))
	e.Lose("1")
	r.expect(t, "lost[1] resume")

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	hung, loaded := make(chan struct{}), make(chan error)
	r.interceptIf(t, e, func(http.ResponseWriter, *http.Request) {
		close(hung)
		<-ctx.Done()
	}, func(req *http.Request) bool { return req.URL.Path == "/load" && len(e.Held()) == 0 })
	go func() { loaded <- r.load(ctx, 1, "a") }()
	<-hung
	e.Gain("1", "a")
	r.check(t)
	if err := <-loaded; err != nil || !r.vouches(1) {
		t.Errorf("the load gave %v, and the copy counts: %t", err, r.vouches(1))
	}
}

func TestARecognizedCopyCountsAfterASecondRestart(t *testing.T) {
	const id = placement.FirstUniqueID
	e, dir := enginetest.Start(t, "s1"), t.TempDir()
	e.FailLoads(true)
	e.SetStore("store")
	e.Gain(fmt.Sprint(id), "a")
	r := start(t, e, dir)
	r.expect(t, "resume")
	r.Recognize([]client.SegmentInfo{segment(id, "a")})
	r = r.restart(t, e, dir)
	r.expect(t, "resume")
	testkit.KnownBug(t, "a sidecar that lost its folder, and restarts again at once, needs its copies' sources", r.load(t.Context(), id, "a") != nil)
}
