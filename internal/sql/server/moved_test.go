package server

import (
	"errors"
	"testing"

	"github.com/tidemark/tidemark/dataserver"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestProgressDoesNotPassARowInTheFileThatAStreamHasMovedTo(t *testing.T) {
	r := newRig(t)
	r.append("s", header+one)
	testkit.Check(r.loadSegment(growing(1, "s#0")))
	moved := r.append("next", header+two) // The server has not heard of the commit that names this file.
	var rows string
	clustertest.Eventually(t, clustertest.Patience, func() (err error) {
		var progress int64
		if rows, progress, err = r.send(orderOf("count(*)", "BIGINT"), dataserver.Request{IDs: []uint64{1}}); err == nil && progress <= moved {
			return errors.New("the progress has not passed the move: if it never does, the bug is fixed")
		}
		return err
	})
	testkit.KnownBug(t, "a stream that has moved claims fresh progress until its server hears of the commit", rows == "1")
}

// These are the files of the test above, but "next" is another partition's, and "s" is only idle.
func TestAnIdleStreamsProgressGoesOnBesideANewFile(t *testing.T) {
	r := newRig(t)
	r.append("s", header+one)
	testkit.Check(r.loadSegment(growing(1, "s#0")))
	r.expect(r.append("next", header+two), orderOf("count(*)", "BIGINT"), "1")
}
