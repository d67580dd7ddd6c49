package consensus_test

import (
	"bufio"
	"io"
	"os"
	"strings"
	"syscall"
	"testing"
	"testing/iotest"

	"github.com/tidemark/tidemark/internal/store/consensus"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestASeedThatCannotBeWrittenLeavesTheEarlierOne(t *testing.T) {
	t.Parallel()
	folder := testkit.Must(consensus.OpenOffline(t.TempDir(), "store-0", "identity"))
	defer folder.Close()
	testkit.Check(folder.Seed(1000, 1, strings.NewReader("first")))
	if err := folder.Seed(2000, 1, bufio.NewReader(io.MultiReader(strings.NewReader("second"), iotest.ErrReader(syscall.ENOSPC)))); err == nil {
		t.Fatal("the write did not fail")
	}
	seed, found := folder.OwnSeed()
	if !found {
		t.Fatal("the earlier seed is forgotten")
	}
	if kept, err := os.ReadFile(seed.Path); string(kept) != "first" {
		t.Errorf("the seed is %q: %v", kept, err)
	}
}
