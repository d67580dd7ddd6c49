package duck

import (
	"errors"
	"testing"

	"github.com/tidemark/tidemark/internal/testkit"
)

// As when the machine has no thread or memory left for it.
func TestNoStatementIsBlamedForAWorkerThatExitsAsItStarts(t *testing.T) {
	r := remote{process: testkit.Must(startProcess(Config{Memory: 1 << 30}))}
	defer r.process.kill(errRetired)
	r.process.send("not a call")
	if fault, ok := errors.AsType[*Error](r.receive(new(reply))); !ok || fault.BlamesStatement() {
		t.Errorf("got %v", fault)
	}
}
