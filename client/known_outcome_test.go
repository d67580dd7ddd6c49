package client_test

import (
	"errors"
	"net/http"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestARepeatThatReachesOnlyAStrangerHasAnUnknownOutcome(t *testing.T) {
	_, err := attemptScript{replying(http.StatusNotFound, "no route")}.apply(t, client.Change{ID: "mine", Base: new(uint64(3))})
	if err == nil {
		t.Fatal("the change passed")
	}
	testkit.KnownBug(t, "a proxy's 404 passes for the store's refusal", !errors.Is(err, client.ErrOutcomeUnknown))
}
