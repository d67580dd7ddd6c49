package server

import (
	"testing"

	"github.com/tidemark/tidemark/internal/sql/kafka/kafkatest"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestTheSegmentOfADeletedTopicLoadsWithNoRowsAndNoProgress(t *testing.T) {
	r := newTopicRig(t)
	testkit.Check(r.topic.DeleteTopic(kafkatest.Topic))
	r.start.Closed = true
	testkit.Check(r.loadSegment(segmentAt(1, r.start)))
	if got, progress := r.look(1); got != "[]" || progress != noProgress {
		t.Errorf("it has %s, and the progress %d", got, progress)
	}
	r.awaitWarning(1, "has been deleted")
}
