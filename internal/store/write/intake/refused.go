package intake

import (
	"context"
	"encoding/json"
	"fmt"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/internal/store/ops"
	"github.com/tidemark/tidemark/internal/store/refusal"
	"github.com/tidemark/tidemark/internal/store/write/sequencer"
	"github.com/tidemark/tidemark/partition"
)

// A refusal's fence is a version, so a refused writer in a tight loop would push other writers' bases,
// and all that a revert could undo, out of the log. Past this budget, each such reply is held.
const (
	fencesPerSecond = 20
	fenceBurst      = 1000
	fenceHold       = 250 * time.Millisecond
)

// uncheckTimeout allows for an election, and for a slow router.
const uncheckTimeout = 30 * time.Second

// followRefusal does what must come between the sequencer's refusal of a change and the reply.
func (in *Intake) followRefusal(ctx context.Context, change *ops.Change, request sequencer.Request, refused error) error {
	if request.Job != "" || !refusal.IsFinal(refused) {
		return refused
	}
	if refusal.Is(refused, refusal.Invalid) {
		_, head := in.cfg.History.Head()
		refused = Uncheck(change.Contradicted(head), refused, func(ctx context.Context, part Part) (uint64, error) {
			return in.WritePart(ctx, part, Origin{request.Writer, request.RequestID})
		})
	}
	if change.ID != "" && !in.fences.Allow() {
		backoff.Sleep(ctx, fenceHold)
	}
	return refused
}

// Uncheck stops keys from pruning in tables whose producer has contradicted their schemes, and adds that to the
// refusal. To refuse is not enough: the same producer fills growing segments, and may send others with no key.
// It takes no context, since the evidence stands even if its sender has hung up.
func Uncheck(tables []string, refused error, write func(context.Context, Part) (uint64, error)) error {
	if len(tables) == 0 {
		return refused
	}
	var change client.Change
	for _, table := range tables {
		change.Ops = append(change.Ops, client.Op{Op: client.OpTable, Segment: client.Segment{Table: table}, Settings: map[string]string{partition.SettingChecked: ""}})
	}
	body, _ := json.Marshal(change) // A change has nothing that can fail to encode.
	ctx, cancel := context.WithTimeout(context.Background(), uncheckTimeout)
	defer cancel()
	if _, err := write(ctx, Part{Body: body}); err != nil {
		return refusal.New(refusal.Unavailable, "%v; send it again, since table %q may still prune by keys: %v", refused, tables[0], err)
	}
	return refusal.From(fmt.Errorf("%w; queries of table %q by keys now read every partition, until it has new samples", refused, tables[0]), refusal.Invalid)
}
