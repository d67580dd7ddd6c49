package dialect_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/sql/dialect"
	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestAServerThatLacksAFunctionIsToBeUpgraded(t *testing.T) {
	db := testkit.Must(duck.Open(duck.Config{Memory: 1 << 28}))
	defer db.Close()
	conn := testkit.Must(db.Connect())
	defer conn.Close()
	err := conn.Exec(t.Context(), "SELECT "+duck.FunctionPrefix+"later(1)")
	if refusal, _ := dialect.RefusalIn(fmt.Sprint(err)); !strings.Contains(refusal, "upgrade the servers") {
		t.Errorf("%v gives the refusal %q", err, refusal)
	}
}
