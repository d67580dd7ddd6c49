package ops_test

import (
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/store/ops"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestASegmentThatAReplaceDropsWeighsAsMuchAsOneThatADropDoes(t *testing.T) {
	const n = 1000
	replace := ops.Weigh([]byte(`{"ops":[{"op":"replace","table":"t","drop":[` + strings.Repeat(`"s",`, n) + `"s"]}]}`))
	if drops := ops.Weigh([]byte(`{"ops":[` + strings.Repeat(`{"op":"drop","table":"t","segment":"s"},`, n) + `{}]}`)); drops < n {
		t.Fatalf("%d drops weigh %d", n, drops)
	}
	testkit.KnownBug(t, "a replace within the limit can take four times the memory that the limit allows for", replace < n)
}
