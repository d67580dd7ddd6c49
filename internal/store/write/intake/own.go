package intake

import (
	"context"

	"github.com/tidemark/tidemark/placement"
)

// WriteOwn commits a version of the store's own, on the member that sequences, and returns
// once a writer's would be acknowledged. See [sequencer.Sequencer.CommitOwn].
func (in *Intake) WriteOwn(ctx context.Context, build func(tip *placement.Snapshot) (*placement.Delta, error)) error {
	version, err := in.cfg.Sequencer.CommitOwn(ctx, build)
	if err != nil {
		return err
	}
	return in.awaitServed(ctx, version)
}
