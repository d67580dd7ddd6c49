package bulk

import (
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/store/refusal"
)

func TestAJobThatStopsLateDoesNotSayThatNothingWasChanged(t *testing.T) {
	err := stoppedLate(refusal.New(refusal.Unconfirmed, "a server did not confirm in time, so nothing was changed"))
	if text := err.Error(); strings.Contains(text, "nothing was changed") || !strings.Contains(text, "did not confirm") || !refusal.Is(err, refusal.Unconfirmed) {
		t.Errorf("got %q, want the refusal without its claim that nothing was changed", text)
	}
}
