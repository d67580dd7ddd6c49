package consensus

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/backoff"
)

// answerWithin is how long a member that runs may take over a health probe.
const answerWithin = 3 * time.Second

// WhileAnswering runs ask, and ends its context if the member at base stops answering.
// A change of members may rightly take minutes, so no deadline on the call itself would do.
// The member is probed first, or a paused one would carry the call out whenever it woke.
func WhileAnswering(ctx context.Context, c *http.Client, base string, ask func(context.Context) error) error {
	if err := probe(ctx, c, base); err != nil {
		return err
	}
	var probing sync.WaitGroup
	defer probing.Wait()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	probing.Go(func() {
		for backoff.Sleep(ctx, time.Second) {
			if err := probe(ctx, c, base); err != nil {
				cancel(err)
			}
		}
	})
	return ask(ctx)
}

// probe fails only on silence. Any other fault is for the real call to explain.
func probe(ctx context.Context, c *http.Client, base string) error {
	ctx, cancel := context.WithTimeout(ctx, answerWithin)
	defer cancel()
	if err := call(ctx, c, strings.TrimSuffix(base, "/")+"/healthz", nil, new(any)); errors.Is(err, context.DeadlineExceeded) {
		return fmt.Errorf("%s has not answered for %v", base, answerWithin)
	}
	return nil
}
