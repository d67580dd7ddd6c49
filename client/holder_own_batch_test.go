package client_test

import (
	"context"
	"slices"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/protocol/holdings"
)

// filtering is a storage that leaves its batch as [slices.DeleteFunc] does.
type filtering struct{ hooked }

func (f *filtering) Load(ctx context.Context, segments []client.SegmentInfo) error {
	defer clear(segments)
	return f.hooked.Load(ctx, segments)
}

func TestAStorageMayChangeTheBatchThatItIsGiven(t *testing.T) {
	s := startScript(t, new(filtering))
	s.order(holdings.Segment{ID: 1, Table: "t", Name: "s"})
	if got := s.await(holdings.Confirm).IDs; !slices.Equal(got, []uint64{1}) {
		t.Errorf("it confirmed %v", got)
	}
}
