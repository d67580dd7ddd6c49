package sequencer_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/tidemark/tidemark/internal/store/write/intake"
)

// Each attempt of a large revert writes all of its segments to the log.
func TestARevertStopsOnceItGetsTheSameRefusalTwice(t *testing.T) {
	const file = "0-0-to-10-of-aaaaaaaaaaaaaaaa-%016d.parquet"
	first, replayed := fmt.Sprintf(file, 1), fmt.Sprintf(file, 2)
	synctest.Test(t, func(t *testing.T) {
		s := newStore(t, change(add("t", "other", 0), add("t", first, 1)), change(drop("t", first)), change(add("t", replayed, 2)))
		attempts, write := 0, s.Write
		s.Write = func(ctx context.Context, part intake.Part) (uint64, error) {
			attempts++
			return write(ctx, part)
		}
		if err := revert(1)(s, "a"); !strings.Contains(fmt.Sprint(err), "has offset 0") || attempts > 2 {
			t.Errorf("after %d attempts: %v", attempts, err)
		}
	})
}
