package command

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/internal/hybrid/swap"
)

// Cobra prints its notice of a deprecated flag to standard output, where a program may expect JSON.
func TestAFlagOfTheLastReleaseAddsNothingToASwapsOutput(t *testing.T) {
	var out strings.Builder
	cmd := swapCommand(new(cobra.Command), "", new(swap.Terms), nil)
	cmd.SetOut(&out)
	if err := cmd.ParseFlags([]string{"--committed-since=1"}); err != nil || out.Len() > 0 {
		t.Errorf("it prints %q, and gives %v", out.String(), err)
	}
}
