package server

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/hybrid"
	"github.com/tidemark/tidemark/internal/testkit"
)

// A replica that has stopped has all that any replica can have. A swap needs all that the topic has.
func TestAReplicaThatHasStoppedAtABadRecordIsNotCounted(t *testing.T) {
	r := newTopicRig(t)
	r.topic.Produce(0, `{"x":1}`, `[]`, `{"x":2}`)
	aside := r.start
	aside.SetAside = true
	stopped, whole := segmentAt(1, r.start), segmentAt(2, aside)
	testkit.Check(r.Load(t.Context(), []client.SegmentInfo{stopped, whole}))
	ask := func(ctx context.Context, s client.SegmentInfo) error {
		_, err := r.caughtUp(ctx, &hybrid.CountRequest{Table: s.Table, Segment: s.Name, URI: s.URI, Content: s.Content})
		return err
	}
	if err := ask(t.Context(), whole); err != nil {
		t.Errorf("one that has read on: %v", err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), stalledPollEvery+time.Second)
	defer cancel()
	if err := ask(ctx, stopped); err == nil || !strings.Contains(err.Error(), "is no row") {
		t.Errorf("one that has stopped: %v", err)
	}
}
