package ops_test

import (
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/store/ops"
	"github.com/tidemark/tidemark/internal/store/refusal"
)

func TestANumberAsASettingHasTheLimitOfAString(t *testing.T) {
	parse := func(digits int) error {
		_, err := ops.Parse([]byte(`{"ops":[{"op":"table","table":"t","settings":{"x_a":` + strings.Repeat("1", digits) + `}}]}`))
		return err
	}
	if err := parse(ops.MaxName); err != nil {
		t.Error(err)
	}
	if err := parse(ops.MaxName + 1); !refusal.Is(err, refusal.Malformed) {
		t.Errorf("one digit too many gave %v", err)
	}
}
