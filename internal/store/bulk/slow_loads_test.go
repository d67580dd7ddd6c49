package bulk

import (
	"context"
	"testing"

	"github.com/tidemark/tidemark/internal/store/refusal"
	"github.com/tidemark/tidemark/internal/store/write/intake"
)

func TestAJobWaitsForAsLongAsItsLoadsAdvance(t *testing.T) {
	for stuck, want := range map[int]int{0: 20, 10: 10 + maxUnconfirmed, 20: 1 + maxUnconfirmed} {
		attempts := 0
		job := Job{Member: Member{Write: func(context.Context, intake.Part) (uint64, error) {
			attempts++
			if awaited := max(20-attempts, stuck); awaited > 0 {
				return 0, &refusal.Error{Code: refusal.Unconfirmed, Awaited: awaited}
			}
			return 1, nil
		}}}
		if _, err := job.send(t.Context(), part{}); (err == nil) != (stuck == 0) || attempts != want {
			t.Errorf("with %d loads stuck, it got %v after %d attempts, want %d", stuck, err, attempts, want)
		}
	}
}
