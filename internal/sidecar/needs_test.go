package sidecar

import (
	"slices"
	"testing"

	"github.com/tidemark/tidemark/dataserver"
	"github.com/tidemark/tidemark/internal/sidecar/enginetest"
)

func TestAnEngineThatHasJustLostPartOfAPartitionAnswersForNoneOfIt(t *testing.T) {
	e := enginetest.Start(t, "s1")
	r := start(t, e, t.TempDir())
	must(t, r.load(t.Context(), 1, "a"))
	must(t, r.load(t.Context(), 2, "b"))
	for _, missing := range [][]uint64{nil, {1}} {
		got, err := r.queryWhole(t.Context(), nil, &dataserver.Request{IDs: []uint64{1}, Needs: []uint64{2}})
		if err != nil || !slices.Equal(got.Missing, missing) || (got.Body == nil) != (missing != nil) {
			t.Errorf("got %+v, %v; want %v missing", got, err, missing)
		}
		e.Lose("2")
	}
}
