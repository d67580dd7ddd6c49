package cli

import (
	"errors"
	"testing"
)

func TestAnErrorKeepsItsIndentation(t *testing.T) {
	const text = "unknown command\n\nDid you mean this?\n\tquery\n"
	if got := Failure(errors.New(text)); got != text {
		t.Errorf("got %q", got)
	}
}
