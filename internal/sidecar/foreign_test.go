package sidecar

import (
	"maps"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/sidecar/enginetest"
)

func TestAClusterThatSharesAnEngineLeavesTheOthersCopies(t *testing.T) {
	for name, hadEngine := range map[string]bool{"a new server": false, "a server that is sent to the wrong engine": true} {
		t.Run(name, func(t *testing.T) {
			shared, dir := enginetest.Start(t, "s1"), t.TempDir()
			other := start(t, shared, t.TempDir())
			other.identity = "another store"
			must(t, other.load(t.Context(), 2, "theirs"))
			must(t, other.load(t.Context(), 3, "theirs"))
			other.expect(t, "resume")
			theirs := shared.Held()

			var online []client.SegmentInfo
			if hadEngine {
				before := start(t, enginetest.Start(t, "s1"), dir)
				online = []client.SegmentInfo{segment(1, "ours"), segment(2, "ours")}
				must(t, before.Load(t.Context(), online))
				must(t, before.Record(online))
				must(t, before.catalog.close())
			}
			r := start(t, shared, dir)
			r.check(t)
			r.Recognize(online)
			must(t, r.load(t.Context(), 2, "ours"))
			other.expect(t, "")

			must(t, r.catalog.close())
			r = start(t, shared, dir)
			r.expect(t, "resume")
			if held := shared.Held(); !r.vouches(2) || len(held) != 3 || held["2"] != "theirs" {
				t.Errorf("ours is confirmed: %t, and the engine has %v", r.vouches(2), held)
			}
			must(t, r.Unload([]uint64{2}))
			if !maps.Equal(shared.Held(), theirs) {
				t.Errorf("after our unload, the engine has %v", shared.Held())
			}
		})
	}
}
