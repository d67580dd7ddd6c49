package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"testing"

	"github.com/tidemark/tidemark/client"
)

func TestANodesWordsCannotDriveTheTerminal(t *testing.T) {
	reply := &client.Error{StatusCode: 422, Message: "bad \x1b[2J\ntidemark: forged"}
	err := errors.Join(errors.New("file \x1b]0;\a \xff"), fmt.Errorf("query: %w", reply))
	const want = `file \u001b]0;\u0007 ` + "\ufffd\n" + `query: "bad \x1b[2J\ntidemark: forged" (HTTP 422)`
	if got := Failure(err); got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestAResultCannotDriveTheTerminalAndKeepsItsValue(t *testing.T) {
	got := results(client.Answer{Results: []json.RawMessage{[]byte("\"é \u009b\u202e\U000e0001\"")}})
	if want := "\n" + `"é \u009b\u202e\udb40\udc01"` + "\n"; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}
