package duck

import (
	"errors"
	"syscall"
	"testing"

	"github.com/tidemark/tidemark/internal/testkit"
)

// As when the machine has no thread or memory left for it.
func TestNoStatementIsBlamedForAWorkerThatExitsAsItStarts(t *testing.T) {
	r := remote{process: testkit.Must(startProcess(Config{Memory: 1 << 30}))}
	defer r.process.kill(errRetired)
	_ = r.process.calls.Encode("not a call")
	if fault, ok := errors.AsType[*Error](r.receive(new(reply))); !ok || fault.BlamesStatement() {
		t.Errorf("got %v", fault)
	}
}

// A worker that cannot start a thread aborts, whatever it is running.
func TestNoStatementIsBlamedForAWorkerThatCrashesForALocalReason(t *testing.T) {
	r := remote{process: testkit.Must(startProcess(Config{Memory: 1 << 30}))}
	defer r.process.kill(errRetired)
	if err := errors.Join(r.Exec(t.Context(), "SELECT 1"), r.process.cmd.Process.Signal(syscall.SIGABRT)); err != nil {
		t.Fatal(err)
	}
	<-r.process.exited
	fault, ok := errors.AsType[*Error](r.Exec(t.Context(), "SELECT 1"))
	if !ok {
		t.Fatal("a dead worker gave no error")
	}
	if fault.BlamesStatement() {
		t.Errorf("a sound statement is blamed: %v", fault)
	}
}
